#include "cluster/epoch/links.h"

#include "store/wire.h"

namespace driftwell {
namespace {

// In units of the suspicion timeout. A dead server is found by its neighbours in the relay tree. Between others only a
// broken route is left to find, and first contact can be slow, so both get more time.
constexpr int kUnwatchedTimeouts = 3;
constexpr int kFirstContactTimeouts = 6;

}  // namespace

Links::Links(Context& context, Epoch epoch, Handlers handlers)
    : context_(context),
      handlers_(std::move(handlers)),
      channel_(context.net.overlay, epoch.value, std::bind_front(&Links::deliver, this)),
      awake_since_(context.now()) {
  context_.net.overlay.take_usage();
}

void Links::send(std::span<const ServerId> to, Lane lane, const pb::Message& message, SharedBytes payload) {
  if (to.empty()) return;
  Bytes bytes = message.SerializeAsString();
  const net::Channel::Message packed = payload ? net::Channel::Message{std::move(bytes), std::move(payload)}
                                               : net::Channel::Message{{}, share(std::move(bytes))};
  const size_t size = packed.head.size() + packed.body->size();
  for (const ServerId server : to) {
    channel_.send(server, lane, packed);
    traffic_.bytes[message.kind_case()] += size;
    if (!context_.net.overlay.topology().same_lab(context_.self, server)) traffic_.bytes_to_other_labs += size;
    ++traffic_.messages;
  }
}

void Links::deliver(ServerId from, const net::Channel::Message& message) {
  ++traffic_.messages;
  const bool has_payload = !message.head.empty();
  handlers_.message(from, parse<pb::Message>(has_payload ? message.head : *message.body),
                    has_payload ? message.body : nullptr);
}

Links::Traffic Links::take_traffic() {
  net::Overlay::Usage usage = context_.net.overlay.take_usage();
  traffic_.peers = std::move(usage.peers);
  traffic_.forwarded_bytes = usage.forwarded_bytes;
  traffic_.messages += 2 * usage.forwarded_messages;
  return std::exchange(traffic_, {});
}

void Links::tick(bool was_paused) {
  if (was_paused) {
    awake_since_ = context_.now();
    channel_.restart_silences();
  }
  const Duration timeout = context_.suspicion_timeout;
  channel_.set_ack_delay(timeout * 3 / 2);
  for (const net::Channel::Wait& wait : channel_.tick()) {
    const int timeouts = !wait.established ? kFirstContactTimeouts : wait.watched ? 1 : kUnwatchedTimeouts;
    if (wait.silence > timeouts * timeout) handlers_.silent(wait.peer, timeouts > 1);
  }
  // This server forwards packets into its group, and those for a peer that it cannot reach are lost.
  const net::Topology& topology = context_.net.overlay.topology();
  if (topology.groups().size() < 2 || context_.now() - awake_since_ < timeout * 3 / 2) return;
  for (const ServerId peer : context_.net.overlay.broken_links(kUnwatchedTimeouts * timeout)) {
    if (&topology.group_of(peer) == &topology.group_of(context_.self)) handlers_.silent(peer, true);
  }
}

void Links::hangup(ServerId server) {
  if (channel_.is_watched_and_heard(server)) handlers_.silent(server, false);
}

}  // namespace driftwell
