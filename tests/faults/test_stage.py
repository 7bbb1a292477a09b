"""The harness reads the clients' record while they are writing it, and notices servers that crash."""

import json
import signal
import subprocess

import pytest

from faults import record, stage
from faults.machines import Machine
from support.pool import Server
from support.program import wait_until


@pytest.mark.parametrize("script, crashes", [("kill -ABRT $$", [-signal.SIGABRT]), ("kill -KILL $$", [-signal.SIGKILL]),
                                             ("exit 1", [1]), ("exit 0", []), ("exec sleep 600", [])])
def test_a_server_that_ended_by_itself_is_noticed_when_a_fault_kills_it(script, crashes, tmp_path):
    entry = {"name": "a", "lab": "a", "pid": 0, "url": "", "dir": tmp_path,
             "command": ["sh", "-c", f"ulimit -c 0; {script}"]}
    noticed = []
    machine = object.__new__(Machine)  # Its disk would need root.
    machine.server, machine.group_id, machine._ended_pid = Server(entry, tmp_path / "a.log"), None, 0
    machine._on_crash = lambda _, status: noticed.append(status)
    machine.start()
    wait_until(lambda: "sleep" in script or not machine.server.alive(), "the server to end")
    machine.kill()
    machine.kill()
    assert noticed == crashes


def test_a_dead_servers_number_is_not_signalled_once_another_process_has_it(tmp_path):
    with subprocess.Popen(["sh", "-c", "echo; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          start_new_session=True) as stranger:
        stranger.stdout.readline()
        entry = {"name": "a", "lab": "a", "pid": stranger.pid, "url": "", "dir": tmp_path, "command": []}
        server = Server(entry, tmp_path / "a.log")
        assert not server.alive()
        server.kill()
        assert stranger.poll() is None


def test_reports_of_sanitizers_and_assertions_are_found_in_the_logs(tmp_path):
    reports = ["driftwell: internal error at leader.cpp:60: stage_ == Stage::preparing is false",
               "==12==ERROR: AddressSanitizer: heap-use-after-free on address 0x60",
               "WARNING: ThreadSanitizer: data race (pid=12)",
               "src/query/holder/binner.cpp:31:7: runtime error: signed integer overflow",
               "terminate called after throwing an instance of 'std::out_of_range'",
               "warning server-2 was killed by signal 11"]
    harmless = ["warning server-2 was killed by signal 9", "info a runtime error: the disk is full"]
    for number, line in enumerate(reports + harmless):
        (tmp_path / f"{number}.log").write_text(f"info Epoch 1 opens\n{line}\ninfo Epoch 2 opens\n")
    assert list(stage.crash_reports(sorted(tmp_path.iterdir())).values()) == reports


def test_the_rest_of_a_half_written_line_is_not_read_as_a_line(tmp_path, monkeypatch):
    text = "".join(json.dumps({"kind": kind, "status": 200, "step": 1, "answer": [{"step": 1}]}) + "\n"
                   for kind in record.QUESTION_SHARES)
    path = tmp_path / "clients.jsonl"
    path.write_text(text[:-10])

    class FinishedWhileRead:
        """The writer finishes its line just after the reader has reached the end of the file."""

        def __init__(self, name):
            self.file = open(name)

        def __enter__(self):
            for line in self.file:
                if not line.endswith("\n"):
                    with open(path, "a") as writer:
                        writer.write(text[-10:])
                yield line

        def __exit__(self, *_):
            self.file.close()

    monkeypatch.setattr(stage, "open", FinishedWhileRead, raising=False)
    unstarted = object.__new__(stage.Stage)
    unstarted.out = tmp_path
    unstarted.expect_every_kind_of_answer()
    assert path.read_text() == text
