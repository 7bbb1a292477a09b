"""A removal waits for recent steps, and the copies that it made of snapshots can be lost meanwhile."""

import shutil
import subprocess
import time

from support.program import BINARY, wait_until
from support.snapshot_copies import holders, write_snapshot
from support.stored_steps import pool_of, status_of, wait_for_step


def test_a_removal_makes_the_copies_again_that_a_new_disk_has_lost(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        write_snapshot(labs, 15000)
        labs.operate("delete", "a")
        labs.operate("submit", "--ic", "plummer:n=15000", "--name", "c", "--steps", 15)
        wait_for_step(labs, 15, "c")
        leader = status_of(labs)["leader"]
        file, leaver = next((file, name) for file, copies in holders(labs).items() for name in copies if name != leader)

        def stayers():
            return set(holders(labs)[file]) - {leaver}

        with subprocess.Popen([BINARY, "remove", "--pool", labs.pool, leaver]) as removal:
            try:
                wait_until(lambda: len(stayers()) > 1, "the handover")
                time.sleep(5)  # For the leader to check the copies. No answer shows when it has.
                heir = labs.servers[min(stayers() - {leader})]
                heir.kill()
                shutil.rmtree(heir.dir)
                heir.start()
                was_waiting = removal.poll() is None
                wait_until(lambda: len(stayers()) > 1 or (was_waiting and removal.poll() is not None), "a verdict", 120)
                assert len(stayers()) > 1, "the removal has ended, and the servers that stay have one copy"
            finally:
                removal.kill()
