// Finds where the slices of a committed step are.
//
// A map is made from an inventory of what the servers hold, and counts only if its slices add up to the commit. The
// leader makes it, so that all servers ask the same holders, and each slice is indexed in one place. A server that
// cannot reach the leader takes the inventory itself. A map is used until it proves wrong, or until a removal or a
// revocation.
#pragma once

#include "query/engine/common.h"
#include "store/store.h"

namespace driftwell {

using StepMapPtr = std::shared_ptr<const pb::StepMap>;
using StepMaps = std::vector<StepMapPtr>;

// Used on the loop. It serves METHOD_LOCATE and METHOD_INVENTORY.
class Locator {
 public:
  // Keeps the references. `view` is always the newest.
  Locator(net::Endpoint& net, const Store& store, const ViewPtr& view);

  // Gives a map for each step. Ask for `fresh` ones if a map has proved wrong.
  void locate(const std::vector<StepKey>& steps, bool fresh, QueryCallback<StepMaps> done);

 private:
  struct Entry {
    StepMapPtr map;
    Instant made{};
    Instant used{};
  };

  void forget_maps_after_a_removal();
  void locate_one(const StepKey& key, bool fresh, QueryCallback<StepMapPtr> done);
  void ask_leader(const StepKey& key, bool fresh);
  void take_inventory(const StepKey& key, Audience audience);
  void finish(const StepKey& key, StepMapPtr map);
  const pb::Commit* commit_of(const StepKey& key) const;
  pb::Inventory own_inventory(const pb::Locate& request) const;

  net::Endpoint& net_;
  const Store& store_;
  const ViewPtr& view_;
  std::map<StepKey, Entry> maps_;
  std::shared_ptr<const pb::ClusterConfig> config_;  // At the last look at the members.
  std::map<StepKey, std::vector<QueryCallback<StepMapPtr>>> waiting_;
};

}  // namespace driftwell
