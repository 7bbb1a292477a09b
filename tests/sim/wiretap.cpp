#include "tests/sim/wiretap.h"

#include <google/protobuf/text_format.h>

#include "proto/cluster.pb.h"
#include "store/wire.h"
#include "tests/sim/garble.h"

namespace driftwell::sim {
namespace {

using google::protobuf::Message;

std::unique_ptr<Message> parse_body(const Packet& packet) try {
  if (!packet.body) return nullptr;
  const auto frame = parse<pb::Frame>(packet.head);
  if (frame.kind() == pb::Frame::DATAGRAM) return std::make_unique<pb::Datagram>(parse<pb::Datagram>(*packet.body));
  return std::make_unique<pb::Message>(parse<pb::Message>(frame.cover().empty() ? *packet.body : frame.cover()));
} catch (const DataError&) {
  return nullptr;  // It was garbled on its way to a go-between.
}

void garble(Packet& packet, Chance& chance) {
  const std::unique_ptr<Message> body = parse_body(packet);
  auto frame = parse<pb::Frame>(packet.head);
  if (!body || chance.happens(0.1)) {
    garble_field(frame, chance);
  } else if (!frame.cover().empty() && chance.happens(0.3)) {
    Bytes payload = *packet.body;
    garble_bytes(payload, chance);
    packet.body = share(std::move(payload));
  } else {
    garble_field(*body, chance);
    Bytes bytes = body->SerializeAsString();
    if (chance.happens(0.1)) garble_bytes(bytes, chance);
    frame.cover().empty() ? void(packet.body = share(std::move(bytes))) : frame.set_cover(std::move(bytes));
  }
  packet.head = frame.SerializeAsString();
}

}  // namespace

void trace_packets(World& world) {
  world.fabric.tap = [&world](ServerId from, ServerId to, Lane, const Packet& packet) {
    const std::unique_ptr<Message> body = parse_body(packet);
    if (!body) return;
    google::protobuf::TextFormat::Printer printer;
    printer.SetSingleLineMode(true);
    printer.SetTruncateStringFieldLongerThan(packet.body->size() > 200 ? 12 : 80);
    std::string text;
    printer.PrintToString(*body, &text);
    std::map<ServerId, std::string> names;
    for (const Host& host : world.hosts) names[host.id] = host.name();
    world.timeline.trace("    {} > {} in epoch {:x}: {}", names[from], names[to], parse<pb::Frame>(packet.head).epoch(),
                         text);
  };
}

Traffic::Traffic(World& world) {
  world.fabric.tap = [this](ServerId from, ServerId to, Lane, const Packet& packet) {
    if (!packet.body) return;
    peers_[from].insert(to);
    peers_[to].insert(from);
    const std::unique_ptr<Message> body = parse_body(packet);
    const auto* kind = body->GetReflection()->GetOneofFieldDescriptor(*body, body->GetDescriptor()->oneof_decl(0));
    receivers_by_kind_[kind->name()][from].insert(to);
    ++packets_[from];
    ++packets_[to];
  };
}

void Traffic::print(const PoolView& view, uint64_t first, uint64_t steps) const {
  for (const pb::Commit* commit : view.history.since({first})) {
    fmt::print("step {}: a server sends to at most {} peers, and at most {} bytes\n", commit->step(),
               commit->costs().most_peers(), commit->costs().busiest_bytes());
  }
  std::vector<size_t> peers;
  for (const auto& entry : peers_) peers.push_back(entry.second.size());
  std::sort(peers.begin(), peers.end());
  fmt::print("over all {} steps, either way: {} peers for the median server, and {} at most\n", steps,
             peers[peers.size() / 2], peers.back());
  for (const auto& [kind, receivers] : receivers_by_kind_) {
    size_t sum = 0, most = 0;
    for (const auto& entry : receivers) {
      sum += entry.second.size();
      most = std::max(most, entry.second.size());
    }
    fmt::print("  {}: to {:.1f} peers on average, and {} at most\n", kind,
               static_cast<double>(sum) / static_cast<double>(peers.size()), most);
  }
  fmt::print("the leader: {} peers, and {} messages a step, sent and received\n", peers_.at(view.leader).size(),
             packets_.at(view.leader) / steps);
}

void garble_packets(World& world) {
  Chance& chance = world.timeline.chance;
  const double share = chance.among({0.003, 0.01, 0.05});
  world.fabric.tap = [&world, &chance, share, trace = world.fabric.tap](ServerId from, ServerId to, Lane lane,
                                                                        Packet& packet) {
    if (trace) trace(from, to, lane, packet);
    if (!chance.happens(share)) return;
    world.timeline.count("network", "(fault) a garbled packet");
    garble(packet, chance);
  };
}

}  // namespace driftwell::sim
