// Finds where a committed step's slices are, and which step is the latest. A server asks its parent in the relay tree
// and remembers the answer. Whoever has no ancestor within reach takes an inventory, so no leader is needed.
#pragma once

#include <condition_variable>
#include <mutex>

#include "query/memo.h"
#include "query/pool/scatter_gather.h"

namespace driftwell {

using StepMapPtr = std::shared_ptr<const pb::StepMap>;

// Any thread. Methods block, and throw a 503 if the pool cannot tell.
class Locator {
 public:
  // `on_given` is told whenever someone gets a latest step that this server chose, and until when that lasts.
  Locator(const ViewWatch& watch, Peers& peers, ScatterGather& scatter_gather, std::function<void(Instant)> on_given);

  // `fresh` is for when a map has proved wrong.
  StepMapPtr locate(Step step, bool fresh = false);

  struct Latest {
    StepMapPtr map;
    Instant until{};  // It is the answer for requests that came up to then.
    bool chosen_here = false;
  };
  Latest latest();
  // The same, without a call of `on_given`.
  Latest current_latest();
  // If this server chooses the latest before `expiry`, it proposes this step and not the newest.
  void propose_next(const pb::StepMap& map, Instant expiry);

  pb::Located answer(const pb::Locate& request);
  // Forgets old maps, and returns whether any are left.
  bool sweep();

 private:
  struct Question {
    Step step;
    bool holdings = false;
    std::optional<pb::Inventory::Proposal> proposal;
  };
  struct Inventory {
    std::optional<pb::StepMap> map;
    bool accepted = false;
    std::optional<Step> objection;  // What to propose instead.
  };

  Latest renew();
  Latest choose_latest();
  Step step_to_propose(const PoolView& view);
  std::optional<pb::Located> ask_above(const pb::Locate& request);
  Inventory take_inventory(const Question& question);
  pb::PartialResult ask_members(const PoolView& view, const Question& question, bool everyone);
  StepMapPtr remember(pb::StepMap map);

  const ViewWatch& watch_;
  Peers& peers_;
  ScatterGather& scatter_gather_;
  const std::function<void(Instant)> on_given_;
  const uint64_t proposer_;
  Memo<pb::StepMap> maps_;

  std::mutex mutex_;
  std::condition_variable renewed_;
  Latest latest_;
  pb::Version next_;
  Instant next_expiry_{};
  bool renewing_ = false;
  uint64_t failures_ = 0;
  std::string failure_;
};

// Waits briefly for a step that another server has shown to reach this one. Throws a 503 if it does not,
// and at once if there is no leader to bring it.
ViewPtr view_with(const ViewWatch& watch, Step step);

}  // namespace driftwell
