#include "cluster/epoch/delta_replicator.h"

#include "cluster/server/store_worker.h"

namespace driftwell {
namespace {

// Longer than a round through the relay tree takes when nobody is late.
constexpr Duration kIdleEnough = std::chrono::milliseconds(60);

}  // namespace

void DeltaReplicator::idle() {
  if (unsent_.empty() || std::exchange(idle_after_job_, jobs_) == jobs_) return;
  epoch_context_.context.clock.after(kIdleEnough, lifetime_.guard([this, jobs = jobs_] {
    if (jobs_ == jobs) send();
  }));
}

void DeltaReplicator::send() {
  for (const Delivery& delivery : std::exchange(unsent_, {})) {
    if (delivery.fills) epoch_context_.context.event("backup filled");
    pb::Message message;
    *message.mutable_record() = describe(delivery.record);
    epoch_context_.links.send(delivery.holders, Lane::store, message, delivery.record.payload);
  }
}

}  // namespace driftwell
