"""The external potentials in NumPy and in galpy, in kiloparsecs, 1e10 solar masses and km/s."""

import numpy as np

G = 43007.1

# The flag's value for one potential of each kind.
POTENTIALS = {
    "nfw": "nfw:mass=80,scale=16",
    "hernquist": "hernquist:mass=30,scale=8",
    "plummer": "plummer:mass=20,scale=4",
    "miyamoto-nagai": "miyamoto-nagai:mass=10,a=3,b=0.4",
    "logarithmic": "logarithmic:speed=220,core=1,qy=0.9,qz=0.8",
}


def flags(kinds):
    return [word for kind in kinds for word in ("--external", POTENTIALS[kind])]


def potential(kinds, position):
    x, y, z = position.T
    r = np.sqrt(x * x + y * y + z * z)
    terms = {
        "nfw": -G * 80 * np.log(1 + r / 16) / r,
        "hernquist": -G * 30 / (r + 8),
        "plummer": -G * 20 / np.sqrt(r * r + 4**2),
        "miyamoto-nagai": -G * 10 / np.sqrt(x * x + y * y + (3 + np.sqrt(z * z + 0.4**2))**2),
        "logarithmic": 220**2 / 2 * np.log(1 + x * x + (y / 0.9)**2 + (z / 0.8)**2),
    }
    return sum(terms[kind] for kind in kinds)


def acceleration(kinds, position):
    """Differentiates the potential with a complex step, so it shares no formula for the force with Driftwell."""
    step = 1e-30
    return np.column_stack([-potential(kinds, position + 1j * step * axis).imag / step for axis in np.eye(3)])


def galpy_orbits(kinds, position, velocity, times):
    """Positions indexed [time, particle, axis], from galpy's eighth-order integrator."""
    from galpy import orbit, potential

    terms = {
        "nfw": potential.NFWPotential(amp=G * 80, a=16.0),
        "hernquist": potential.HernquistPotential(amp=2 * G * 30, a=8.0),
        "plummer": potential.PlummerPotential(amp=G * 20, b=4.0),
        "miyamoto-nagai": potential.MiyamotoNagaiPotential(amp=G * 10, a=3.0, b=0.4),
        "logarithmic": potential.LogarithmicHaloPotential(amp=220.0**2, core=1.0, b=0.9, q=0.8),
    }
    paths = []
    for (x, y, z), (vx, vy, vz) in zip(position, velocity):
        radius = np.hypot(x, y)
        path = orbit.Orbit([radius, (x * vx + y * vy) / radius, (x * vy - y * vx) / radius, z, vz, np.arctan2(y, x)])
        path.integrate(times, [terms[kind] for kind in kinds], method="dop853_c")
        paths.append(np.column_stack([path.x(times), path.y(times), path.z(times)]))
    return np.stack(paths, axis=1)
