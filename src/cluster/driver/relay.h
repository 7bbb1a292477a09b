// A server's place in the relay tree. It merges the reports of its branches, and sends the result toward the leader.
#pragma once

#include <map>
#include <tuple>

#include "cluster/driver/epoch_context.h"

namespace driftwell {

class Relay {
 public:
  // At the root, `top` takes each report of the whole pool.
  Relay(EpochContext& epoch_context, std::function<void(pb::Report)> top)
      : epoch_context_(epoch_context), top_(std::move(top)) {}

  // These throw DataError. A report may come before the plan of its step.
  void receive(ServerId from, pb::Report report);
  void plan_arrived(Step step);
  // A new take has begun, in which all report again.
  void forget_reports() { gathering_.clear(); }

 private:
  using Topic = std::tuple<Step, pb::Report::KindCase, uint64_t>;  // The last is the number of an append.

  void try_to_merge(const Topic& topic);

  EpochContext& epoch_context_;
  std::function<void(pb::Report)> top_;
  std::map<Topic, std::map<ServerId, pb::Report>> gathering_;
};

}  // namespace driftwell
