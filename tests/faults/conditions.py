"""What a record shows of the pool's conditions: when its disks were short of room, and which servers were in touch.

Shortage is worked out from the recorded sizes and the pace. Neither an alert nor a missing header is evidence of it.
"""

import bisect
import collections
import functools
import math
import statistics

from faults.history import Timeline

# These limits are from docs/storage.md. A step stays for longer than the 30 s that are promised, since a server cannot
# know exactly how old its newest step is.
RECENT_S = 45
CROWDED_SHARE = 0.75
FULL_SHARE, HEADROOM_BYTES = 0.85, 24e6
KEPT_BYTES_PER_PARTICLE = 2 * 41
PACE_S = 1  # The pace is measured over at least this long.
# The pool decides anew once its earlier promises have run out. An outage in between prolongs that.
SHORTAGE_LASTS_S = 60
SHORTAGE_SHOWS_WITHIN_S = 2
STATUS_GAP_S = 1  # Several times the interval at which each server's status is recorded.


def is_short_of_room(disks, needed_bytes):
    """`disks` has (used, usable) bytes for each server. A few full disks are no shortage. Nor are disks that have not
    been reported, as after a change of leader: they count as being as large as the others."""
    known = [(used, usable) for used, usable in disks if usable > 0]
    if not known:
        return False
    nearly_full = [used > min(CROWDED_SHARE * usable, FULL_SHARE * usable - HEADROOM_BYTES) for used, usable in known]
    usable_bytes = len(disks) * statistics.mean(usable for _, usable in known)
    return 3 * sum(nearly_full) > len(known) or needed_bytes > CROWDED_SHARE * usable_bytes


def times_of_shortage(statuses):
    """The statuses are about one run. Its kept steps come before its recent ones, but the steps that readers use do
    not, so those are no excuse."""
    statuses = [status for status in statuses if status.get("written") and status["answer"]["step"] is not None]
    statuses.sort(key=lambda status: status["got"])
    times = [status["got"] for status in statuses]
    shown = Timeline((status["got"], status["answer"]["step"]) for status in statuses)
    for index, status in enumerate(statuses):
        now = status["got"]
        first = max(bisect.bisect_right(times, now - PACE_S) - 1, 0)
        step_bytes = statistics.median(lately["written"] for lately in statuses[first:index + 1])
        steps_per_s = (shown.newest_at(now) - shown.newest_at(times[first])) / max(now - times[first], PACE_S)
        kept_bytes = status.get("kept", 0) * status["answer"]["n"] * KEPT_BYTES_PER_PARTICLE
        if is_short_of_room(status["disks"], kept_bytes + RECENT_S * steps_per_s * step_bytes):
            yield now


class Conditions:
    def __init__(self, history):
        self._cuts = history.events("no majority")
        self._statuses_by_url, by_run = collections.defaultdict(list), collections.defaultdict(list)
        for exchange in history.exchanges:
            if exchange["kind"] == "status" and "answer" in exchange:
                self._statuses_by_url[exchange["url"]].append(exchange)
                by_run[exchange.get("run")].append(exchange)
        self.shortages = sorted(time for statuses in by_run.values() for time in times_of_shortage(statuses))

    def was_short_of_room(self, exchange):
        index = bisect.bisect_left(self.shortages, exchange["sent"] - SHORTAGE_LASTS_S)
        return index < len(self.shortages) and self.shortages[index] <= exchange["got"] + SHORTAGE_SHOWS_WITHIN_S

    def cut_off_since(self, exchange):
        """When the campaign cut the server off from a majority, or infinity if it was not cut off."""
        return min((cut["since"] for cut in self._cuts
                    if exchange["url"] in cut["urls"] and cut["since"] < exchange["sent"] < cut["at"]),
                   default=math.inf)

    def was_in_touch(self, exchange):
        """Whether a leader counted the server as fit for work, both just before the request and just after it."""
        statuses = self._statuses_by_url[exchange["url"]]
        first = bisect.bisect_left(statuses, exchange["sent"], key=lambda status: status["sent"]) - 1
        last = bisect.bisect_right(statuses, exchange["got"], key=lambda status: status["sent"])
        return (first >= 0 and last < len(statuses) and self.cut_off_since(exchange) == math.inf
                and exchange["sent"] - statuses[first]["sent"] < STATUS_GAP_S
                and statuses[last]["got"] - exchange["got"] < STATUS_GAP_S
                and all(status.get("state") in ("working", "idle") for status in statuses[first:last + 1]))


@functools.lru_cache(maxsize=1)
def _conditions_of(whole):
    return Conditions(whole)


def conditions_of(history):
    """All runs share the disks and the servers, so the record of each of them counts."""
    return _conditions_of(history.whole)
