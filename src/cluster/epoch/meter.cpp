#include "cluster/epoch/meter.h"

namespace driftwell {

Meter::Meter(EpochContext& epoch_context)
    : epoch_context_(epoch_context),
      mark_(epoch_context.context.now()),
      sent_(epoch_context.context.net.overlay.bytes_sent()),
      written_(epoch_context.context.disk.bytes_written()) {}

void Meter::charge(const char* phase) {
  const Instant now = epoch_context_.context.now();
  (*costs_.mutable_seconds())[phase] += seconds(now - std::exchange(mark_, now));
}

void Meter::charge_work(const char* phase) {
  busy_s_ += uncharged_s();
  charge(phase);
}

pb::Costs Meter::take(bool is_leader) {
  pb::Costs costs = std::exchange(costs_, {});
  Links::Traffic traffic = epoch_context_.links.take_traffic();
  const uint64_t sent = epoch_context_.context.net.overlay.bytes_sent();
  const uint64_t written = epoch_context_.context.disk.bytes_written();

  auto& bytes = *costs.mutable_bytes();
  bytes["sent"] = sent - std::exchange(sent_, sent);
  bytes["written"] = written - std::exchange(written_, written);
  bytes["migrants"] = traffic.bytes[pb::Message::kMigrants];
  bytes["remote_mass"] = traffic.bytes[pb::Message::kCellMessage];
  bytes["relayed"] = traffic.bytes[pb::Message::kUp] + traffic.bytes[pb::Message::kDown];
  bytes["between_labs"] = traffic.bytes_to_other_labs;
  bytes["forwarded"] = traffic.forwarded_bytes;
  bytes["records"] = traffic.bytes[pb::Message::kRecord];
  costs.set_busiest_bytes(bytes["sent"]);
  costs.set_slowest_busy_s(std::exchange(busy_s_, 0));
  costs.set_most_peers(static_cast<uint32_t>(traffic.peers.size()));
  if (is_leader) costs.set_leader_messages(traffic.messages);
  return costs;
}

}  // namespace driftwell
