// Who does what in one step: the cuts, the holders of each slice, and the relay tree.
#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "world/curve.h"

namespace driftwell {

// What the balancer aims for. When a server fails, each of its backups then gains an eighth.
constexpr size_t kSlicesPerServer = 8;

struct SlicePlan {
  SliceId id = 0;
  Key from;  // The slice runs to the next one's `from`.
  ServerId owner = 0;
  std::vector<ServerId> backups;  // The owner and the backups are all on different machines.

  bool operator==(const SlicePlan&) const = default;
};

// From one step's plan to the next:
//  - Cuts may move anywhere. Particles follow by ordinary migration.
//  - A slice with a new ID starts empty, and one that is no longer listed gives all of its particles away.
//  - A slice's new owner must have been its owner or backup in the step before.
//  - A new backup is sent the whole slice, which holds up that step's commit but not the next steps.
//  - A server that owned a slice stays in the tree for at least one more step.
//  - A server that is new to the tree relays only for other new ones. The rest would refuse the plan that introduces
//  it.
struct Plan {
  std::vector<SlicePlan> slices;  // `from` rises strictly, from the zero key.
  // Every server that takes part, whether it has slices or not, and its parent. The leader's parent is 0.
  std::map<ServerId, ServerId> parents;

  bool operator==(const Plan&) const = default;
};

// Throws DataError unless the cuts rise from the zero key, the IDs are unique, each slice's holders are distinct and in
// the tree, and the tree has one root and no cycle. A plan without slices is legal: a pool may have no run.
void validate(const Plan& plan);

// Throws DataError if `next` may not follow `current`, by the rules above.
void validate_transition(const Plan& current, const Plan& next);

// Whether `server` owns or backs up the slice.
bool holds(const SlicePlan& slice, ServerId server);

}  // namespace driftwell
