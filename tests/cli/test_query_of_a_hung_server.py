"""`driftwell query` waits for a slow answer, but not for a server that hangs."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.program import driftwell
from support.stand_in import json_answer, stand_in

SIGN_OF_LIFE_S = 12
HTTP_PORT_OFFSET = 3


def test_a_hung_server_is_left_and_a_slow_one_is_not(tmp_path):
    has_hung, released = threading.Event(), threading.Event()

    def hangs_at_the_query(target):
        if "sums" in target or has_hung.is_set():
            has_hung.set()
            released.wait()
        return json_answer({})

    def is_slow(target):
        time.sleep(2 * SIGN_OF_LIFE_S + 3 if "sums" in target else 0)
        return json_answer({"from": "slow"})

    def query(name, *urls):
        seeds = [f"--seed=seed-{index}=127.0.0.1:{int(url.rpartition(':')[2]) - HTTP_PORT_OFFSET}"
                 for index, url in enumerate(urls)]
        driftwell("found", "--pool", tmp_path / name, *seeds)
        return json.loads(driftwell("query", "--from", tmp_path / name, "sums", timeout_s=90).stdout)["from"]

    with (stand_in(hangs_at_the_query) as hung, stand_in(lambda _: json_answer({"from": "well"})) as well,
          stand_in(is_slow) as slow, ThreadPoolExecutor() as both):
        try:
            assert list(both.map(query, "ab", [hung, slow], [well, well])) == ["well", "slow"]
        finally:
            released.set()
