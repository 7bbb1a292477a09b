"""A pool gives large runs of each released physics version the bits that the released programs gave them."""

import pytest

from support import released_runs
from support.runs import Runs

# Each version gets one case, and the last released one those that use most of the exchange between servers.
RUNS = {"older versions": [(4, "merger"), (5, "plummer kernel"), (6, "encounter"), (7, "outliers"), (8, "satellites"),
                           (9, "mixed softenings"), (10, "hole substeps"), (11, "shell")],
        "version 12": [(12, case) for case in ("merger", "satellites", "mixed plummer", "shell", "hole substeps")]}


@pytest.mark.parametrize("group", RUNS)
def test_three_servers_give_the_released_digests(group, start_pool, tmp_path):
    pool = start_pool("--ic", "plummer:n=100", "--steps", 0, "--stay", "--servers", 3)
    pool.wait_for_step(0)
    runs, expected = Runs(pool), released_runs.recorded()
    for number, (version, case) in enumerate(RUNS[group]):
        ic, flags = released_runs.input_of(case, version, tmp_path)
        runs.operate("submit", "--ic", ic, *flags, "--name", f"run{number}", "--steps", released_runs.STEPS)
        assert runs.wait_for(f"run{number}")["digest"] == expected[version][case], (version, case)
