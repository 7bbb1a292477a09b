// Finds seeds: sets of a few dozen to a few hundred neighbouring particles that hold themselves together. It looks at
// velocities too, so it finds a satellite that is less dense than its host. A larger system has a seed in a sample of
// its particles, each with the mass that it stands for.
#pragma once

#include "dynamics/groups/group_model.h"

namespace driftwell {

// A system of up to this many bodies has a seed, whatever its profile. So has one with an eighth of them.
constexpr size_t kMostInASeed = 1024;
constexpr size_t kThinningOfSeeds = 8;  // So each sample may be this much thinner than the last.

// A system may have several seeds. The result has the same bits on every machine.
std::vector<GroupModel> find_seeds(double G, std::vector<Body> bodies);
// Without the search for those that a black hole holds. All bodies need mass.
std::vector<GroupModel> find_seeds_of_many(double G, std::span<const Body> bodies);

}  // namespace driftwell
