"""A server that computes wrong forces is caught, named and put out of work, at the default share of recomputation."""

import json
import os
import re
import subprocess
import time

from support.consortium import Consortium
from support.program import BINARY, FAULTY_BINARY, evolve_digests, wait_until
from support.stored_steps import (alerts_of_faults, alerts_with, exported_digest, get_json, pool_of, status_of,
                                  wait_for_step)

IC = "merger:n=20000,seed=11"
REQUEST_LAPSES_S = 17


def test_a_server_that_flips_bits_is_caught_and_named(start_pool, driftwell, tmp_path):
    pool = start_pool("--ic", IC, "--servers", 4)
    pool.wait_for_step(10)
    faulty = pool.servers[2]
    faulty.kill()
    faulty.start(executable=FAULTY_BINARY, env={**os.environ, "DRIFTWELL_FLIP_FORCE_BITS": "1"})

    def status():
        return wait_until(lambda: pool.status(pool.servers[0]), "a status")

    def barred():
        return {server["name"]: server for server in status()["servers"] if server["state"] == "barred"}

    assert list(wait_until(barred, "a server to be barred")) == [faulty.name]

    def verdicts():
        """The leader shows the bar a moment before the verdict replaces the alert about the open dispute."""
        alerts = [alert for alert in status()["alerts"] if faulty.name in alert]
        return not any("If no verdict follows" in alert for alert in alerts) and alerts

    alert = wait_until(verdicts, "an alert")[0]
    first, last = map(int, re.search(r"Steps (\d+) to (\d+) are in doubt", alert).groups())
    pool.wait_for_step(last + 20)
    entry = wait_until(barred, "the server to stay barred")[faulty.name]
    assert entry["owned"] == 0 and "wrong forces" in entry["why"]
    assert pool.stop() == 0

    # It did harm, and all of that harm lies within the steps that the operator is warned of.
    sound = evolve_digests(IC, last)
    assert pool.digests[:first] == sound[:first]
    # It can be caught before any step of its own is committed. Then no later step may be wrong either.
    assert pool.digests[last] != sound[last] or pool.digests[:last + 21] == evolve_digests(IC, last + 20)
    driftwell("export", "--from", pool.dir, "--step", last, "--out", tmp_path / "last.hdf5")
    assert pool.digests[last:last + 21] == evolve_digests(tmp_path / "last.hdf5", 20)


def test_the_product_has_no_such_fault(driftwell, tmp_path):
    flipping = {"DRIFTWELL_FLIP_FORCE_BITS": "1"}
    command = ["evolve", "--ic", IC, "--steps", 1, "--out", tmp_path / "out.hdf5", "--json"]
    digest = evolve_digests(IC, 1)[1]
    assert digest in driftwell(*command, env=flipping).stdout
    assert digest not in driftwell(*command, env=flipping, binary=FAULTY_BINARY).stdout


def test_a_barred_server_works_again_only_once_it_is_pardoned(tmp_path):
    with Consortium(tmp_path, ["a", "b", "c"]) as labs:
        for name in "abcd":
            labs.start(name, labs.invite(name), *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abcd")
        labs.operate("submit", "--ic", IC)
        labs.advance()

        def restart_d(**environment):
            labs.servers["d"].kill()
            labs.servers["d"].start(executable=FAULTY_BINARY, env={**os.environ, **environment})

        def alerts():
            return [alert for alert in labs.status().get("alerts", []) if alert.startswith("d is put out of work")]

        restart_d(DRIFTWELL_FLIP_FORCE_BITS="1")
        wait_until(lambda: labs.states().get("d") == "barred", "it to be barred")
        unknown = labs.operate("pardon", "nobody", check=False)
        assert unknown.returncode == 2 and "no server is named nobody" in unknown.stderr

        labs.operate("pardon", "d")
        wait_until(lambda: len(alerts()) == 2, "it to be caught again, as it was not mended")

        restart_d()
        wait_until(lambda: labs.request_succeeds("d", "/v1/admin/config"), "it to be taken in")
        labs.advance(10)
        assert wait_until(labs.states, "a status")["d"] == "barred"
        labs.operate("pardon", "d")
        wait_until(lambda: labs.states().get("d") == "working", "it to work again")
        labs.advance(50)
        assert len(wait_until(alerts, "the alerts")) == 2


def test_the_doubtful_steps_include_the_first_that_one_flipped_bit_has_spoiled(tmp_path):
    """Most audits miss a single wrong force, so the server passes many before it is caught."""
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 25, "--keep-every", 10)
        wait_for_step(labs, 25)
        command = [FAULTY_BINARY, "server", *labs.flags("d", labs.invite("d"))]
        labs.launch("d", command, env={**os.environ, "DRIFTWELL_FLIP_FORCE_BITS": "one-force"})
        labs.wait_for_members(*"abcd")
        labs.operate("resume", "--steps", 100_000)
        alert = wait_until(lambda: alerts_with(labs, "d is put out of work"), "it to be caught")[0]
        labs.operate("pause")

        first_doubtful = int(re.search(r"Steps (\d+) to \d+ are in doubt", alert)[1])
        shown = {commit["step"]: commit["digest"] for commit in get_json(labs, "/v1/history")["commits"]}
        sound = evolve_digests(IC, max(first_doubtful, 40))
        assert [shown[step] for step in range(first_doubtful)] == sound[:first_doubtful]

        trusted = int(re.search(r"Step (\d+) is the last stored one", alert)[1])
        assert 20 <= trusted < first_doubtful
        assert exported_digest(labs.pool, trusted) == sound[trusted]
        labs.operate("submit", "--branch", trusted, "--replace", "--name", "again", "--steps", 40)
        assert wait_for_step(labs, 40, "again")["digest"] == sound[40]
        wait_until(lambda: alerts_of_faults(status_of(labs)) == [], "the alert to go with the spoiled steps")


def test_at_most_a_fifth_of_the_pool_is_barred_and_one_command_lifts_every_bar_and_alert(tmp_path):
    with Consortium(tmp_path, ["a", "b", "c"]) as labs:
        for name in "abcde":
            labs.start(name, labs.invite(name), *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abcde")
        labs.operate("submit", "--ic", IC)
        labs.advance()

        def restart(name, **environment):
            labs.servers[name].kill()
            labs.servers[name].start(executable=FAULTY_BINARY, env={**os.environ, **environment})

        def barred():
            return [name for name, state in labs.states().items() if state == "barred"]

        restart("d", DRIFTWELL_FLIP_FORCE_BITS="1")
        wait_until(lambda: barred() == ["d"], "the first to be barred")
        restart("e", DRIFTWELL_FLIP_FORCE_BITS="1")
        wait_until(lambda: any(alert.startswith("e has failed an audit") for alert in labs.status().get("alerts", []))
                   or "e" in barred(), "the second to be caught")
        assert wait_until(barred, "a status") == ["d"]

        for name in "de":
            restart(name)
            wait_until(lambda name=name: labs.request_succeeds(name, "/v1/admin/config"), "it to be taken in")
        wait_until(lambda: "e has failed an audit" in labs.status().get("waiting", ""), "the run to wait for a pardon")
        withdrawn = labs.operate("pardon", "--all").stdout
        assert "Pardoned d." in withdrawn and "are in doubt" in withdrawn and "e has failed an audit" in withdrawn
        labs.wait_for_members(*"abcde")
        labs.advance(200)
        wait_until(lambda: (status := labs.status()) and alerts_of_faults(status) == [], "the alerts to go", 10)


def restart_with_flipped_bits(server):
    server.kill()
    server.start(executable=FAULTY_BINARY, env={**os.environ, "DRIFTWELL_FLIP_FORCE_BITS": "1"})


def require_standstill(labs, words):
    """Returns the step at which the run waits with these words."""
    wait_until(lambda: words in status_of(labs)["waiting"], "the run to wait")
    step = status_of(labs)["step"]
    time.sleep(3)
    assert status_of(labs)["step"] == step
    return step


def test_the_run_waits_for_a_faulty_server_that_cannot_be_barred_and_the_record_names_the_doubt(tmp_path, driftwell):
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", IC)
        labs.advance()
        assert "in_doubt" not in json.loads(driftwell("record", "--from", labs.pool).stdout)
        restart_with_flipped_bits(labs.servers["d"])
        wait_until(lambda: labs.states().get("d") == "barred", "the first to be barred")
        restart_with_flipped_bits(labs.servers["e"])
        last = require_standstill(labs, "e has failed an audit")
        record = driftwell("record", "--from", labs.pool)
        doubt = json.loads(record.stdout)["in_doubt"]
        assert doubt["first_step"] == 0 and doubt["last_step"] >= last and "in doubt" in record.stderr
        driftwell("export", "--from", labs.pool, "--step", last, "--out", tmp_path / "last.hdf5")

        # None of the steps that were under way may be taken up when the run goes on without that server.
        labs.operate("resume", "--steps", last + 10)
        labs.servers.pop("e").kill()
        assert wait_for_step(labs, last + 10)["digest"] == evolve_digests(tmp_path / "last.hdf5", 10)[10]


def test_the_run_waits_when_two_servers_disagree_and_no_third_can_decide(tmp_path):
    with pool_of(tmp_path, "ab") as labs:
        labs.operate("submit", "--ic", IC)
        labs.advance()
        restart_with_flipped_bits(labs.servers["b"])
        require_standstill(labs, "no third server can decide")


def step_after_the_doubt(labs, tmp_path, driftwell):
    """Pauses the run beyond the steps in doubt, exports its newest step as sound.hdf5, and returns that step."""
    labs.advance(10)
    step = status_of(labs)["step"]
    labs.operate("pause")
    driftwell("export", "--from", labs.pool, "--step", step, "--out", tmp_path / "sound.hdf5")
    return step


def require_right_steps_since(labs, start, tmp_path):
    labs.advance(10)
    labs.operate("pause")
    status = status_of(labs)
    assert status["digest"] == evolve_digests(tmp_path / "sound.hdf5", status["step"] - start)[-1]


def test_no_bar_is_lost_when_a_removal_leaves_half_of_the_pool_barred(tmp_path, driftwell):
    with pool_of(tmp_path, "abcde") as labs:
        labs.invite("spare")
        labs.operate("submit", "--ic", IC)
        labs.advance()
        restart_with_flipped_bits(labs.servers["d"])
        wait_until(lambda: labs.states().get("d") == "barred", "the first to be barred")
        restart_with_flipped_bits(labs.servers["e"])
        wait_until(lambda: "e has failed an audit" in status_of(labs)["waiting"], "the run to wait")
        labs.operate("revoke", "lab", "spare")
        wait_until(lambda: labs.states().get("e") == "barred", "the revocation to bar the second")
        start = step_after_the_doubt(labs, tmp_path, driftwell)

        labs.servers.pop("c").kill()
        labs.operate("remove", "c", "--force")
        labs.operate("resume")
        require_standstill(labs, "has failed an audit and cannot be barred")
        labs.operate("remove", status_of(labs)["waiting"].split()[0], "--force")
        require_right_steps_since(labs, start, tmp_path)


def test_a_barred_server_gets_no_work_when_the_only_sound_one_is_leaving(tmp_path, driftwell):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", IC)
        labs.advance()
        leader = status_of(labs)["leader"]
        sound, faulty = sorted(set(labs.servers) - {leader})
        restart_with_flipped_bits(labs.servers[faulty])
        wait_until(lambda: labs.states().get(faulty) == "barred", "it to be barred")
        start = step_after_the_doubt(labs, tmp_path, driftwell)
        labs.operate("resume")

        # The order stands when its command is interrupted. Once the request has lapsed, a new epoch cannot refuse it.
        with subprocess.Popen([BINARY, "remove", "--pool", labs.pool, leader]) as removal:
            wait_until(lambda: labs.states().get(leader) == "draining", "the removal to begin")
            removal.kill()
        time.sleep(REQUEST_LAPSES_S)
        labs.servers.pop(sound).kill()
        require_right_steps_since(labs, start, tmp_path)


def test_a_bar_outlasts_the_resumption_of_a_folder(start_pool):
    pool = start_pool("--ic", IC, "--servers", 4)
    pool.wait_for_step(3)
    faulty = pool.servers[2].name
    restart_with_flipped_bits(pool.servers[2])

    def states():
        return {server["name"]: server["state"] for server in wait_until(lambda: pool.status(pool.servers[0]), "a status")["servers"]}

    wait_until(lambda: states()[faulty] == "barred", "a server to be barred")
    pool.wait_for_step(pool.step + 20)
    assert pool.stop() == 0

    pool = start_pool("--servers", 4)
    assert wait_until(lambda: (state := states().get(faulty)) in ("working", "barred") and state, "the pool to open") == "barred"
