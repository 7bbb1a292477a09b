"""Shares the machine's cores among the tests that run side by side.

A small pool steps as fast as it can, and would take the cores of other tests' servers, which then suspect each other.
So each worker keeps to a few cores, which still allows races. The tests that are marked `roomy` run on cores that the
others keep off, with fewer workers to a core (tools/test.sh). Mark a test so if it watches the clock."""

import os

import pytest

CORES_EACH = 4
ROOMY_FILES = {"test_faults.py", "test_floods_from_many_addresses.py", "test_floods_of_connections.py",
               "test_guests.py", "test_hang_at_a_change_of_run.py", "test_owed_step_past_a_spoiled_one.py",
               "test_saturated_uplinks.py", "test_slow_disks.py", "test_slow_links.py", "test_token_limits.py",
               "test_working_day.py"}
# These compute for minutes, and would come near the limit that ends a hanging test.
ROOMY_TESTS = {"test_every_simd_target", "test_pulls_that_cancel", "test_the_guide_on_a_moving_run",
               "test_replays_and_a_run_all_advance_while_servers_fail"}
# These start ten servers or more, which would starve each other and their neighbours on a few cores.
WIDE_TESTS = {"test_digests_are_those_of_evolve", "test_a_leader_that_turns_very_slow_lets_another_lead",
              "test_with_many_kept_steps_the_status_reports_no_shortage_only_once_all_are_repaired"}


def needs_room(item):
    return item.path.name in ROOMY_FILES or item.originalname in ROOMY_TESTS


class ConfinedWorker:
    """A plugin for the xdist worker of this number, which shares these cores with the other workers."""

    def __init__(self, number, cores):
        groups = max(1, len(cores) // CORES_EACH)
        self.all, self.own = cores, cores[number % groups::groups]
        os.sched_setaffinity(0, self.own)
        # Linux shares a core evenly among sessions, and each server has one. In a common session, all the workers and
        # their commands together would get the share of one server.
        os.setsid()

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self, item):
        os.sched_setaffinity(0, self.all if item.originalname in WIDE_TESTS else self.own)
