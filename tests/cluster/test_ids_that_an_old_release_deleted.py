"""Release 0.7 kept no list of the IDs that it deleted, and yet their snapshots must stay safe."""

import json
import time

from support.pool import ask
from support.program import wait_until
from support.signing import authorization
from support.stored_steps import wait_for_step
from support.upgrades import kill, needs_old_releases, old_pool, upgrade

pytestmark = needs_old_releases


def as_operator(labs, path, command=None):
    body = json.dumps(command).encode() if command else None

    def attempt():
        header = authorization(labs.pool, "POST" if body else "GET", path, body or b"")
        answer = ask(labs.servers["a"].url + path, None, body, 60, authorization=header)
        return answer.status != 503 and answer

    return wait_until(attempt, path)


def listed_runs(labs):
    return json.loads(as_operator(labs, "/v1/admin/config").body).get("runs", [])


def test_the_id_of_a_run_that_release_0_7_deleted_is_refused(tmp_path, monkeypatch):
    with old_pool("0.7", tmp_path, "abc", monkeypatch) as labs:
        labs.operate("submit", "--ic", "plummer:n=20", "--name", "paper", "--steps", 1)
        wait_for_step(labs, 1, "paper")
        [paper] = listed_runs(labs)
        labs.operate("submit", "--ic", "plummer:n=20", "--name", "trial", "--steps", 1)
        wait_for_step(labs, 1, "trial")
        labs.operate("delete", "paper")
        wait_until(lambda: len(listed_runs(labs)) == 1, "the run to leave the list")
        labs.operate("delete", "trial")  # This order sums up the one before.
        upgrade(labs, monkeypatch, kill)
        settings = {key: paper[key] for key in ("id", "physics", "last_step", "copies", "labels")}
        answer = as_operator(labs, "/v1/admin/commands", {"serial": str(int(time.time()) + 60), "submit": {
            "run": dict(settings, name="again", model="plummer:n=20,seed=5")}})
        assert answer.status == 409 and b"that of a deleted run" in answer.body, answer
