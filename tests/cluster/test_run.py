"""`driftwell run` computes what `evolve` does, however the work is split, and tidies up after itself."""

import json
import os
import signal
import stat
import urllib.request

import pytest

from support.addresses import reserve_port
from support.cloud import PHYSICS, cloud
from support.pool import group_members
from support.program import json_lines, wait_until
from support.snapshots import write_hdf5

MERGER = "merger:n=3000,seed=41"
TINY = "plummer:n=200,seed=42"


@pytest.mark.parametrize("flags", [
    "--servers 2",
    "--servers 3 --threads 3",
    "--servers 8",
    "--servers 32 --labs 5",
    "--servers 5 --balance scrambled",
    "--servers 4 --balance fixed --copies 3 --no-tls",
    "--servers 3 --labs 1 --audit-share 1",
])
def test_digests_are_those_of_evolve(start_pool, reference, flags):
    pool = start_pool("--ic", MERGER, "--steps", 50, *flags.split())
    assert pool.wait() == 0
    assert pool.digests == reference(MERGER, 50)
    assert [line["step"] for line in pool.lines] == list(range(51))
    assert not any(group_members(server.pid) for server in pool.servers)
    assert [line["digest"] for line in json_lines((pool.dir / "steps.jsonl").read_text())] == pool.digests


@pytest.mark.parametrize("count, servers", [(4000, 4), (3, 6), (1, 2)])
def test_a_file_runs_in_any_order_and_on_more_servers_than_particles(start_pool, reference, tmp_path, count, servers):
    write_hdf5(tmp_path / "ic.hdf5", cloud(count, seed=1))
    write_hdf5(tmp_path / "reversed.hdf5", cloud(count, seed=1)[::-1])
    pool = start_pool("--ic", tmp_path / "reversed.hdf5", *PHYSICS, "--steps", 20, "--servers", servers)
    assert pool.wait() == 0
    assert pool.digests == reference(tmp_path / "ic.hdf5", 20, *PHYSICS)


def test_a_model_runs_on_more_servers_than_particles(start_pool, reference):
    pool = start_pool("--ic", "plummer:n=2", "--steps", 20, "--servers", 5)
    assert pool.wait() == 0
    assert pool.digests == reference("plummer:n=2", 20)


def test_the_run_outlives_a_killed_server_and_ends_one_started_by_hand(start_pool, reference):
    pool = start_pool("--ic", MERGER, "--servers", 4)
    pool.wait_for_step(10)
    victim = pool.server(wait_until(lambda: (pool.status() or {}).get("leader"), "a leader"))
    victim.kill()
    pool.wait_for_step(pool.step + 20)
    victim.start()
    wait_until(lambda: pool.status(victim), "the server to answer again")
    pool.wait_for_step(pool.step + 10)
    assert pool.stop() == 0
    assert not any(group_members(server.pid) for server in pool.servers)
    assert pool.digests == reference(MERGER, pool.step)


def test_the_servers_die_with_a_killed_run(start_pool):
    pool = start_pool("--ic", TINY)
    servers = pool.servers
    servers[0].signal(signal.SIGSTOP)
    pool.process.kill()
    wait_until(lambda: not any(group_members(server.pid) for server in servers), "the servers to die")


def test_stay_answers_at_one_address_whichever_server_is_down(start_pool, driftwell):
    address = f"127.0.0.1:{reserve_port()}"
    pool = start_pool("--ic", TINY, "--steps", 5, "--stay", "--listen", address)
    pool.wait_for_step(5)
    assert stat.S_IMODE(os.stat(pool.dir / "token").st_mode) == 0o600

    def status(source):
        done = driftwell("status", "--from", source, "--json", check=False, env={"DRIFTWELL_TOKEN": pool.token})
        return done.returncode == 0 and json.loads(done.stdout)["digest"] == pool.digests[5]

    wait_until(lambda: status(f"http://{address}"), "an answer")
    pool.servers[0].kill()
    wait_until(lambda: status(f"http://{address}") and status(pool.dir), "an answer from another server")
    with pytest.raises(urllib.error.HTTPError, match="401"):
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/v1/status")
    assert pool.stop() == 0
    assert status(pool.dir)
    assert pool.digests[5] in driftwell("status", "--from", pool.dir).stdout


# The newest version refuses this input unless gravity is strong enough to change such a speed on the grid.
@pytest.mark.parametrize("physics", [(*PHYSICS, "--physics-version", 5), ("--softening", 0.05, "--dt", 0.001, "--G", 43007.1)],
                         ids=["version 5", "newest"])
def test_leaving_the_grid_stops_the_run_at_its_last_commit(physics, start_pool, driftwell, tmp_path):
    particles = cloud(50, seed=2)
    particles.velocity[0, 0] = 5e14  # It covers 1e14 softening lengths in ten steps.
    write_hdf5(tmp_path / "ic.hdf5", particles)
    flags = ["--ic", tmp_path / "ic.hdf5", *physics, "--steps", 100_000]
    alone = driftwell("evolve", *flags, "--out", tmp_path / "alone.hdf5", "--json", check=False)
    assert alone.returncode == 1

    pool = start_pool(*flags)
    assert pool.wait() == 1
    assert "grid" in pool.log.read_text().splitlines()[-1]
    assert pool.digests == [line["digest"] for line in json_lines(alone.stdout)]
    assert json.loads(driftwell("status", "--from", pool.dir, "--json").stdout)["step"] == pool.step


def test_old_steps_are_cleaned_up_but_kept_ones_stay(start_pool, driftwell, tmp_path):
    pool = start_pool("--ic", TINY, "--keep-every", 500)
    pool.wait_for_step(0)
    wait_until(lambda: json.loads(pool.request("/v1/steps").body).get("oldest", 0) > 600, "the first steps to expire")
    assert pool.request("/v1/steps/501/particles?sphere=0,0,0,1").status == 410
    export = ("export", "--from", pool.dir, "--out", tmp_path / "step.hdf5", "--step")
    driftwell(*export, 500)
    assert pool.stop() == 0
    driftwell(*export, 500)
