"""Servers return on old or empty disks, or as whole restored machines. The pool must neither fork nor go back."""

import json
import shutil
import signal
import time

import pytest

from support.clocks import DAY, ConsortiumWithClocks
from support.consortium import Consortium
from support.program import wait_until
from support.restores import (IC, ask, backup_of, kill, restored_founders, send, start, status_of, wait_for_alert, wait_for_step,
                              wait_for_words)
from support.stored_steps import pool_of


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


def test_a_majority_on_empty_disks_waits_for_its_folders_or_for_the_operator(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 10)
        wait_for_step(labs, "abc", 10)
        kill(labs, "c")
        wait_until(lambda: labs.operate("resume", "--steps", 20, check=False).returncode == 0, "a majority of two")
        wait_for_step(labs, "ab", 20)
        kill(labs, "ab")
        for name in "ab":
            labs.servers[name].dir.rename(tmp_path / f"unmounted-{name}")
        start(labs, "abc")
        wait_for_words(labs, "c", "they are a majority")

        kill(labs, "a")
        shutil.rmtree(labs.servers["a"].dir)
        (tmp_path / "unmounted-a").rename(labs.servers["a"].dir)
        start(labs, "a")
        assert wait_until(lambda: status_of(labs, "c").get("step"), "c to answer") == 20

        kill(labs, "ab")
        for name in "ab":
            shutil.rmtree(labs.servers[name].dir)
        start(labs, "ab")
        wait_until(lambda: "they are a majority" in ask(labs, "c", "/v1/status")[1], "c to say why it waits")
        labs.operate("trust-disks")
        wait_for_step(labs, "abc", 20)


def test_trust_disks_ranks_above_an_order_that_was_signed_under_a_later_date(tmp_path):
    with ConsortiumWithClocks(tmp_path, list("abc")) as labs:
        labs.form("abc")
        kill(labs, "c")
        ranks = []
        for error in DAY, 0:
            kill(labs, "ab")
            for name in "a", "b", "operator":
                labs.clocks.set(name, error)
            for name in "ab":
                labs.restart(name)
            wait_until(lambda: labs.operate("trust-disks", check=False).returncode == 0, "trust-disks to be confirmed")
            for name in "ab":
                wait_until(lambda: labs.request_succeeds(name, "/v1/admin/config"), f"{name} to catch up")
            ranks.append(int(json.loads(ask(labs, "a", "/v1/admin/config")[1])["disks_trusted"]["signed_at"]))
        assert ranks[1] > ranks[0], "the second order is not recorded, so an absent server could undo what follows it"


def test_a_pool_that_has_long_been_without_a_leader_names_the_absent_and_takes_trust_disks(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 10)
        wait_for_step(labs, "abcde", 10)
        kill(labs, "bcde")
        start(labs, "bcd")  # So a has caught up since its start, and the others have not.
        for name in "abcd":
            wait_until(lambda: "wait for e," in ask(labs, name, "/v1/status")[1], f"{name} to name the absent server")
        time.sleep(25)  # After 20 s without a leader, a server refuses every read.
        for name in "abcd":
            wait_for_words(labs, name, "wait for e,")
        labs.operate("trust-disks")
        wait_for_step(labs, "abcd", 10)


def test_after_the_forced_revocation_of_a_majority_the_rest_restart_by_themselves(tmp_path):
    with Consortium(tmp_path, list("abc")) as labs:
        good, bad = labs.invite("good"), labs.invite("bad", "--servers", 3)
        for name in "abcde":
            labs.start(name, good if name in "ab" else bad, *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abcde")
        labs.operate("submit", "--ic", IC)
        wait_for_step(labs, "abcde", 10)
        labs.operate("revoke", "lab", "bad", "--force")
        labs.wait_for_members(*"ab")
        labs.advance(20)
        kill(labs, "abcde")
        start(labs, "ab")
        wait_until(lambda: status_of(labs, "a").get("step"), "the pool to go on", 60)
