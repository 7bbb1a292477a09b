"""The lists of IDs in a token's series have a limit of their own."""

from support.known_issue import known_issue
from support.program import wait_until


def test_a_token_can_have_ten_series_of_the_longest_list(start_pool):
    pool = start_pool("--ic", "plummer:n=100", "--steps", 0, "--stay")
    pool.wait_for_step(0)
    ids = " ".join(str(2**40 + number) for number in range(100_000)).encode()

    def status_of_order(step):
        path = f"/v1/series?query=sums&from={step}&to={step}"
        return wait_until(lambda: (got := pool.request(path, method="POST", body=ids).status) not in (429, 503)
                          and got, path)

    statuses = {status_of_order(step) for step in range(1, 11)}
    assert 202 in statuses and statuses <= {202, 413}
    with known_issue("series-with-long-lists"):
        assert statuses == {202}
