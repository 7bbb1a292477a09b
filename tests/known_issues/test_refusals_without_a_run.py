"""Every refusal must name its run."""

from support.program import wait_until


def test_a_server_that_is_out_of_touch_names_the_run(start_pool):
    pool = start_pool("--ic", "plummer:n=300", "--steps", 5, "--stay", "--servers", 3, "--name", "a")
    pool.wait_for_step(5)
    for server in pool.servers[1:]:
        server.kill()
    ask = lambda: pool.request("/v1/runs/a/steps/newest", pool.servers[0])
    refusal = wait_until(lambda: (answer := ask()).status == 503 and answer, "a refusal", 60)
    assert refusal.headers.get("Driftwell-Run") == "a"
