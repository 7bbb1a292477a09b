// Finds the models of one step's self-bound groups, without any label of its particles.
//
// It searches all particles for seeds (dynamics/groups/seeds.h), then an eighth of them, and so on. Beginning with the
// seeds of the thinnest sample, which are the largest systems, it lets the models grow side by side until they have
// settled. The result does not depend on the servers or the slices.
#pragma once

#include <optional>

#include "query/groups/errands.h"

namespace driftwell {

struct FoundModel {
  GroupModel model;
  std::vector<uint64_t> tracers;       // The IDs of a few of its particles, drawn by mass. They may repeat.
  std::vector<uint64_t> core_tracers;  // Likewise, of its most tightly bound ones.
};

struct Search {
  std::vector<FoundModel> models;  // The heaviest comes first.
  std::vector<GroupModel> seeds;   // Those of the thinnest samples.
};

// Blocks, and throws as the reader does, or a 413 if there are too many particles or groups.
Search find_models(StepReader& reader);

// A model's centre moves to its densest place, so that of a cored host can end on a dense satellite. This fits such a
// satellite first, and then the host with that rival. Returns nothing unless some model has become two in this way.
std::optional<std::vector<FoundModel>> split_models(StepReader& reader, const Search& search);

// `nuclei` has the centre and velocity of each model's group, or nothing if it proved to be none. Such a model is
// dropped. Those from which it took much, or whose core misses their nucleus, grow again. Returns nothing if none does.
std::optional<std::vector<FoundModel>> correct_models(StepReader& reader, std::span<const FoundModel> models,
                                                      std::span<const std::optional<Body>> nuclei);

}  // namespace driftwell
