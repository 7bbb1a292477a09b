"""An absent server causes no needless refusal, and no needless copy."""

import time

from support.program import wait_until
from support.snapshot_copies import SMALL, TWO_LOOKS_S, holders, stop, write_snapshot
from support.stored_steps import get_json, pool_of, status_of, wait_for_step


def test_a_snapshot_that_is_taken_away_meanwhile_holds_up_no_removal(tmp_path):
    def take_away_all(labs):
        for copies in holders(labs).values():
            for path in copies.values():
                path.unlink()
        time.sleep(TWO_LOOKS_S)

    with pool_of(tmp_path, "abcde") as labs:
        dead = max(write_snapshot(labs, SMALL))
        take_away_all(labs)
        stop(labs, [dead])
        labs.operate("resume", "--run", "a", "--steps", 2)
        wait_until(lambda: len(holders(labs)["snapshot_000002.0.hdf5"]) == 2, "another snapshot")
        take_away_all(labs)
        labs.operate("remove", dead)


def test_a_server_that_died_before_the_first_snapshot_is_not_blamed_for_it(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        stop(labs, ["e"])
        copies = write_snapshot(labs, 2000)
        labs.operate("delete", "a")
        for path in copies.values():
            path.unlink()
        labs.operate("remove", "e")


def test_a_short_absence_of_the_leader_copies_no_snapshot(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        write_snapshot(labs, 2000)
        stop(labs, [status_of(labs)["leader"]])
        time.sleep(TWO_LOOKS_S)
        assert len(list(tmp_path.glob("*/snapshots/*/snapshot_*.hdf5"))) == 2 * len(holders(labs))


def test_a_leader_that_dies_just_after_a_later_snapshot_causes_no_third_copy(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        write_snapshot(labs, 2000)
        labs.operate("resume", "--run", "a", "--steps", 2)
        wait_until(lambda: holders(labs)["snapshot_000002.0.hdf5"], "a second snapshot")
        wait_until(lambda: not get_json(labs, "/v1/runs/a/snapshots")["pending"], "its copies")
        labs.operate("submit", "--ic", "plummer:n=100", "--name", "c", "--steps", 0, "--copies", 3)
        wait_for_step(labs, 0, "c")
        stop(labs, [status_of(labs)["leader"]])
        time.sleep(TWO_LOOKS_S)
        assert len(list(tmp_path.glob("*/snapshots/*/snapshot_*.hdf5"))) == 2 * len(holders(labs))


def test_a_new_leader_restores_a_copy_that_was_lost_as_the_old_one_went(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        write_snapshot(labs, 2000)
        leader = status_of(labs)["leader"]
        lost, copies = next(each for each in holders(labs).items() if leader not in each[1])
        labs.servers.pop(leader).kill()
        min(copies.values()).unlink()
        wait_until(lambda: len(holders(labs)[lost]) == 2, "a new copy")


def test_an_earlier_taking_away_excuses_no_later_loss(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        taken = write_snapshot(labs, 2000)
        labs.operate("delete", "a")
        for path in taken.values():
            path.unlink()
        time.sleep(TWO_LOOKS_S)
        (_, path), (last, _) = holders(labs)["snapshot_000000.1.hdf5"].items()
        stop(labs, [last])
        path.unlink()
        assert "last copy" in labs.operate("remove", last, check=False).stderr
