"""Shares the machine's cores among the tests that run side by side.

A small pool steps as fast as it can, and would take the cores of other tests' servers, which then suspect each other.
So each worker keeps to a few cores, which still allows races. Two kinds of test run on cores that the others keep off
(tools/test.sh). The `roomy` ones watch the clock, and have fewer workers to a core. The `heavy` ones follow them, and
are not confined, since they start ten servers or more, take thousands of steps, or compute for a minute."""

import os

CORES_EACH = 4
MARKS = {  # Each names files or test functions. A test may also carry the mark itself.
    "heavy": {"test_a_deletion_notices_a_skipped_snapshot_after_a_thousand_others",
              "test_a_leader_that_turns_very_slow_lets_another_lead",
              "test_a_series_stays_deleted_after_thousands_of_later_deletions",
              "test_a_submitter_brings_back_its_replaced_run_without_an_alert",
              "test_digests_are_those_of_evolve",
              "test_every_digest_outlasts_the_history_and_the_disks",
              "test_every_simd_target",
              "test_pulls_that_cancel",
              "test_replays_and_a_run_all_advance_while_servers_fail",
              "test_the_guide_on_a_moving_run",
              "test_the_steps_just_before_a_replacing_branch_can_be_replayed_from_the_branch",
              "test_with_many_kept_steps_the_status_reports_no_shortage_only_once_all_are_repaired"},
    "roomy": {"test_faults.py", "test_floods_from_many_addresses.py", "test_floods_of_connections.py", "test_guests.py",
              "test_hang_at_a_change_of_run.py", "test_owed_step_past_a_spoiled_one.py", "test_saturated_uplinks.py",
              "test_slow_disks.py", "test_slow_links.py", "test_token_limits.py", "test_working_day.py"},
}


def add_marks(item):
    for mark, names in MARKS.items():
        if names & {item.path.name, item.originalname}:
            item.add_marker(mark)


def confine_worker(number, cores, share_all):
    groups = 1 if share_all else max(1, len(cores) // CORES_EACH)
    os.sched_setaffinity(0, cores[number % groups::groups])
    # Linux shares a core evenly among sessions, and each server has one. In a common session, all the workers and
    # their commands together would get the share of one server.
    os.setsid()
