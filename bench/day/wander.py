"""The wandering speed of a virtual machine on a shared host. journal/trials/parts-of-the-day.md has the fit."""

import math
import random

# The speed changes this often, which was once a step on the recorded machines.
PERIOD_S = 1.5
# The spreads of three parts of the logarithm of a machine's slowness: one that is new in each period, one that lingers
# for about two, and one that lasts for about 25 and changes in jumps.
FRESH, LINGERING, LASTING = 0.072, 0.095, 0.162
LINGERING_KEPT = 0.5
JUMP_CHANCE, JUMP_KEPT, JUMP_SKEW = 0.16, 0.75, 0.35
# A throttle can only slow a machine, so the median speed leaves room for the fast periods.
MEDIAN_SPEED = 0.72


def _renew(value: float, kept: float, news: float) -> float:
    """Keeps the variance at 1."""
    return kept * value + math.sqrt(1 - kept**2) * news


def draw_wander(seconds: float, chance: random.Random) -> list[float]:
    """The share of its speed that a machine has in each period."""
    def skewed() -> float:
        normal = chance.gauss(0, 1)
        return (normal + JUMP_SKEW * (normal**2 - 1)) / math.sqrt(1 + 2 * JUMP_SKEW**2)

    lingering, lasting = chance.gauss(0, 1), skewed()
    shares = []
    for _ in range(int(seconds / PERIOD_S) + 1):
        lingering = _renew(lingering, LINGERING_KEPT, chance.gauss(0, 1))
        if chance.random() < JUMP_CHANCE:
            lasting = _renew(lasting, JUMP_KEPT, skewed())
        slowness = math.exp(FRESH * chance.gauss(0, 1) + LINGERING * lingering + LASTING * lasting)
        shares.append(round(min(1, MEDIAN_SPEED / slowness), 3))
    return shares


def share_at(shares: list[float], now_s: float) -> float:
    """The first share also holds before the day, and the last one after it."""
    return shares[min(max(int(now_s / PERIOD_S), 0), len(shares) - 1)] if shares else 1
