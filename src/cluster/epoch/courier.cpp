#include "cluster/epoch/courier.h"

#include "cluster/server/keeper.h"

namespace driftwell {
namespace {

// Longer than a round through the relay tree takes when nobody is late.
constexpr Duration kIdleEnough = std::chrono::milliseconds(60);

}  // namespace

void Courier::idle() {
  if (unsent_.empty() || std::exchange(idle_after_job_, jobs_) == jobs_) return;
  team_.context.clock.after(kIdleEnough, lifetime_.guard([this, jobs = jobs_] {
    if (jobs_ == jobs) send();
  }));
}

void Courier::send() {
  for (const Delivery& delivery : std::exchange(unsent_, {})) {
    if (delivery.fills) team_.context.event("follower filled");
    pb::Message message;
    *message.mutable_record() = describe(delivery.record);
    team_.links.send(delivery.holders, Lane::store, message, delivery.record.payload);
  }
}

}  // namespace driftwell
