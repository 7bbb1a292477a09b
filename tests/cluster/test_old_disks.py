"""Servers return on old or empty disks, or as whole restored machines. The pool must neither fork nor go back."""

import contextlib
import json
import shutil
import signal
from pathlib import Path

import pytest

from support.consortium import Consortium
from support.program import wait_until
from support.stored_steps import pool_of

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


def wait_for_alert(labs, name):
    wait_until(lambda: any(LACKS in alert for alert in status_of(labs, name).get("alerts", [])), "the alert")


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
            return [shutil.copytree(path, backup / path.name, ignore=shutil.ignore_patterns("etcd", "spare-room")) for path in paths]

    send(labs, names, signal.SIGSTOP)
    wait_until(copy, "a backup")
    send(labs, names, signal.SIGCONT)
    yield
    kill(labs, names)
    for path in paths:
        shutil.rmtree(path)
        shutil.copytree(backup / path.name, path)


def test_old_disks_in_two_labs_wait_for_the_one_sound_disk(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 20, "--copies", 3)
        wait_for_step(labs, "abcde", 20)
        with backup_of(labs, "ab", whole_machines=False):
            labs.wait_for_members(*"abcde")
            kill(labs, "de")
            labs.operate("resume", "--steps", 40)
            wait_for_step(labs, "c", 40)
            kill(labs, "c")
        start(labs, "abde")
        wait_for_words(labs, "d", "wait for c,")
        start(labs, "c")
        for name in "abcde":
            assert wait_until(lambda: status_of(labs, name).get("step"), f"{name} to answer") == 40


@contextlib.contextmanager
def restored_founders(folder, seeds, founders):
    """A pool of five at step 20. Its founders are down, and restored to the time when they were its only members."""
    with Consortium(folder, list(seeds)) as labs:
        north = labs.invite("north")
        for name in founders:
            labs.start(name, north, *(["--found"] if name == "a" else []))
        labs.wait_for_members(*founders)
        with backup_of(labs, founders, whole_machines=True):
            for name in "abcde"[len(founders):]:
                labs.start(name, labs.invite(name))
            labs.wait_for_members(*"abcde")
            labs.operate("submit", "--ic", IC, "--steps", 20)
            wait_for_step(labs, "abcde", 20)
        yield labs


@pytest.mark.parametrize("founders", ["a", "ab"])
def test_restored_founders_wait_for_the_seed_that_they_do_not_list(tmp_path, founders):
    with restored_founders(tmp_path, "abc", founders) as labs:
        others = "abcde"[len(founders):]
        send(labs, others, signal.SIGSTOP)
        start(labs, founders)
        wait_for_words(labs, "a", "is no member")
        send(labs, others, signal.SIGCONT)
        wait_for_step(labs, "abcde", 20)


def test_a_fork_that_nobody_could_tell_ends_with_an_alert_at_the_first_contact(tmp_path):
    with restored_founders(tmp_path, "ab", "ab") as labs:
        send(labs, "cde", signal.SIGSTOP)
        start(labs, "ab")
        wait_until(lambda: labs.request_succeeds("a", "/v1/admin/config"), "the restored servers to lead")
        send(labs, "cde", signal.SIGCONT)
        wait_for_alert(labs, "c")
        wait_for_step(labs, "abcde", 20)


def test_what_is_confirmed_after_trust_disks_stays_when_an_absent_server_returns(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 10)
        wait_for_step(labs, "abc", 10)
        kill(labs, "c")
        labs.operate("resume", "--steps", 20)  # Only b will remember this.
        wait_for_step(labs, "ab", 20)
        kill(labs, "ab")
        shutil.rmtree(labs.servers["a"].dir)
        start(labs, "ac")
        wait_for_words(labs, "c", "the disk of a is empty")
        # The command goes to a first, which cannot lead.
        wait_until(lambda: labs.operate("trust-disks", check=False).returncode == 0, "trust-disks to be confirmed")
        assert labs.request_succeeds("c", "/v1/admin/config")
        labs.operate("submit", "--ic", IC, "--name", "later", "--steps", 5)
        wait_until(lambda: ask(labs, "c", "/v1/runs/later/steps/5")[0] == 200, "the later run")

        start(labs, "b")
        wait_for_alert(labs, "c")
        assert wait_until(lambda: (code := ask(labs, "c", "/v1/runs/later/steps/5")[0]) != 503 and code, "an answer") == 200
        assert "empty" not in " ".join(wait_until(lambda: status_of(labs, "c"), "a status")["alerts"])
