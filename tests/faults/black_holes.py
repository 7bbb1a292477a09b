"""The drift of a run with hole substeps and the spline kernel, in NumPy and to the bit."""

import numpy as np

from support.direct import SPLINE_WIDTH

BLACK_HOLE = 5


def nearest(values):
    return (values + np.copysign(0.5, values)).astype(np.int64)


def spline_strength(u, inverse):
    rim = 64 / 3 + u * (-48 + u * (38.4 - 32 / 3 * u)) - inverse * inverse * inverse * (1 / 15)
    return np.where(u < 0.5, 32 / 3 + u * u * (32 * u - 38.4), rim)


def small_kicks(particles, holes, recoil, share_of_step, physics):
    unit, softening = physics["PositionUnit"], np.asarray(physics["Softening"])
    lengths = np.maximum(softening, softening[BLACK_HOLE]) / unit
    reach = SPLINE_WIDTH * lengths[:BLACK_HOLE][softening[:BLACK_HOLE] > 0].min() * (physics["HoleSubsteps"] + 1)
    w = 1 / lengths[particles["type"]] * (1 / SPLINE_WIDTH)
    scale = physics["G"] / (unit * unit) * physics["TimeStep"] / physics["VelocityUnit"] * share_of_step
    kicks = np.zeros((len(particles), 3))
    for place, mass in zip(holes["position"], holes["mass"].view(np.float64)):
        d = 2.0 * ((place >> 1) - (particles["position"] >> 1))
        square = d[:, 0] * d[:, 0] + d[:, 1] * d[:, 1] + d[:, 2] * d[:, 2] + 2.0**-60
        inverse = 1 / np.sqrt(square)
        u, v = square * inverse * w, square * inverse * (1 / reach)
        strength = np.where(u < 1, spline_strength(u, 1 / u) * w * w * w, inverse * inverse * inverse)
        near_share = np.where(v < 1, 1 - v * v * v * spline_strength(v, inverse * reach), 0)
        kicks += (scale * mass * strength * np.where(particles["type"] == BLACK_HOLE, 1, near_share))[:, None] * d
    for hole, change in zip(holes["id"], recoil):
        kicks[particles["id"] == hole] += change
    return nearest(kicks)


def drift_past_black_holes(particles, holes, recoils, side, physics):
    """`side` is -1 before the kick, and 1 after it. Times are in half steps from the kick."""
    recoils = iter(recoils.reshape(-1, len(holes), 3))
    substeps = int(physics["HoleSubsteps"])
    scale = 0.5 * physics["TimeStep"] * physics["VelocityUnit"] / physics["PositionUnit"]
    stops = sorted(side * count / substeps for count in range(1 - substeps % 2, substeps, 2))
    for start, end in zip([min(side, 0), *stops], [*stops, max(side, 0)]):
        for rows in particles, holes:
            move = rows["velocity"] * scale
            rows["position"] += nearest(move * end) - nearest(move * start)
        if stops:
            share_of_step = (0.5 if stops.pop(0) == 0 else 1) / substeps
            recoil = next(recoils) if physics.get("HolesRecoilAlways") else []
            for rows in particles, holes:
                rows["velocity"] += small_kicks(rows, holes, recoil, share_of_step, physics)
