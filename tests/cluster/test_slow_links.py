"""A limit on bandwidth may cost time, but must keep no sound server out of the pool."""

from support.consortium import Consortium
from support.program import wait_until
from support.restores import ask, status_of
from support.stored_steps import pool_of


def test_a_server_with_little_bandwidth_stays_in_the_pool(tmp_path):
    with Consortium(tmp_path, list("abc")) as labs:
        for name, flags in {"a": ["--found"], "b": [], "c": ["--bandwidth", "500KB"]}.items():
            labs.start(name, labs.invite(name), *flags)
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", "plummer:n=100000,seed=1")

        def is_spared():
            return any(server["name"] == "c" and server["state"] == "idle" and "link is slow" in server["why"]
                       for server in status_of(labs, "a").get("servers", []))

        wait_until(is_spared, "c to take part without slices", 120)
        labs.advance(10)
        wait_until(lambda: ask(labs, "c", "/v1/steps/latest")[0] == 200, "c to answer", 30)


def test_equally_slow_links_do_not_drive_out_one_server_after_another(tmp_path):
    with pool_of(tmp_path, "abcde", "--bandwidth", "500KB") as labs:
        labs.operate("submit", "--ic", "plummer:n=100000,seed=1")
        labs.advance(5)
        labs.servers.pop("e" if wait_until(labs.status, "a status")["leader"] != "e" else "d").kill()
        labs.advance(10)
        assert sum(labs.log(name).read_text().count("links that stall\n") for name in "abcde") < 3
