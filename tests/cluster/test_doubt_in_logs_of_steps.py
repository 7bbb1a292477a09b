"""The logs of `driftwell run` show the present standing of every step, whenever its line was written."""

from support.program import FAULTY_BINARY, driftwell, json_lines, wait_until
from support.runs import Runs


def test_old_lines_are_marked_once_a_recheck_finds_them_wrong(start_pool):
    flags = "--ic", "plummer:n=500", "--steps", 10, "--audit-share", 0
    faulty = Runs(start_pool(*flags, "--name", "one", "--servers", 4, "--stay", binary=FAULTY_BINARY,
                             env={"DRIFTWELL_FLIP_FORCE_BITS": "1"}))
    faulty.wait_for("one")
    faulty.operate("submit", *flags, "--name", "two")
    folder = faulty.pool.dir
    logs = {"one": folder / "steps.jsonl", "two": folder / f"steps-{faulty.wait_for('two')['id']}.jsonl"}
    wait_until(lambda: all(log.exists() and log.read_text().count("\n") == 11 for log in logs.values()), "the logs")
    faulty.pool.stop()

    start_pool("--stay").wait_for_step(10)
    for name, log in logs.items():
        before = json_lines(log.read_text())
        assert not any("standing" in line for line in before)
        assert driftwell("recheck", "--pool", folder, "--run", name, check=False).returncode == 1
        wait_until(lambda: "wrong" in log.read_text(), "the marks", 60)
        assert json_lines(log.read_text()) == before[:1] + [dict(line, standing="wrong") for line in before[1:]]
