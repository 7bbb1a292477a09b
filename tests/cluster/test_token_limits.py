"""One token cannot take a server's memory or CPU time, or keep the operator and other researchers out."""

import contextlib
import resource
import select
import socket
from pathlib import Path

import pytest

from floods import id_list, peak_memory_bytes
from support.consortium import HTTP_PORT, Consortium
from support.flooding import Flood, Flooding
from support.program import TIMEOUT_S, wait_until
from support.stored_steps import pool_of, wait_for_step

IC = "plummer:n=2000,seed=3"
MEMORY_BYTES = 1 << 30
# Long URLs are charged at a fixed price, so a token's savings pay for fewer than 2,000 of them on any machine. A queue
# of 250 then takes over 10 s.
ZEROS = "0" * 55_000


@pytest.fixture
def labs(tmp_path):
    """Three servers whose run has ended at step 2, and the tokens `mallory` and `ada`."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Consortium(tmp_path, ["a", "b", "c"]) as consortium:
        for name in "abc":
            consortium.start(name, consortium.invite(name), "--memory", "1GiB", "--query-share", 0.02,
                             *(["--found"] if name == "a" else []))
        consortium.wait_for_members(*"abc")
        consortium.operate("submit", "--ic", IC, "--steps", 2)
        consortium.mallory, consortium.ada = (consortium.operate("token", name).stdout.strip()
                                              for name in ("mallory", "ada"))
        for name in "abc":
            wait_until(lambda: consortium.request(name, "/v1/steps/2", token=consortium.ada).status == 200, "step 2")
        yield consortium


@pytest.fixture
def ask_and_never_read(labs):
    """Sends a request with Mallory's token, and returns its connection, which stays open until the test ends."""
    with contextlib.ExitStack() as connections:
        def ask(name, path):
            connection = connections.enter_context(socket.create_connection((labs.host(name), HTTP_PORT), TIMEOUT_S))
            with contextlib.suppress(ConnectionError):
                connection.sendall(f"GET {path} HTTP/1.1\r\nAuthorization: Bearer {labs.mallory}\r\n\r\n".encode())
            return connection
        yield ask


def has_news(connection):
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    return bool(poller.poll(0))


def test_unread_answers_stay_within_the_servers_memory(labs, ask_and_never_read):
    picture = "/v1/steps/2/projection?pixels=2048&format=npy&width={}"  # Each is 32 MiB, and no two are alike.
    statuses = [ask_and_never_read("a", picture.format(10 + number)).recv(12)[-3:] for number in range(40)]
    assert peak_memory_bytes(labs.servers["a"]) < MEMORY_BYTES
    assert set(statuses) == {b"200", b"429"}
    assert labs.request("a", picture.format(5), token=labs.ada).status == 200


def test_long_polls_keep_nobody_out_and_end_with_their_token(labs, ask_and_never_read):
    polls = [ask_and_never_read(name, "/v1/history?from=1000&wait=60") for name in "abc" for _ in range(600)]
    for name in "abc":
        assert labs.request(name, "/v1/status").status == 200
        assert labs.request(name, "/v1/status", token=labs.ada).status == 200
    waiting = [poll for poll in polls if not has_news(poll)]
    assert waiting
    labs.operate("revoke", "token", "mallory")
    for poll in waiting:
        with contextlib.suppress(ConnectionError):
            assert not poll.recv(12).endswith(b"200")


def flood(labs, what, answers):
    """Floods one server with Mallory's token until it has given so many answers, and returns their statuses."""
    with Flooding(what, labs.host("a"), labs.mallory) as flooding:
        wait_until(lambda: flooding.statuses.total() >= answers, f"{answers} answers")
    return flooding.statuses


def test_a_body_of_commas_takes_no_more_memory_than_its_own_length(labs):
    before = peak_memory_bytes(labs.servers["a"])
    assert set(flood(labs, Flood("/v1/steps/2/sums", 6, b"," * 2_400_000), 30)) == {400}
    assert peak_memory_bytes(labs.servers["a"]) - before < MEMORY_BYTES / 16


def test_a_tokens_waiting_requests_do_not_get_its_answers_thrown_away(labs):
    labs.operate("submit", "--name", "large", "--ic", "plummer:n=1e5,seed=3", "--steps", 1)
    wait_until(lambda: labs.request("a", "/v1/runs/large/steps/1").status == 200, "the large run")
    body = ",".join(map(str, range(1, 100_000))).encode()
    cutouts = Flood("/v1/runs/large/steps/1/particles?format=json&sphere=0,0,0,1000.{n}", 8, body)
    assert set(flood(labs, cutouts, 8)) == {200}


def test_large_cutouts_that_begin_together_do_not_all_bring_their_particles_at_once(labs):
    labs.operate("submit", "--name", "large", "--ic", "plummer:n=1.2e6,seed=3", "--steps", 1)
    path = "/v1/runs/large/steps/1/particles?sample=0.4{n}"
    wait_until(lambda: labs.request("a", path.format(n=0)).status == 200, "the large run")
    server = labs.servers["a"]
    Path(f"/proc/{server.pid}/clear_refs").write_text("5")  # Forgets the peak so far.
    before = peak_memory_bytes(server)
    assert set(flood(labs, Flood(path, 16), 16)) <= {200, 429}
    assert peak_memory_bytes(server) - before < MEMORY_BYTES / 8


def test_a_token_may_use_all_the_time_of_a_pool_with_no_advancing_run(labs):
    assert set(flood(labs, Flood("/v1/steps/2/sums", 6, id_list(100_000)), 300)) == {200}


def test_a_token_over_its_share_is_refused_on_every_route_and_others_are_served(labs):
    labs.operate("submit", "--name", "endless", "--ic", "plummer:n=2e5,seed=3")
    wait_until(lambda: labs.request("a", "/v1/runs/endless/steps/1").status == 200, "the endless run")
    routes = [("a", f"/v1/status?current={ZEROS}", 200), ("b", f"/v1/history?from={ZEROS}", 200),
              ("c", f"/metrics?{ZEROS}", 200), ("c", f"/v1/steps/x{ZEROS}", 400)]
    tokens = [labs.operate("token", f"flooder-{number}").stdout.strip() for number in range(len(routes))]
    floods = [Flooding(Flood(path, 250), labs.host(name), token) for (name, path, _), token in zip(routes, tokens)]
    with contextlib.ExitStack() as stack:
        for flooding in floods:
            stack.enter_context(flooding)
        wait_until(lambda: all(each.retry_after for each in floods), "refusals")
        for name in "abc":
            assert labs.request(name, "/v1/status").status == 200
            assert labs.request(name, "/v1/runs/endless/steps/0/sums", token=labs.ada).status == 200
    for flooding, (_, _, usual_status) in zip(floods, routes):
        assert set(flooding.statuses) == {usual_status, 429}
        assert int(flooding.retry_after) >= 1


def test_an_operators_token_is_metered_too_and_the_operator_still_gets_through(labs):
    labs.operate("submit", "--name", "endless", "--ic", "plummer:n=2e5,seed=3")
    wait_until(lambda: labs.request("a", "/v1/runs/endless/steps/1").status == 200, "the endless run")
    with Flooding(Flood(f"/v1/history?from={ZEROS}", 250), labs.host("a"), labs.token) as flooding:
        wait_until(lambda: flooding.retry_after, "a refusal by the meter")
        for path in "/v1/status", "/v1/runs", "/v1/runs/endless/status":
            assert labs.request("a", path).status == 200
        assert labs.signed_request("a", "/v1/runs/endless/steps/0/sums").status == 200


def test_a_token_cannot_write_to_the_log(labs):
    for name in "0" * 50_000, "1%0Aforged%20line" + "0" * 300:
        assert labs.request("a", f"/v1/snapshots/snapshot_{name}.hdf5", token=labs.mallory).status == 404
    assert "forged line" not in labs.log("a").read_text()


def test_downloads_that_nobody_reads_keep_no_other_work_out(labs):
    labs.operate("submit", "--name", "large", "--ic", "plummer:n=4e5,seed=3", "--steps", 1, "--keep-every", 1)
    step = "/v1/runs/large/steps/0/"
    wait_until(lambda: labs.request("a", "/v1/runs/large/steps/1").status == 200, "the large run")
    trudy = labs.operate("token", "trudy").stdout.strip()
    wait_until(lambda: labs.request("a", step + "sums", token=trudy).status == 200, "the new token")
    with contextlib.ExitStack() as connections:
        for token in 3 * [labs.mallory, trudy]:
            connection = connections.enter_context(socket.create_connection((labs.host("a"), HTTP_PORT), TIMEOUT_S))
            connection.sendall(f"GET {step}download HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
            assert connection.recv(12).endswith(b"200")
        for question in "rotation-curve?rmax=1&count=1", "particles?ids=5&fields=potential", "particles?fields=ids":
            assert labs.request("a", step + question, token=labs.ada).status == 200
        assert labs.signed_request("a", step + "download").status == 200


def test_the_cutouts_of_many_tokens_stay_within_the_servers_memory(labs):
    labs.operate("submit", "--name", "large", "--ic", "plummer:n=2e5,seed=3", "--steps", 1)
    path = "/v1/runs/large/steps/1/particles?sphere=0,0,0,1000.{n}&fields=potential"
    tokens = [labs.operate("token", f"flooder-{number}").stdout.strip() for number in range(24)]
    wait_until(lambda: labs.request("a", path.format(n=0), token=tokens[-1]).status == 200, "the large run")
    before = peak_memory_bytes(labs.servers["a"])
    with contextlib.ExitStack() as stack:
        floods = [stack.enter_context(Flooding(Flood(path, 16), labs.host("a"), token)) for token in tokens]
        wait_until(lambda: sum(each.statuses[200] for each in floods) >= 24, "24 answers")
    assert peak_memory_bytes(labs.servers["a"]) - before < MEMORY_BYTES / 8


def test_a_histogram_with_many_moments_stays_within_the_servers_memory(labs):
    labs.operate("submit", "--name", "large", "--ic", "plummer:n=1.2e6,seed=3", "--steps", 1)
    wait_until(lambda: labs.request("a", "/v1/runs/large/steps/1/sums").status == 200, "the large run")
    for server in labs.servers.values():
        Path(f"/proc/{server.pid}/clear_refs").write_text("5")  # Forgets the peak so far.
    before = max(map(peak_memory_bytes, labs.servers.values()))
    path = ("/v1/runs/large/steps/1/histogram?x=vx&xrange=-400,400&xbins=147&y=vy&yrange=-400,400&ybins=147"
            "&mean=vz,vr,vphi,r,z,lz&format=npz")
    assert labs.request("a", path).status == 200
    assert max(map(peak_memory_bytes, labs.servers.values())) - before < 14 * 14e6  # Each of the 24 slices gives 14 MB.


@pytest.mark.parametrize("flood", [Flood("/v1/steps/2/nearest?count=100000&centre=0,0,0.{n}", 16),
                                   Flood("/v1/steps/2/sums?sphere=0,0,0,1000.{n}", 16, id_list(100_000))],
                         ids=["nearest", "ids"])
def test_wide_queries_that_hold_many_particles_stay_within_a_small_servers_memory(tmp_path, flood):
    with pool_of(tmp_path, "abc", "--memory", "300MB") as small:
        small.operate("submit", "--ic", "plummer:n=3e5,seed=3", "--steps", 2)
        wait_for_step(small, 2)
        tokens = [small.operate("token", f"flooder-{number}").stdout.strip() for number in range(3)]
        with contextlib.ExitStack() as stack:
            floods = [stack.enter_context(Flooding(flood, small.host("a"), token)) for token in tokens]
            wait_until(lambda: sum(each.statuses[200] for each in floods) >= 40, "40 answers")
        assert max(map(peak_memory_bytes, small.servers.values())) <= 300e6
