// Applies the rules of grace.h to one epoch's links, and speaks with the witnesses of witnesses.h.
#pragma once

#include "cluster/consensus/metadata_log.h"
#include "cluster/health/params.h"
#include "cluster/health/step_pace.h"
#include "cluster/health/stragglers.h"
#include "cluster/health/witnesses.h"
#include "run/layout.h"

namespace driftwell {

// Used on the loop.
class Patience {
 public:
  Patience(Context& context, const MetadataLog& metadata, const PoolPace& step_pace, const StragglerDetector& detector)
      : context_(context), metadata_(metadata), step_pace_(step_pace), detector_(detector) {}

  // How much of the peer's silence does not count. Without that it would be reported after `time_left`. `layout` is
  // the active run's newest, or null if there is no such run.
  Duration grace_for(ServerId peer, Duration time_left, const SharedLayout& layout);
  void take(ServerId from, const pb::Testimony& testimony, bool is_at_work);
  void note_whole_slice() { receiving_until_ = context_.now() + health::kTestimonyLasts; }

 private:
  bool is_busy() const { return detector_.busy_s() > 0 || context_.now() < receiving_until_; }
  bool ask_whether_silent(ServerId peer, const Plan& plan);

  Context& context_;
  const MetadataLog& metadata_;
  const PoolPace& step_pace_;
  const StragglerDetector& detector_;
  std::map<ServerId, Inquiry> inquiries_;
  Instant receiving_until_{};
};

}  // namespace driftwell
