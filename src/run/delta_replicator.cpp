#include "run/delta_replicator.h"

#include "run/params.h"

namespace driftwell {

template <class Test>
void DeltaReplicator::send_if(const Test& test) {
  for (Delivery& delivery : std::exchange(unsent_, {})) {
    if (!test(delivery.record.info)) {
      unsent_.push_back(std::move(delivery));
      continue;
    }
    if (delivery.fills) host_.event("backup filled");
    host_.store(delivery.holders, delivery.record);
  }
}

void DeltaReplicator::keep(std::vector<Delivery> deliveries) {
  std::move(deliveries.begin(), deliveries.end(), std::back_inserter(unsent_));
}

void DeltaReplicator::idle() {
  if (unsent_.empty() || std::exchange(timed_after_job_, jobs_) == jobs_) return;
  clock_.after(kIdleBeforeRecords, lifetime_.guard([this, jobs = jobs_] {
    if (jobs_ == jobs) send_all();
  }));
}

void DeltaReplicator::send_all() {
  send_if([](const SliceInfo&) { return true; });
}

void DeltaReplicator::send_before(Step step) {
  send_if([&](const SliceInfo& info) { return info.version.step < step; });
}

void DeltaReplicator::send_slice(SliceId slice) {
  send_if([&](const SliceInfo& info) { return info.slice == slice; });
}

}  // namespace driftwell
