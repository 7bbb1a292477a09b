// Direct summation in double precision: the truth against which the multipole method is measured.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "world/physics.h"

namespace driftwell {

// A place at which to measure the field.
struct Probe {
  GridVector position{};
  double softening = 0;        // Plummer-equivalent, in the user's units. A pair uses the larger of its two.
  std::optional<uint64_t> id;  // The particle with this ID is left out of the sum.
};

// In the user's units, G included. The fields of separate sets of sources add up.
struct Field {
  std::array<double, 3> acceleration{};
  double potential = 0;
};

// The probe that feels what this particle feels.
Probe probe_of(const Physics& physics, const Particle& particle);

// Sums in the order of `sources`, with the same bits on every CPU.
std::vector<Field> direct_field(const Physics& physics, const Particles& sources, std::span<const Probe> probes);

// Takes the accelerations of one probe along one axis, each due to one source. Axis 3 stands for the potential. It is
// called from several threads, but never from two at once for the same probe.
using PullSink = std::function<void(size_t probe, int axis, std::span<const double> pulls)>;

// Gives every term of those fields, a few hundred at a time, for callers that sum them in their own way.
void direct_pulls(const Physics& physics, const Particles& sources, std::span<const Probe> probes,
                  const PullSink& sink);

}  // namespace driftwell
