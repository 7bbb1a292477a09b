// Finds out whether a grid is too coarse for the weakest kicks of an input file, such as those of far outliers.
#pragma once

#include <optional>

#include "formats/snapshot_reader.h"
#include "formats/survey.h"

namespace driftwell {

// The accuracy bounds the 99th and the 99.9th percentile of the force errors as well as their median. If rounding to
// the grid of `physics` would break either bound, this is the kick that a grid must resolve to the accuracy to keep
// both. The file is read again only if a rough estimate leaves a doubt.
std::optional<double> unresolved_weak_kick(const ParticleSource& reader, std::vector<Survey::Specimen> specimens,
                                           const InputExtent& extent, const Physics& physics);

// The estimates above go by the sizes of the pulls, so they cannot see pulls that cancel. This computes the forces. If
// so many kicks are too weak for the grid that a step would warn, it gives the kick that a grid must resolve to end
// that.
std::optional<double> unresolved_cancelled_kick(const Particles& particles, const Physics& physics);
// The same for a file that is too large to load, from direct sums for some specimens. It is read again only if the
// pulls of the specimens on each other seem to cancel.
std::optional<double> unresolved_cancelled_kick(const ParticleSource& reader, std::vector<Survey::Specimen> specimens,
                                                const Physics& physics);

}  // namespace driftwell
