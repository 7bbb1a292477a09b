"""A server is removed only once all that it stores has been copied, so its disk can be given up at once."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from support.program import wait_until
from support.stored_steps import (exported_digest, pool_of, return_on_empty_disks, scheduled_steps, status_of,
                                  survives_loss_of_any, wait_for_step)

IC = "merger:n=4000,seed=21"


def test_two_of_six_servers_are_removed_and_then_three_disks_are_wiped_in_turn(tmp_path, reference):
    kept, pinned, last = list(range(0, 101, 10)), 37, 103
    owed = {step: reference(IC, last)[step] for step in [*kept, pinned, last]}
    with pool_of(tmp_path, "abcdef") as labs:
        labs.operate("submit", "--ic", IC, "--steps", pinned, "--keep-every", 10, "--balance", "scrambled")
        wait_for_step(labs, pinned)
        assert labs.request("a", f"/v1/steps/{pinned}/pin?seconds=3600", b"").status == 200
        labs.operate("resume", "--steps", last)
        wait_for_step(labs, last)

        def remove(name):
            labs.operate("remove", name)
            labs.servers[name].kill()
            shutil.rmtree(labs.servers[name].dir)

        with ThreadPoolExecutor() as threads:
            list(threads.map(remove, "ef"))
        staying = [labs.servers[name] for name in "abcd"]
        assert survives_loss_of_any(1, staying, owed), "the removals were confirmed before the copies were made"

        for server in staying[:3]:
            return_on_empty_disks([server])
            wait_until(lambda: survives_loss_of_any(1, staying, owed), f"the copies that {server} lost")
            labs.wait_for_members(*"abcd")
        assert scheduled_steps(labs) == kept
        assert {step: exported_digest(labs.pool, step) for step in owed} == owed
        wait_until(lambda: not any(status_of(labs)["short_of_copies"].values()), "the status to report no shortage")
        assert status_of(labs)["alerts"] == []
