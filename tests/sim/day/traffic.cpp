#include "tests/sim/day/traffic.h"

#include <algorithm>

#include "proto/cluster.pb.h"
#include "proto/net.pb.h"
#include "store/wire.h"
#include "tests/sim/day/modelled_gravity.h"

namespace driftwell::sim {
namespace {

template <class Message>
std::string name_of_kind(const Message& message) {
  const auto* field = Message::descriptor()->FindFieldByNumber(message.kind_case());
  return field ? field->name() : "empty";
}

std::string kind_of(const Packet& packet) {
  const auto frame = parse<pb::Frame>(packet.head);
  if (frame.origin() != 0) return "forwarded";
  if (!frame.has_channel() || !packet.body) return name_of_kind(frame);
  const auto message = parse<pb::Message>(frame.channel().head().empty() ? *packet.body : frame.channel().head());
  return message.has_step() ? name_of_kind(message.step()) : name_of_kind(message);
}

}  // namespace

double modelled_size(Lane lane, const Packet& packet) {
  const auto actual = static_cast<double>(packet.head.size() + (packet.body ? packet.body->size() : 0));
  if (!packet.body || (lane != Lane::step && lane != Lane::store)) return actual;
  const auto frame = parse<pb::Frame>(packet.head);
  if (!frame.has_channel()) return actual;
  const double weight = modelled_world().particle_weight;
  if (!frame.channel().head().empty()) {
    const pb::Record record = parse<pb::Message>(frame.channel().head()).record();
    return weight * static_cast<double>(record.info().tally().count()) *
           (record.has_parent() ? kChangeBytes : kWholeBytes);
  }
  const auto message = parse<pb::Message>(*packet.body);
  const pb::StepMessage& step = message.step();
  return actual + weight * kWholeBytes * static_cast<double>(step.migrants().count()) + modelled_bytes(step.cells()) +
         modelled_bytes(step.member_summary().summaries()) + modelled_bytes(step.group_summary().summaries());
}

Traffic::Traffic(Timeline& timeline, Fabric& fabric) : timeline_(timeline), fabric_(fabric) {
  fabric.tap = [this, earlier = fabric.tap](ServerId from, ServerId to, Lane lane, Packet& packet) {
    if (earlier) earlier(from, to, lane, packet);
    const double bytes = modelled_size(lane, packet);
    counts_.bytes_of_server[from] += bytes;
    counts_.bytes_of_kind[kind_of(packet)] += bytes;
    ++counts_.packets;
  };
  count_peers();
}

void Traffic::count_peers() {
  timeline_.after(1s, [this] { count_peers(); });
  for (const auto& [server, load] : fabric_.contacts->take_loads())
    counts_.most_peers = std::max(counts_.most_peers, load.peers);
}

void Traffic::summarize(uint64_t steps) const {
  fmt::print("  the busiest server's peers        {}\n", counts_.most_peers);
  if (steps == 0) return;
  double sum = 0;
  double most = 0;
  for (const auto& [server, bytes] : counts_.bytes_of_server) {
    sum += bytes;
    most = std::max(most, bytes);
  }
  const auto server_steps = static_cast<double>(steps * counts_.bytes_of_server.size());
  fmt::print("  sent by a server in a step        {:.2f} MB in {:.0f} packets, and {:.2f} MB by the busiest\n",
             sum / server_steps / 1e6, counts_.packets / server_steps, most / static_cast<double>(steps) / 1e6);
  for (const auto& [kind, bytes] : counts_.bytes_of_kind) {
    if (bytes > sum / 1000) fmt::print("    {:31} {:.2f} MB\n", kind, bytes / server_steps / 1e6);
  }
  fmt::print("count kilobytes_per_server_and_step {:.1f}\ncount packets_per_server_and_step {:.2f}\n",
             sum / server_steps / 1e3, counts_.packets / server_steps);
}

}  // namespace driftwell::sim
