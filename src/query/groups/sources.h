// Divides the particles of a selection among the sources of systems. A source is a fixed set of particles: a clump that
// one step shows within a label (labels.h), or all the rest of that label. A named range of IDs is never divided.
//
// A clump is not listed. It is what a few wells give it in that step, so a source of any size takes a few kilobytes.
#pragma once

#include "dynamics/systems/clumps.h"
#include "query/groups/sampler.h"

namespace driftwell {

// The survey for clumps is planned in a sample of this size, which sets how small a clump it is sure to find.
constexpr uint64_t kSampleForClumps = 131'072;

struct Source {
  size_t label = 0;
  std::optional<Clump> clump;
  Hint hint;  // Where its system is in that step, as far as that is known.
};

struct SourceList {
  Labels labels;
  std::vector<Source> all;
  // For each label, the indices of its sources, in the order in which they take particles. The rest comes last.
  std::vector<std::vector<size_t>> of_label;

  bool is_divided(size_t label) const { return of_label[label].size() > 1; }
  // `then` is the particle in the step in which the sources were found.
  size_t source_of(uint64_t id, const Phase& then) const;
  // Leaves a clump's particles to the other sources of its label.
  void drop(size_t clump) { std::erase(of_label[all[clump].label], clump); }
};

// Of all particles of the sampler's step, however few a galaxy has.
std::vector<uint64_t> list_galaxies(Sampler& sampler);

// With `most_peaks`, only the heaviest are tried. Blocks, and throws as the reader does, or a 413 for too many peaks.
SourceList find_sources(Sampler& sampler, Labels labels, std::optional<size_t> most_peaks = std::nullopt);

}  // namespace driftwell
