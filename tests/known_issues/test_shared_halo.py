"""After a passage, a catalogue that starts from that step holds what each galaxy still binds."""

import driftwell as client
from support.known_issue import known_issue

MODEL = "encounter:n=4000,2.separation=60,2.mass_factor=1,2.pericentre=20,seed=3"


def test_disturbed_haloes_are_in_groups_in_the_step_since(start_pool):
    pool = start_pool("--ic", MODEL, "--substeps", 60, "--steps", 4, "--servers", 2, "--stay")
    step = client.connect(pool.servers[0].url, pool.token, progress=False).wait(4)
    listed, bound = step.groups(since=4).masses.sum(), step.bound(galaxy=1).mass + step.bound(galaxy=2).mass
    with known_issue("a-shared-halo-comes-and-goes"):
        assert listed > 0.9 * bound
