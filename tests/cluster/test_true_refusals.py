"""A refusal names its run and its true cause."""

from concurrent.futures import ThreadPoolExecutor

from support.program import driftwell, wait_until


def run_named_by(answer):
    return answer.headers.get("Driftwell-Run"), answer.headers.get("Driftwell-Run-Id")


def test_a_server_that_is_out_of_touch_names_the_run_but_guesses_no_id(start_pool):
    pool = start_pool("--ic", "plummer:n=300", "--steps", 5, "--stay", "--servers", 3, "--name", "a")
    pool.wait_for_step(5)
    _, run_id = run_named_by(pool.request("/v1/steps/newest", pool.servers[0]))
    for server in pool.servers[1:]:
        server.kill()
    for route in "steps/newest", "status":  # The second is refused only once the server trusts no token.
        wait_until(lambda: pool.request(f"/v1/{route}", pool.servers[0]).status == 503, "a refusal", 60)
        for prefix, named_id in ("", None), ("/runs/a", None), (f"/runs/{run_id}", run_id):
            refusal = pool.request(f"/v1{prefix}/{route}", pool.servers[0])
            assert (refusal.status, run_named_by(refusal)) == (503, ("a", named_id))


def test_a_refusal_of_a_token_or_of_its_rate_names_the_run_and_tells_a_stranger_nothing(start_pool):
    pool = start_pool("--ic", "plummer:n=300", "--steps", 5, "--stay", "--name", "a")
    pool.wait_for_step(5)
    server = pool.servers[0]
    _, run_id = run_named_by(pool.request("/v1/steps/newest", server))
    for prefix, named in [("", (None, None)), ("/runs/a", ("a", None)), ("/runs/b", ("b", None)),
                          (f"/runs/{run_id}", (None, run_id)), ("/runs/two%0D%0Alines", (None, None))]:
        refusal = pool.request(f"/v1{prefix}/status", server, token="wrong")
        assert refusal.status in (401, 503) and run_named_by(refusal) == named

    with ThreadPoolExecutor(300) as clients:
        answers = list(clients.map(lambda _: pool.request("/v1/history?from=9&wait=10", server), range(300)))
    refusals = [answer for answer in answers if answer.status == 429]
    assert refusals and all(run_named_by(refusal)[0] == "a" for refusal in refusals)


def test_a_lasting_refusal_through_a_runs_folder_is_not_called_silence(start_pool):
    pool = start_pool("--ic", "plummer:n=50", "--steps", 33, "--keep-every", 1, "--stay", "--servers", 2)
    pool.wait_for_step(33)

    def pin(step):
        wait_until(lambda: driftwell("query", "pin", "--step", step, "--from", pool.dir, check=False).returncode == 0,
                   "a pin")

    with ThreadPoolExecutor(8) as clients:
        list(clients.map(pin, range(32)))
    done = driftwell("query", "pin", "--step", 32, "--from", pool.dir, check=False, timeout_s=200)
    assert done.returncode == 1 and "has pinned 32 steps" in done.stderr.splitlines()[-1], done.stderr


def test_a_wrong_method_and_a_long_header_name_the_run(start_pool):
    pool = start_pool("--ic", "plummer:n=50", "--steps", 2, "--stay", "--name", "a")
    pool.wait_for_step(2)
    for prefix in "", "/runs/a":
        refusal = pool.request(f"/v1{prefix}/steps/2/pin")
        assert (refusal.status, run_named_by(refusal)[0]) == (405, "a")
    for query, token in ("", 70_000 * "x"), ("?ids=" + 35_000 * "1,", None):
        refusal = pool.request(f"/v1/runs/a/steps/2/sums{query}", token=token)
        assert (refusal.status, run_named_by(refusal)) == (431, ("a", None))


def test_a_pin_of_over_an_hour_gets_a_429_that_asks_for_no_second_try(start_pool):
    pool = start_pool("--ic", "plummer:n=50", "--steps", 2, "--stay", "--name", "a")
    pool.wait_for_step(2)
    for route in "pin", "replay":
        path = f"/v1/steps/2/{route}?seconds=3601"
        refusal = wait_until(lambda: (answer := pool.request(path, method="POST")).status != 503 and answer, path)
        assert (refusal.status, run_named_by(refusal)[0]) == (429, "a") and "Retry-After" not in refusal.headers
