"""A day's time is divided into the parts that constructed records were given."""

import pytest

from day import parts


def record(changes):
    """41 commits, from the time 0. A calm step takes 2 s. `outside_s` comes before a step's interval."""
    commits = [dict(step=0, n=1000, epoch=1, at=0)]
    for step in range(1, 41):
        given = dict(interval_s=2, outside_s=0, epochs=0, migrants=30, written=6000, wait_s=0.3) | changes.get(step, {})
        costs = dict(mean_busy_s=1.25, slowest_busy_s=1.875, migrants=given["migrants"],
                     bytes=dict(written=given["written"]), seconds=dict(wait_migrants=given["wait_s"], wait_top=0.3))
        commits.append(dict(step=step, n=1000, epoch=commits[-1]["epoch"] + given["epochs"], costs=costs,
                            interval_s=given["interval_s"],
                            at=commits[-1]["at"] + given["interval_s"] + given["outside_s"]))
    return commits


def expect(division, seconds, steps, **others):
    calm = dict(ideal=steps, mean_server=0.25 * steps, slowest_server=0.625 * steps, hops=0.125 * steps)
    assert division.seconds == pytest.approx(dict.fromkeys(division.seconds, 0) | calm | others)
    assert sum(division.seconds.values()) == pytest.approx(seconds)


def test_each_cause_is_charged_its_own_time():
    commits = record({3: dict(interval_s=5, migrants=200, written=50000), 6: dict(interval_s=2.5, wait_s=0.001),
                      9: dict(interval_s=3, written=40000), 12: dict(epochs=2, outside_s=7, interval_s=6, wait_s=0),
                      14: dict(interval_s=3), 15: dict(outside_s=0.25), 20: dict(interval_s=3), 21: dict(interval_s=1)})
    division = parts.divide(commits, 0, 98, 1, openings=[-5, 28, 30.5])
    expect(division, 98, 40, large_moves=3, no_forecast=0.5, indexing=1, first_steps=5, between_epochs=4.5,
           epochs_without_a_step=2.5, commit_delay=0.25, edges=1.25)
    assert division.steps == dict(calm=34, large_moves=1, first_steps=3, no_forecast=1, indexing=1)
    assert "ideal 1.00, mean_server 0.25" in parts.describe(division, 40, 1)
    assert parts.account(division, 40).endswith(
        "computing 1.25, wait_migrants 0.30, wait_top 0.30, wait_remote_mass 0.00, wait_plan 0.00, large_moves 0.07, "
        "faults 0.31, the rest 0.21")


def test_only_time_within_the_day_counts():
    commits = record({2: dict(interval_s=4, migrants=500), 30: dict(epochs=1, outside_s=100)})
    expect(parts.divide(commits, 11, 60, 1), 60, 25, edges=10)


def test_adopted_steps_shorten_the_time_between_epochs():
    commits = record({10: dict(epochs=1, outside_s=8), 11: dict(outside_s=-2)})
    del commits[10]["costs"]
    expect(parts.divide(commits, 0, 86, 1), 86, 40, between_epochs=6)


def test_days_without_calm_steps_or_without_any_add_up():
    commits = record({step: dict(epochs=1, outside_s=1) for step in range(41)})
    expect(parts.divide(commits, 0, 120, 1), 120, 40, between_epochs=40)
    expect(parts.divide(commits, 0, 2, 1), 2, 0, edges=2)
