"""A server that answers heartbeats while one of its threads or its disk hangs is named and left out."""

import os
import subprocess
import time

from support.hangs import status_from, stopped_thread
from support.program import wait_until
from support.stored_steps import pool_of, status_of

IC = "merger:n=20000,seed=1"
TIMED_STEPS = 20

# While the file $HANG_FLAG exists, no read of a file of the store returns.
HANGING_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static ssize_t hanging_read(int fd, void* data, size_t size, off_t at) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store/"))
    while (access(getenv("HANG_FLAG"), F_OK) == 0) usleep(20000);
  return ((ssize_t (*)(int, void*, size_t, off_t))dlsym(RTLD_NEXT, "pread64"))(fd, data, size, at);
}
ssize_t pread(int fd, void* data, size_t size, off_t at) { return hanging_read(fd, data, size, at); }
ssize_t pread64(int fd, void* data, size_t size, off_t at) { return hanging_read(fd, data, size, at); }
"""


def require_progress_and_a_reason(labs, name, words):
    def is_named():
        statuses = [status_from(labs, other) for other in labs.servers if other != name]
        return any(server["name"] == name and words in server["why"] for status in statuses for server in status.get("servers", []))

    wait_until(is_named, f"the status to name {name}")
    other = min(set(labs.servers) - {name})
    goal = wait_until(lambda: status_from(labs, other), "a status")["step"] + 10
    wait_until(lambda: status_from(labs, other).get("step", 0) >= goal, f"the run to go on without {name}")


def test_a_server_with_a_hung_thread_is_left_out_until_the_thread_wakes(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", IC)
        labs.advance()
        leader = status_of(labs)["leader"]
        for name, thread in (max(set(labs.servers) - {leader}), "compute"), (leader, "plan"):
            with stopped_thread(labs.servers[name], thread):
                require_progress_and_a_reason(labs, name, "thread has been blocked")
            wait_until(lambda name=name: labs.states().get(name) == "working", f"{name} to work again")


def test_a_workers_hung_thread_costs_at_most_two_steps_and_two_seconds(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", "--ic", IC)
        labs.advance()
        began = time.monotonic()
        labs.advance(TIMED_STEPS)
        step_s = (time.monotonic() - began) / TIMED_STEPS
        status = status_of(labs)
        worker = next(server["name"] for server in status["servers"] if not server["voter"])
        first_seen = {}

        def has_advanced():
            first_seen.setdefault(status_from(labs, status["leader"]).get("step", 0), time.monotonic())
            return len(first_seen) > TIMED_STEPS

        with stopped_thread(labs.servers[worker], "compute"):
            wait_until(has_advanced, "the run to go on", 45)
        times = sorted(first_seen.values())
        assert max(later - earlier for earlier, later in zip(times, times[1:])) <= 2 * step_s + 2


def test_a_server_whose_reads_hang_is_left_out_until_they_return(tmp_path):
    library, flag = tmp_path / "hang.so", tmp_path / "reads-hang"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library, "-ldl"], input=HANGING_READS, text=True, check=True)
    with pool_of(tmp_path, "abcde") as labs:
        labs.servers["e"].kill()
        labs.servers["e"].start(env={**os.environ, "LD_PRELOAD": str(library), "HANG_FLAG": str(flag),
                                     "ASAN_OPTIONS": "verify_asan_link_order=0"})
        labs.wait_for_members(*"abcde")
        labs.operate("submit", "--ic", IC)
        labs.advance()
        flag.touch()
        require_progress_and_a_reason(labs, "e", "its disk fails")
        flag.unlink()
        wait_until(lambda: labs.states().get("e") == "working", "e to work again")
