"""A wrong wall clock harms at most its own server, and only while it is wrong."""

import time

import pytest

from support.clocks import DAY, HOUR, MINUTE, YEAR, Clocks, ConsortiumWithClocks
from support.program import driftwell, wait_until

IC = "plummer:n=2000,seed=5"
NAMES = "abcd"
BACK_TO_1970 = 60 - int(time.time())


@pytest.fixture
def labs(tmp_path):
    with ConsortiumWithClocks(tmp_path, NAMES[:3]) as consortium:
        yield consortium


def begin_run(labs):
    labs.form(NAMES)
    labs.operate("submit", "--ic", IC)
    labs.advance()


def leader_of(labs):
    return wait_until(lambda: labs.status().get("leader"), "a leader")


def test_commands_pass_a_seed_and_a_leader_whose_clocks_are_wrong(labs):
    begin_run(labs)
    for error in 6 * MINUTE, -HOUR:
        for name in {"a", leader_of(labs)}:
            labs.clocks.set(name, error)
            labs.operate("pause")
            labs.operate("resume")
            labs.operate("token", f"{name}{error}")
            labs.clocks.set(name, 0)

    labs.clocks.set("operator", -HOUR)
    refused = labs.operate("pause", check=False)
    assert refused.returncode == 2 and "check the clocks" in refused.stderr


def test_a_server_with_a_wrong_clock_blames_itself_and_not_the_command(labs):
    begin_run(labs)
    name = "c" if leader_of(labs) == "d" else "d"
    labs.clocks.set(name, -HOUR)
    done = driftwell("pause", "--pool", labs.servers[name].url, env={"DRIFTWELL_KEY": str(labs.pool)}, check=False)
    assert done.returncode == 1 and "behind the pool's" in done.stderr, done.stderr


def set_all_clocks(labs, seconds):
    for name in [*NAMES, "operator"]:
        labs.clocks.set(name, seconds)


def test_a_pause_that_was_signed_under_a_later_date_can_be_undone(labs):
    begin_run(labs)
    set_all_clocks(labs, DAY)
    labs.operate("resume", "--steps", 10**8)
    labs.operate("pause")
    set_all_clocks(labs, 0)
    labs.operate("resume", "--steps", 10**9)
    labs.advance(10)


def test_a_removal_that_was_signed_under_a_later_date_can_be_undone_and_repeated(labs):
    labs.form(NAMES)
    set_all_clocks(labs, DAY)
    labs.operate("remove", "d")
    labs.servers["d"].kill()
    set_all_clocks(labs, 0)
    labs.restart("d")
    wait_until(lambda: labs.states().get("d") == "idle" or not labs.servers["d"].alive(), "d to join again")
    assert labs.servers["d"].alive()
    labs.operate("remove", "d")
    labs.wait_for_members(*"abc")


def test_servers_that_start_under_a_wrong_date_return_when_it_is_right(labs):
    begin_run(labs)
    errors = {"b": 3 * DAY, "c": -YEAR, "d": BACK_TO_1970}
    for name, error in errors.items():
        labs.clocks.set(name, error)
        labs.restart(name)
    for name in errors:
        wait_until(lambda: labs.log(name).read_text().count("compute threads") == 2 or not labs.servers[name].alive(),
                   "the start")
        assert labs.servers[name].alive()
        labs.clocks.set(name, 0)
    for name in errors:
        wait_until(lambda: labs.request_succeeds(name, "/v1/admin/config"), f"{name} to catch up")
    labs.advance()


@pytest.mark.parametrize("error", [YEAR, BACK_TO_1970], ids=["a year fast", "1970"])
def test_a_run_that_began_under_a_wrong_date_resumes(tmp_path, error):
    clocks = Clocks(tmp_path)
    run = ["run", "--dir", tmp_path / "run", "--threads", 1]
    clocks.set("machine", error)
    driftwell(*run, "--ic", IC, "--steps", 3, env=clocks.env("machine"))
    driftwell(*run, "--steps", 6)


def test_a_removed_server_whose_clock_is_fast_stays_out_and_exits_when_it_is_right(labs):
    labs.clocks.set("d", HOUR)
    labs.form(NAMES)
    labs.operate("remove", "d")
    labs.restart(leader_of(labs))  # The next leader has not seen the removal happen.
    labs.operate("submit", "--ic", IC)
    labs.advance(100)
    assert "d" not in labs.states()
    labs.clocks.set("d", 0)
    wait_until(lambda: not labs.servers["d"].alive() or "d" in labs.states(), "d to exit")
    assert "d" not in labs.states() and labs.servers["d"].wait() == 0


def test_a_leader_whose_clock_is_fast_takes_in_a_newcomer(tmp_path):
    with ConsortiumWithClocks(tmp_path, "abc") as labs:
        labs.form("abcd")
        labs.clocks.set(labs.status()["leader"], 10 * DAY)
        newcomer = labs.start("e", labs.invite("e"))
        wait_until(lambda: not newcomer.alive() or labs.request_succeeds("e", "/v1/admin/config"), "e to join or to exit")
        assert newcomer.alive()


def test_a_newcomer_outlasts_the_refusal_of_a_seed_whose_clock_is_fast(tmp_path):
    with ConsortiumWithClocks(tmp_path, "a") as labs:
        labs.form("a")
        labs.clocks.set("a", 10 * DAY)  # The invitation has expired by then, and the newcomer's certificate has not.
        labs.restart("a")
        wait_until(lambda: labs.status().get("leader"), "a to lead")
        newcomer = labs.start("b", labs.invite("b"))
        wait_until(lambda: "its invitation has expired" in labs.log("b").read_text(), "the refusal")
        time.sleep(7)
        assert newcomer.alive()
        labs.clocks.set("a", 0)
        labs.wait_for_members(*"ab")
