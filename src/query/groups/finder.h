// Finds the self-bound groups of one step, without any label of its particles.
//
// It searches all particles for seeds (dynamics/groups/seeds.h), then an eighth of them, and so on. Beginning with the
// seeds of the thinnest sample, which are the largest systems, it lets the models grow side by side until they have
// settled. At last it unbinds each group's particles. The result does not depend on the servers or the slices.
#pragma once

#include "query/groups/errands.h"

namespace driftwell {

struct Group {
  GroupModel model;     // It decides which particles the group has a claim to.
  GroupModel measured;  // The same with the centre, velocity, mass and half-mass radius of the bound ones.
  pb::GroupFindings findings;
};

struct StepGroups {
  std::vector<Group> groups;  // The heaviest first.
  // Models of which nothing stayed bound. They still had their claims when the others were measured.
  std::vector<GroupModel> dissolved;

  std::vector<GroupModel> rivals_of(const Group& group) const;
};

// Blocks, and throws as the reader does, or a 413 if the step has too many particles or groups.
StepGroups find_groups(StepReader& reader);

}  // namespace driftwell
