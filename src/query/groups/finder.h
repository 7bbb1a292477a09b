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

// The heaviest comes first. Blocks, and throws as the reader does, or a 413 if there are too many particles or groups.
std::vector<FoundModel> find_models(StepReader& reader);

// `nuclei` has the centre and velocity of each model's group, or nothing if it proved to be none. Such a model is
// dropped. Those from which it took much, or whose core misses their nucleus, grow again. Returns nothing if none does.
std::optional<std::vector<FoundModel>> correct_models(StepReader& reader, std::span<const FoundModel> models,
                                                      std::span<const std::optional<Body>> nuclei);

}  // namespace driftwell
