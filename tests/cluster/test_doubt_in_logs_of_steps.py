"""The logs of `driftwell run` show the present standing of every step, whenever its line was written."""

from support.program import json_lines, wait_until
from support.runs import Runs


def test_old_lines_are_marked_from_a_revocation_until_the_recheck(start_pool):
    flags = "--ic", "plummer:n=500", "--steps", 10
    runs = Runs(start_pool(*flags, "--name", "one", "--servers", 5, "--stay"))
    runs.wait_for("one")
    runs.operate("submit", *flags, "--name", "two")
    logs = [runs.pool.dir / "steps.jsonl", runs.pool.dir / f"steps-{runs.wait_for('two')['id']}.jsonl"]
    wait_until(lambda: all(log.exists() and log.read_text().count("\n") == 11 for log in logs), "the logs")

    def read():
        return [json_lines(log.read_text()) for log in logs]

    sound = read()
    marked = [[dict(line, standing="unconfirmed") for line in lines] for lines in sound]
    assert marked != sound
    runs.operate("revoke", "server", runs.pool.servers[-1].name)
    wait_until(lambda: read() == marked, "the marks", 60)
    for name in "one", "two":
        runs.operate("recheck", "--run", name)
    wait_until(lambda: read() == sound, "the marks to go", 60)
