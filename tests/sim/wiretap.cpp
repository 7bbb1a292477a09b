#include "tests/sim/wiretap.h"

#include <google/protobuf/text_format.h>

#include "proto/cluster.pb.h"
#include "store/wire.h"
#include "tests/sim/garble.h"

namespace driftwell::sim {
namespace {

using google::protobuf::Message;

// The message in a packet, and how to put a changed one in its place.
struct Body {
  std::unique_ptr<Message> message;  // Null if the packet has no body that the simulator can read.
  std::function<void(Packet&, pb::Frame&, Bytes)> put_back;
};

template <class Type>
std::unique_ptr<Message> parse_as(const Bytes& bytes) {
  return std::make_unique<Type>(parse<Type>(bytes));
}

void replace_body(Packet& packet, pb::Frame&, Bytes bytes) { packet.body = share(std::move(bytes)); }

// A poll's request holds its question, and its response holds its answers.
Body parse_call(const pb::RpcFrame& rpc, const Bytes& bytes, bool innermost) {
  if (rpc.kind() == pb::RpcFrame::REQUEST && rpc.method() == pb::METHOD_POLL) {
    const auto request = parse<pb::TreeRequest>(bytes);
    if (!innermost) return {parse_as<pb::TreeRequest>(bytes), replace_body};
    return {parse_as<pb::Poll::Question>(request.question()), [request](Packet& packet, pb::Frame&, Bytes question) {
              pb::TreeRequest changed = request;
              changed.set_question(std::move(question));
              packet.body = share(changed.SerializeAsString());
            }};
  }
  if (rpc.method() == pb::METHOD_COMMAND) return {parse_as<pb::Request>(bytes), replace_body};
  if (rpc.method() == pb::METHOD_FAILURE_REPORT) return {parse_as<pb::FailureReport>(bytes), replace_body};
  if (rpc.kind() != pb::RpcFrame::RESPONSE) return {};
  ByteReader reader(bytes);
  const Bytes head(reader.get_bytes());
  return {parse_as<pb::Answers>(Bytes(reader.get_bytes())), [head](Packet& packet, pb::Frame&, const Bytes& answers) {
            ByteWriter writer;
            writer.put_bytes(head);
            writer.put_bytes(answers);
            packet.body = share(writer.take());
          }};
}

Body parse_body(const Packet& packet, bool innermost = true) try {
  if (!packet.body) return {};
  const auto frame = parse<pb::Frame>(packet.head);
  if (frame.has_datagram()) return {parse_as<pb::Datagram>(*packet.body), replace_body};
  if (frame.has_rpc()) return parse_call(frame.rpc(), *packet.body, innermost);
  if (frame.channel().head().empty()) return {parse_as<pb::Message>(*packet.body), replace_body};
  return {parse_as<pb::Message>(frame.channel().head()),
          [](Packet&, pb::Frame& changed, Bytes head) { changed.mutable_channel()->set_head(std::move(head)); }};
} catch (const DataError&) {
  return {};  // It is of another kind, or was garbled on its way to a forwarder.
}

void garble(Packet& packet, Chance& chance) {
  const Body body = parse_body(packet, chance.happens(0.7));
  auto frame = parse<pb::Frame>(packet.head);
  const bool has_payload = packet.body && (!body.message || !frame.channel().head().empty());
  if (!packet.body || chance.happens(0.1)) {
    garble_field(frame, chance);
  } else if (has_payload && (!body.message || chance.happens(0.3))) {
    Bytes payload = *packet.body;
    garble_bytes(payload, chance);
    packet.body = share(std::move(payload));
  } else {
    garble_field(*body.message, chance);
    Bytes bytes = body.message->SerializeAsString();
    if (chance.happens(0.1)) garble_bytes(bytes, chance);
    body.put_back(packet, frame, std::move(bytes));
  }
  packet.head = frame.SerializeAsString();
}

std::string kind_of(const Message& message) {
  const auto* type = message.GetDescriptor();
  const auto* kind = type->real_oneof_decl_count() > 0
                         ? message.GetReflection()->GetOneofFieldDescriptor(message, type->oneof_decl(0))
                         : nullptr;
  if (kind && kind->message_type() == pb::StepMessage::descriptor()) {
    return kind_of(message.GetReflection()->GetMessage(message, kind));
  }
  return kind ? kind->name() : type->name();
}

}  // namespace

void trace_packets(World& world) {
  world.fabric.tap = [&world](ServerId from, ServerId to, Lane, const Packet& packet) {
    const std::unique_ptr<Message> body = parse_body(packet).message;
    if (!body) return;
    google::protobuf::TextFormat::Printer printer;
    printer.SetSingleLineMode(true);
    printer.SetTruncateStringFieldLongerThan(packet.body->size() > 200 ? 12 : 80);
    std::string text;
    printer.PrintToString(*body, &text);
    std::map<ServerId, std::string> names;
    for (const Host& host : world.hosts) names[host.id] = host.name();
    world.timeline.trace("    {} > {} in epoch {:x}: {}", names[from], names[to],
                         parse<pb::Frame>(packet.head).channel().channel(), text);
  };
}

Traffic::Traffic(World& world) {
  world.fabric.tap = [this](ServerId from, ServerId to, Lane, const Packet& packet) {
    if (!packet.body) return;
    peers_[from].insert(to);
    peers_[to].insert(from);
    const std::unique_ptr<Message> body = parse_body(packet).message;
    receivers_by_kind_[body ? kind_of(*body) : "other"][from].insert(to);
    ++packets_[from];
    ++packets_[to];
    ++all_packets_;
    all_bytes_ += packet.head.size() + packet.body->size();
  };
}

void Traffic::print(const PoolView& view, uint64_t first, uint64_t steps, size_t particles) const {
  for (const pb::Commit* commit : view.history().since({first})) {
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
  fmt::print("count bytes_per_particle_and_step {:.3f}\ncount messages_per_server_and_step {:.2f}\n",
             static_cast<double>(all_bytes_) / static_cast<double>(steps * particles),
             static_cast<double>(all_packets_) / static_cast<double>(steps * peers.size()));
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
