#include "cluster/epoch/migrant_sender.h"

#include <algorithm>

namespace driftwell {
namespace {

// A batch of migrants goes before the leader has seen that there is room for it, if it is at most so many times that of
// the step before, or if all servers' like batches would come to at most so many shares.
constexpr uint64_t kUnannouncedFactor = 2;

}  // namespace

void MigrantSender::depart(const Layout& layout, Departures departures, bool previewed) {
  uint64_t had = departures.kept;
  for (const auto& [to, batch] : departures.batches) had += batch.count();
  const uint64_t even_part = had / layout.plan->parents.size();
  std::map<ServerId, uint64_t> before = std::exchange(last_sent_, {});
  for (auto& [to, batch] : departures.batches) {
    last_sent_[to] = batch.count();
    // Cuts creep toward neighbours, and each server has too few of those for them to swamp it.
    const bool is_modest = batch.count() <= kUnannouncedFactor * std::max(even_part, before[to]);
    if (previewed || is_modest || layout.borders_on(to)) {
      send(to, std::move(batch));
    } else {
      epoch_context_.context.event("migrants held back");
      held_back_[to] = std::move(batch);
    }
  }
}

void MigrantSender::release() {
  for (auto& [to, batch] : std::exchange(held_back_, {})) send(to, std::move(batch));
}

void MigrantSender::send(ServerId to, pb::Migrants batch) {
  bytes_sent_ += batch.ByteSizeLong();
  pb::Message message;
  *message.mutable_migrants() = std::move(batch);
  epoch_context_.links.send(to, Lane::step, message);
}

}  // namespace driftwell
