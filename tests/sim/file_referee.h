// Checks the promises about scheduled snapshots and digests, by reading the servers' folders.
#pragma once

#include "tests/sim/referee.h"

namespace driftwell::sim {

// Each says in words what the members that stay still lack, or nothing.

// The files of every scheduled step must add up to that step, and each must be in two labs, or on two machines if there
// is one lab. That holds for a run that has gone too, unless a disk was damaged.
std::string lack_of_snapshots(World& world, Referee& referee);
// Each member must have the digest of every step. A wrong one is a violation at once.
std::string lack_of_digests(World& world, Referee& referee);

}  // namespace driftwell::sim
