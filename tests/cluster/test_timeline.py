"""The phases, the waits and the cause of the long tail are found in a constructed day."""

import datetime
import json

from day import critical_path
from day.plan import Fault, Plan, Server
from day.timeline import Timeline

START = datetime.datetime(2026, 1, 1).timestamp()
SERVERS = 20
ROUND_S = 10
# In each round one server walks for 3 s in place of 1 s. These are its CPU seconds, or None if it waits for cells.
LATE = {1: (3, 3.0), 2: (4, 1.0), 3: (5, None), 4: (6, 3.0)}


def line(at_s, text):
    return f"{datetime.datetime.fromtimestamp(START + at_s).isoformat(' ', 'milliseconds')} trace {text}"


def write_server(folder, index):
    lines, samples, cpu_s = [], [], 0
    for step in range(1, 6):
        late, walk_cpu_s = LATE.get(step, (None, 0))
        walk_s, wait_s = (1, 0) if index != late else (3, 0) if walk_cpu_s else (1, 2)
        at = step * ROUND_S
        samples.append((at - 0.001, cpu_s))
        cpu_s += walk_cpu_s if index == late and walk_cpu_s else 1
        samples.append((at + walk_s, cpu_s))
        for job, before_s, length_s in ((f"{step} forces walk", 0, walk_s), (f"{step} kick kick", wait_s, 0.1),
                                        (f"{step + 1} drift drift", 0, 0.1), (f"{step + 1} migrate migrate", 0.5, 0.1),
                                        (f"{step + 1} tree build", 0, 0.2)):
            lines += [line(at + before_s, f"{index:08x} job {job}"),
                      line(at + before_s + length_s, f"{index:08x} done")]
            at += before_s + length_s
    (folder / f"server-{index}.log").write_text("\n".join(lines))
    (folder / f"server-{index}.usage").write_text(
        "\n".join(json.dumps([START + at, 1, dict(compute=1000 * cpu_s, all=1000 * cpu_s)]) for at, cpu_s in samples))


def test_the_tail_and_its_causes_are_told_apart(tmp_path):
    for index in range(SERVERS):
        write_server(tmp_path, index)
    plan = Plan(seed=0, seconds=60, particles=1, threads=1, keep_every=1, warm_up_steps=0, researchers=0, load=1,
                links=[], servers=[Server(f"server-{index}", "", "lab", 0, 1.0) for index in range(SERVERS)],
                faults=[Fault("slow-cpu", 6, 39, 50)])
    timeline = Timeline(tmp_path, critical_path.read(tmp_path), plan, START)

    assert [cause for cause, _, _ in timeline.why_last("forces and kick")] == [
        "more computing than it usually has", "other work took its core",
        "waiting for others", "a fault"]
    text = timeline.describe()
    assert "forces and kick      1.10  1.10  3.10" in text
    assert "tree published       2.00  2.00  4.00" in text
    assert "at work: forces 52%, waiting for migrants 24%" in text
