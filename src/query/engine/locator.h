// Finds where the slices of a committed step are.
//
// A map is made from an inventory of what the servers hold, and counts only if its slices add up to the commit. The
// leader makes it, so that all servers ask the same holders, and each slice is indexed in one place. A server that
// cannot reach the leader takes the inventory itself. A map is used until it proves wrong, or until a removal or a
// revocation.
//
// If some servers are late, the others' answers make a provisional map. It serves only until the inventory has ended.
#pragma once

#include "env/lifetime.h"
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

  // Gives a map for each step. Ask for `fresh` ones if a map has proved wrong. Those are never provisional.
  void locate(const std::vector<StepKey>& steps, bool fresh, QueryCallback<StepMaps> done);

 private:
  struct Entry {
    StepMapPtr map;
    Instant made{};
    Instant used{};
  };
  struct Waiter {
    bool fresh = false;
    QueryCallback<StepMapPtr> done;
  };

  void forget_maps_after_a_removal();
  void locate_one(const StepKey& key, bool fresh, QueryCallback<StepMapPtr> done);
  void search(const StepKey& key, bool fresh);
  void ask_leader(const StepKey& key, bool fresh);
  void take_inventory(const StepKey& key, Audience audience);
  void map_provisionally_later(const StepKey& key, const std::weak_ptr<const Bytes>& answers, size_t bytes_tried);
  std::optional<pb::StepMap> map_of(const StepKey& key, const Bytes& inventory) const;
  void remember(const StepKey& key, const StepMapPtr& map);
  void hand_out_provisional(const StepKey& key, const StepMapPtr& map);
  void finish(const StepKey& key, StepMapPtr map);
  const pb::Commit* commit_of(const StepKey& key) const;
  pb::Inventory own_inventory(const pb::Locate& request) const;

  net::Endpoint& net_;
  const Store& store_;
  const ViewPtr& view_;
  std::map<StepKey, Entry> maps_;
  std::shared_ptr<const pb::ClusterConfig> config_;  // At the last look at the members.
  std::map<StepKey, std::vector<Waiter>> waiting_;   // A step is here exactly while a search for it is under way.
  Lifetime lifetime_;
};

}  // namespace driftwell
