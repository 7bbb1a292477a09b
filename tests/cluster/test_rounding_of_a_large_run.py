"""A large run rounds its kicks and first velocities by the size of the whole run, however few a server has."""

from support.program import evolve_digests, wait_until
from support.stored_steps import get_json, pool_of

IC = "merger:n=2e5,seed=4"


def test_three_servers_give_the_digests_of_evolve(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", IC, "--steps", 3)
        wait_until(lambda: labs.status() and 3 in labs.seen, "step 3")
        commits = get_json(labs, "/v1/history?from=0")["commits"]
        assert [commit["digest"] for commit in commits] == evolve_digests(IC, 3)
