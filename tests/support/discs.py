"""Measurements of a disc galaxy that lies in the x-y plane, from a snapshot."""

import numpy as np

G = 43007.1
DISC = 2


class Disc:
    """The disc's particles in cylindrical coordinates, about their own centre and mean velocity."""

    def __init__(self, snapshot):
        stars = snapshot[snapshot.type == DISC]
        x, y, self.z = (stars.position - stars.position.mean(axis=0)).T
        vx, vy, self.v_z = (stars.velocity - stars.velocity.mean(axis=0)).T
        self.mass, self.R, self.phi = stars.mass, np.hypot(x, y), np.arctan2(y, x)
        self.v_R, self.v_phi = (x * vx + y * vy) / self.R, (x * vy - y * vx) / self.R
        if stars.acceleration is not None:
            self.inward_pull = -(x * stars.acceleration[:, 0] + y * stars.acceleration[:, 1]) / self.R

    def equal_mass_edges(self, rings=12):
        return np.array([0, *np.quantile(self.R, np.arange(1, rings) / rings), np.inf])

    def ring_masses(self, edges):
        return np.histogram(self.R, edges, weights=self.mass)[0]

    def ring_means(self, values, edges):
        return np.histogram(self.R, edges, weights=self.mass * values)[0] / self.ring_masses(edges)

    def surface_density(self, edges):
        return self.ring_masses(edges) / (np.pi * np.diff(np.square(edges)))

    def circular_speed(self, radius, height):
        """Returns the speed and its logarithmic slope, from the forces on the stars near the plane."""
        near = (np.abs(np.log(self.R / radius)) < 0.25) & (np.abs(self.z) < height / 3)
        slope, squared = np.polyfit(np.log(self.R[near] / radius), (self.inward_pull * self.R)[near], 1)
        return np.sqrt(squared), slope / squared / 2

    def toomre_q(self, radius, height):
        edges = radius * np.array([0.95, 1.05])
        speed, slope = self.circular_speed(radius, height)
        kappa = speed / radius * np.sqrt(2 * (1 + slope))
        return (np.sqrt(self.ring_means(self.v_R**2, edges)) * kappa / (3.36 * G * self.surface_density(edges)))[0]
