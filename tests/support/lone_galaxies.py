"""Seeded smooth disc galaxies of many kinds, which rest at the origin."""

import numpy as np

RIGID_HALO = "nfw:mass=55,scale=16"
SOFTENING = 0.2


def lone_galaxy(seed: int, stars: int) -> list[str]:
    """The flags of a run. The disc may be too light to bind itself, its halo live or rigid, and its bulge missing."""
    rng = np.random.default_rng(seed)
    is_live, has_bulge = seed % 2 == 0, seed % 4 >= 2
    keys = dict(seed=seed, n=2 * stars if is_live else stars, softening=SOFTENING, disc_mass=rng.uniform(1, 7),
                disc_scale=rng.uniform(2, 4), toomre_q=rng.uniform(1.2, 1.8), inclination=rng.uniform(0, 180),
                node=rng.uniform(0, 360), bulge_mass=has_bulge * rng.uniform(0.1, 1.5))
    keys |= dict(star_fraction=0.5) if is_live else dict(halo_mass=0)
    model = "galaxy:" + ",".join(f"{key}={value:.6g}" for key, value in keys.items())
    return ["--ic", model, *([] if is_live else ["--external", RIGID_HALO])]
