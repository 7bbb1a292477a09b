"""Shares the machine's cores among the tests that run side by side.

A small pool steps as fast as it can, and would take the cores of other tests' servers, which then suspect each other.
So each worker keeps to a few cores, which still allows races. The tests that are marked `roomy` run on cores that the
others keep off, with fewer workers to a core (tools/test.sh). Mark a test so if it watches the clock."""

import os

CORES_EACH = 4
ROOMY_FILES = {"test_faults.py", "test_floods_from_many_addresses.py", "test_floods_of_connections.py",
               "test_guests.py", "test_hang_at_a_change_of_run.py", "test_owed_step_past_a_spoiled_one.py",
               "test_saturated_uplinks.py", "test_slow_disks.py", "test_slow_links.py", "test_working_day.py"}
# These compute for minutes, and would come near the limit that ends a hanging test.
ROOMY_TESTS = {"test_every_simd_target", "test_pulls_that_cancel", "test_the_guide_on_a_moving_run",
               "test_replays_and_a_run_all_advance_while_servers_fail"}


def needs_room(item):
    return item.path.name in ROOMY_FILES or item.originalname in ROOMY_TESTS


def confine_worker(number, cores):
    groups = max(1, len(cores) // CORES_EACH)
    os.sched_setaffinity(0, cores[number % groups::groups])
    # Linux shares a core evenly among sessions, and each server has one. In a common session, all the workers and
    # their commands together would get the share of one server.
    os.setsid()
