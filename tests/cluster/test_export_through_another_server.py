"""`export` goes on through another server if the one that it was given is cut off from the pool."""

from support.program import driftwell, evolve_digests
from support.runs import Runs
from support.stand_in import json_answer, stand_in


def test_the_refusal_of_a_server_that_is_cut_off_is_not_the_pools(start_pool, tmp_path):
    pool = start_pool("--ic", "plummer:n=200", "--name", "job", "--steps", 2, "--stay")
    Runs(pool).wait_for("job")

    def cut_off(target):
        if target == "/v1/status":
            return json_answer({"servers": [{"url": server.url, "state": "unknown"} for server in pool.servers]})
        return json_answer({"error": "this server is out of touch"}, 503)

    with stand_in(cut_off) as url:
        driftwell("export", "--from", url, "--out", tmp_path / "step.hdf5", env={"DRIFTWELL_TOKEN": pool.token})
    assert evolve_digests(tmp_path / "step.hdf5", 0) == [pool.digests[2]]
