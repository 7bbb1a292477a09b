"""Backs servers up, restores them, and waits for what the pool then says."""

import contextlib
import json
import shutil
import signal
from pathlib import Path

from support.consortium import Consortium
from support.program import TIMEOUT_S, wait_until

IC = "plummer:n=300,seed=1"
LACKS = "commits that the pool lacks"


def ask(labs, name, path):
    """The answer's code and text, or 0 and nothing."""
    with contextlib.suppress(OSError):
        answer = labs.request(name, path)
        return answer.status, answer.body.decode()
    return 0, ""


def status_of(labs, name):
    code, text = ask(labs, name, "/v1/status")
    return json.loads(text) if code == 200 else {}


def wait_for_step(labs, names, step):
    for name in names:
        wait_until(lambda: (status_of(labs, name).get("step") or 0) >= step, f"step {step} on {name}")


def wait_for_words(labs, name, words):
    """Until then the server must answer for nothing."""
    def says_them():
        code, text = ask(labs, name, "/v1/status")
        assert code in (0, 503), f"{name} answers: {text}"
        return words in text
    wait_until(says_them, f"{name} to say '{words}'")


def wait_for_alert(labs, name, timeout_s=TIMEOUT_S):
    wait_until(lambda: any(LACKS in alert for alert in status_of(labs, name).get("alerts", [])), "the alert", timeout_s)


def send(labs, names, number):
    for name in names:
        labs.servers[name].signal(number)


def kill(labs, names):
    send(labs, names, signal.SIGSTOP)
    for name in names:
        labs.servers[name].kill()


def start(labs, names):
    for name in names:
        labs.servers[name].start()


@contextlib.contextmanager
def backup_of(labs, names, whole_machines):
    """Backs the running servers up. At the end of the block it kills them, and restores the backup."""
    paths = [Path(f"{labs.servers[name].dir}{suffix}") for name in names for suffix in ["", ".credentials"][:1 + whole_machines]]
    backup = labs.folder / "backup"

    def copy():
        shutil.rmtree(backup, ignore_errors=True)
        with contextlib.suppress(OSError):  # A process may take a moment to stop, and delete a file meanwhile.
            return [shutil.copytree(path, backup / path.name, ignore=shutil.ignore_patterns("spare-room")) for path in paths]

    send(labs, names, signal.SIGSTOP)
    wait_until(copy, "a backup")
    send(labs, names, signal.SIGCONT)
    yield
    kill(labs, names)
    for path in paths:
        shutil.rmtree(path)
        shutil.copytree(backup / path.name, path)


@contextlib.contextmanager
def restored_founders(folder, seeds, founders, *invitation_flags, timeout_s=TIMEOUT_S):
    """A pool of five at step 20. Its founders are down, and restored to the time when they were its only members."""
    with Consortium(folder, list(seeds)) as labs:
        north = labs.invite("north")
        for name in founders:
            labs.start(name, north, *(["--found"] if name == "a" else []))
        labs.wait_for_members(*founders)
        with backup_of(labs, founders, whole_machines=True):
            for name in "abcde"[len(founders):]:
                labs.start(name, labs.invite(name, *invitation_flags))
            wait_until(lambda: len(labs.states()) == 5, "the others to enrol", timeout_s)
            labs.wait_for_members(*"abcde")
            labs.operate("submit", "--ic", IC, "--steps", 20)
            wait_for_step(labs, "abcde", 20)
        yield labs
