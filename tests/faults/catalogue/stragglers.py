"""Faults beside a server that is really slow. Only full_campaign.py has these. They need slices of about 300,000
particles a server, and --balance fixed, so that the slow one keeps its work."""

import concurrent.futures
import contextlib
import json
import threading
import time

from faults.catalogue.crashes import survive
from faults.machines import Machine


@contextlib.contextmanager
def straggler(stage):
    """One server runs a sixth of the time. Once a step has waited for it, this yields a victim, which may be that
    server, and is then slowed no more."""
    slow, victim, stopping = stage.anyone(), stage.anyone(), threading.Event()
    path = f"/v1/history?from={stage.pool.step}"

    def throttle():
        while not stopping.wait(0.004):
            slow.pause()
            time.sleep(0.02)
            slow.wake()

    def has_held_up_a_step():
        answer = stage.pool.request(path, stage.others([slow])[0].server)
        commits = json.loads(answer.body)["commits"][1:] if answer.status == 200 else []
        costs = [commit["costs"] for commit in commits if commit.get("costs")]
        return any(each["slowest_busy_s"] > 1.5 * each["mean_busy_s"] for each in costs)

    stage.note("victims", names=[victim], slow=slow)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        throttling = executor.submit(throttle)
        try:
            stage.expect(has_held_up_a_step, f"a step to wait for {slow}")
            stage.linger(0.5, 3)
            if victim is slow:
                stopping.set()
                throttling.result()
            yield victim
        finally:
            stopping.set()


def kill_beside_a_straggler(stage):
    with straggler(stage) as victim:
        survive(stage, [victim], Machine.kill, Machine.start)


def pause_beside_a_straggler(stage):
    """The short pause ends within the epoch."""
    with straggler(stage) as victim:
        victim.pause()
        time.sleep(stage.random.choice([0.6, stage.random.uniform(2, 5)]))
        victim.wake()
