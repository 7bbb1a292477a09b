// Finds the peaks of a density field, and says how far each stands above its surroundings. A peak is judged by its
// contrast alone, so a small satellite counts as much as its host. See journal/decisions/finding-satellites.md.
//
// These are pure functions. They give the same bits on every machine, if their input comes in the same order.
#pragma once

#include <span>
#include <vector>

#include "dynamics/neighbours.h"

namespace driftwell {

// Heavy particles that are fewer than this are taken for bodies, such as black holes, each of which may be a peak.
constexpr double kFewestInAPopulation = 100;

// One particle, or several that lie together.
struct Parcel {
  Vector centre{};      // Of mass.
  double variance = 0;  // The mean square distance of the mass from that centre.
  double mass = 0;
  double squared_masses = 0;
  double count = 0;
};

struct DensityPeak {
  Vector centre{};
  double radius = 0;  // The root mean square radius of the particles that give its density.
  double density = 0;
  // The saddle is the lowest point on the best path to a denser peak. Prominence is the logarithm of the contrast with
  // the saddle, over the most that noise is expected to give.
  double prominence = 0;
  double saddle_distance = 0;  // Both are infinite if no path leads to a denser peak.
  double mass = 0;             // Of all that lies on its slopes. It is 0 unless the peak is significant.

  bool is_significant() const { return prominence >= 1; }
};

// All local maxima, densest first. The softening must be positive.
std::vector<DensityPeak> find_density_peaks(std::vector<Parcel> parcels, double softening);

}  // namespace driftwell
