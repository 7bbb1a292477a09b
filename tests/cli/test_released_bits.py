"""Large runs of each released physics version have the bits that the released programs gave them."""

import pytest

from support import released_runs
from support.program import driftwell


@pytest.mark.parametrize("case", released_runs.CASES)
def test_evolve_gives_the_released_digests(case, tmp_path):
    expected = {version: digests[case] for version, digests in released_runs.recorded().items() if case in digests}
    assert 12 in expected
    assert {version: released_runs.digest_of(case, version, tmp_path) for version in expected} == expected


def test_only_the_newest_version_may_lack_digests():
    newest = int(driftwell("--version").stdout.split("(physics ")[1].split(",")[0])
    assert set(released_runs.recorded()) >= set(range(4, newest))
