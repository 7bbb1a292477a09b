"""Figures that only the servers' logs can give. The machines' clocks must agree, and have this machine's time zone."""

import datetime
import re
import statistics

STEP_ENDED = re.compile(r"debug Step (\d+): busy")
# A take for a failure counts as an epoch, so that no false alarm hides in one.
EPOCH_OPENED = re.compile(r"info Epoch \w+ (opens|goes on without .*(hears nothing|has dropped out))")
# A fault may end an epoch for this long after its start. So may its end, when the server comes back.
FAULT_ACTS_S = 15
RETURN_ACTS_S = 5


class ServerLogs:
    def __init__(self, folder):
        self._step_ends = {}
        self.openings = []  # The Unix times at which epochs opened.
        for path in folder.rglob("server-*.log"):
            for line in path.read_text(errors="replace").splitlines():
                if ended := STEP_ENDED.search(line):
                    self._step_ends.setdefault(int(ended[1]), []).append(self._time_of(line))
                elif EPOCH_OPENED.search(line):
                    self.openings.append(self._time_of(line))

    @staticmethod
    def _time_of(line):
        return datetime.datetime.fromisoformat(" ".join(line.split()[:2])).timestamp()

    def print(self, plan, commits, start):
        """`start` is the Unix time at which the day began."""
        lags_s = []
        last_ends = []
        for commit in commits:
            ends = [end for end in self._step_ends.get(commit["step"], []) if end <= commit["at"]]
            if ends and 0 < commit["at"] - start <= plan.seconds:
                last_ends.append(max(ends))
                lags_s.append(commit["at"] - max(ends))
        if len(lags_s) < 2:
            return
        step_s = statistics.median(later - earlier for earlier, later in zip(last_ends, last_ends[1:]))
        print(f"A client saw the median commit {statistics.median(lags_s):.2f} s after the last server had ended its step.")
        print(f"commit_lag_steps {statistics.median(lags_s) / step_s:.2f}")

        def has_cause(at_s):
            return any(0 <= at_s - fault.start_s < FAULT_ACTS_S or 0 <= at_s - fault.end_s < RETURN_ACTS_S
                       for fault in plan.faults)

        # The epoch in which the first step is computed has the submission as its cause.
        first_epoch = max((at for at in self.openings if at < min(self._step_ends.get(0, [start]))), default=0)
        epochs_s = sorted(at - start for at in self.openings if first_epoch < at <= start + plan.seconds)
        uncaused = [f"{at_s:.0f}" for at_s in epochs_s if not has_cause(at_s)]
        print(f"{len(epochs_s)} more epochs opened after the run's first.",
              f"No fault explains those at {', '.join(uncaused)} s." if uncaused else "")
        print(f"epochs_without_a_fault {len(uncaused)}")
