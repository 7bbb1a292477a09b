// Works out which copies to make, from what the servers say that they store. It is a pure function, and gives the same
// orders for the same inventory, so a copy that is still on its way is not also made somewhere else.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/catalog/holds.h"
#include "proto/cluster.pb.h"
#include "store/store.h"

namespace driftwell {

using RunStep = std::pair<RunId, Step>;

// A held step, and what it should be.
struct WantedStep {
  uint32_t copies = 2;
  uint64_t count = 0;  // A version is whole when its slices add up to these two.
  Digest digest;
  Rank rank = Rank::recovery;  // Of two equally endangered steps, the one of the higher rank is repaired first.
  bool may_drop_spares = false;
  // It is not complete until every holder has checked its copy against the digest. Older steps are deleted on its word.
  bool needs_checked_copies = false;
  bool is_promised = false;       // Its last copy is given up only on the operator's word.
  bool is_awaited = false;        // A client, a branch, a replay or a new checkpoint waits to hear of its copies.
  std::vector<RunStep> branches;  // These runs need a copy of it under these numbers: as a first step, or a lost one.
  bool is_put_off = false;        // No copy is made yet, since the absent holders will probably return first.
  // No plan counts on any version of it. So once one has its copies, tight disks drop the others.
  bool needs_only_one_version = false;
};

struct InventoryEntry {
  std::string lab;
  std::string machine;
  bool leaving = false;  // Its copies do not count, but it can still send them. A guest is always leaving.
  double used_share = 0;
  bool has_room = true;
  bool is_slow = false;  // Its disk is used only if no other will do.
  std::vector<pb::Holding> holdings;
  bool is_needed_only_as_last_holder = false;
  uint64_t usable_bytes = 0;  // Of its disk, or 0 if that is not known.
};
using Inventory = std::map<ServerId, InventoryEntry>;

struct RepairPlan {
  std::map<ServerId, pb::RepairOrders> orders;  // For each server, the slices with the fewest copies first.
  // Orders to drop what is left of lost versions. Nothing waits for them, as a store may still need those slices.
  std::map<ServerId, pb::RepairOrders> tidying;
  // The steps that the status counts as short of copies, with about how much has to be copied.
  // A step that lacks only a lab is among them.
  std::map<RunStep, uint64_t> lacking_bytes;
  std::set<RunStep> unreadable;  // Some slice is on none of these servers.
  std::set<RunStep> disputed;    // They are unreadable, and some server's word about them must be false.
  // For each whole step, on how many staying machines its scarcest slice is.
  std::map<RunStep, size_t> copies;
  // A run may start from these. They are on two machines, of which one may be leaving if the pool has no other.
  std::set<RunStep> on_two_machines;
  std::set<RunStep> complete;         // They have all the copies that this pool can give them.
  std::set<RunStep> settled;          // They are whole, and no copy or check is left that a disk has room for.
  std::set<RunStep> short_of_copies;  // Some slice is on too few staying machines, or on none.
  std::set<RunStep> being_copied;     // Some of the orders are for copies of them.
  // Leaving servers, with the steps of which they hold a slice that has too few copies elsewhere, or is being copied.
  std::set<std::pair<ServerId, RunStep>> still_needed;
  bool puts_copies_off = false;
};

// `awaits_returns`: the missing holders may only be restarting. A slice then gets no further copy, unless no staying
// server has it or something waits for its step.
RepairPlan plan_repairs(const std::map<RunStep, WantedStep>& wanted, const Inventory& inventory,
                        bool awaits_returns = false);

// What a store has of the steps that these holds cover.
void list_holdings(const Store& store, const google::protobuf::RepeatedPtrField<pb::Hold>& holds,
                   pb::NodeStatus& status);
// For each run, the highest step of which a store has anything.
void list_newest_steps(const Store& store, const pb::ClusterConfig& config, pb::NodeStatus& status);

}  // namespace driftwell
