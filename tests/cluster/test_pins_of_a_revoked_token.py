"""A token's pins end with its revocation, even if `revoke` gives up before a leader has confirmed that."""

from support.program import wait_until
from support.stored_steps import get_json, pool_of, wait_for_step


def test_a_revocation_that_the_servers_pass_on_releases_the_pins(tmp_path):
    def pinned():
        return [entry["step"] for entry in get_json(labs, "/v1/steps")["kept"] if entry["pinned"]]

    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=200", "--steps", 3, "--keep-every", 1)
        wait_for_step(labs, 3)
        for step, token in (1, labs.token), (2, labs.operate("token", "ada").stdout.strip()):
            path = f"/v1/steps/{step}/pin?seconds=3600"
            wait_until(lambda: labs.request("a", path, b"", token).status == 200, "a pin")
        assert pinned() == [1, 2]
        for name in "bc":
            labs.servers[name].kill()
        assert "will pass it on" in labs.operate("revoke", "token", "ada", check=False).stderr
        for name in "bc":
            labs.servers[name].start()
        wait_until(lambda: pinned() == [1], "the release", 60)
