// Measures where one server's time and bytes go, step by step.
#pragma once

#include "cluster/epoch/epoch_context.h"

namespace driftwell {

class Meter {
 public:
  explicit Meter(EpochContext& epoch_context);

  // Charges the time since the last call to this phase.
  void charge(const char* phase);
  void charge_work(const char* phase);
  double busy_s() const { return busy_s_; }
  double uncharged_s() const { return seconds(epoch_context_.context.now() - mark_); }

  // Ends a step's account, and starts the next.
  pb::Costs take(bool is_leader);

 private:
  EpochContext& epoch_context_;
  pb::Costs costs_;
  double busy_s_ = 0;
  Instant mark_;
  uint64_t sent_;
  uint64_t written_;
};

}  // namespace driftwell
