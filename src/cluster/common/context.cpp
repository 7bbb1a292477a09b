#include "cluster/common/context.h"

#include <algorithm>

namespace driftwell {
namespace {

// Among 64 virtual machines one fell silent for over a second about twice a minute. Each such hiccup costs a new epoch
// unless it is waited out, and they come more often the more servers there are.
constexpr int64_t kServersPerUnitOfSuspicionTimeout = 300;
// A recovery should take at most 5 s, and needs half of that once the failure is known.
constexpr size_t kServersForFullSuspicionTimeout = 450;

constexpr Duration kInTouchFor = std::chrono::seconds(10);  // Longer than from one keepalive to the next (routes.cpp).

}  // namespace

Context::Context(Environment environment, NodeOptions node_options)
    : Environment(environment),
      options(std::move(node_options)),
      self(id_of(options.self)),
      random(options.seed),
      incarnation(random() | 1),
      suspicion_timeout(options.timing.suspicion),
      routes(self, options.direct_up_to, clock,
             [this](ServerId to, pb::Frame frame) { send(to, Lane::control, std::move(frame)); }) {}

void Context::event(const char* name) const {
  if (options.on_event) options.on_event(name);
}

pb::Contact contact_of(const pb::Server& server) {
  pb::Contact contact;
  contact.set_server(id_of(server));
  contact.set_address(server.address());
  return contact;
}

pb::Contact contact_of(const pb::NodeStatus& node_status) {
  pb::Contact contact = contact_of(node_status.server());
  contact.set_incarnation(node_status.incarnation());
  return contact;
}

pb::Contact Context::contact() const { return contact_of(options.self); }

void Context::meet(const pb::Contact& contact) {
  if (contact.server() != self && !contact.address().empty()) network.set_address(contact.server(), contact.address());
}

void Context::sight(const pb::NodeStatus& node_status) {
  const pb::Contact contact = contact_of(node_status.server());
  meet(contact);
  LastSeen& last_seen = last_seens[contact.server()];
  last_seen = {contact, node_status.incarnation(), now(), last_seen.sponsor};
}

bool Context::in_touch(ServerId server) const {
  const auto last = last_packets.find(server);
  return last != last_packets.end() && now() - last->second < kInTouchFor;
}

void Context::send(ServerId to, Lane lane, pb::Frame frame, SharedBytes body) {
  frame.set_pool(options.pool);
  frame.set_founding(founding);
  frame.set_incarnation(incarnation);
  Packet packet{frame.SerializeAsString(), std::move(body)};
  if (to == self) {
    clock.after({}, [this, lane, packet = std::move(packet)] { deliver(self, lane, packet); });
  } else {
    network.send(to, lane, std::move(packet));
  }
}

void Context::notify(ServerId to, const pb::Datagram& datagram, Lane lane) {
  send(to, lane, {}, share(datagram.SerializeAsString()));
}

void Context::notify_by_route(ServerId to, const pb::Datagram& datagram) {
  notify_through(routes.next_hop(to), to, datagram);
}

void Context::notify_through(ServerId hop, ServerId to, const pb::Datagram& datagram) {
  pb::Frame frame;
  if (hop != to) frame.set_destination(to);
  send(hop, Lane::control, std::move(frame), share(datagram.SerializeAsString()));
}

void Context::attempt(Queue queue, Task job, std::function<void(const std::exception_ptr&)> done) {
  const auto failure = std::make_shared<std::exception_ptr>();
  executor.submit(
      queue,
      [failure, job = std::move(job)] {
        try {
          job();
        } catch (const Error&) {
          *failure = std::current_exception();
        }
      },
      [failure, done = std::move(done)] { done(*failure); });
}

Duration Context::least_suspicion_timeout(size_t pool_size) const {
  const Duration unit = options.timing.suspicion;
  return unit + unit * static_cast<int64_t>(std::min(pool_size, kServersForFullSuspicionTimeout)) /
                    kServersPerUnitOfSuspicionTimeout;
}

void Context::set_suspicion_timeout_ms(uint32_t milliseconds) {
  const Duration least = options.timing.suspicion;
  suspicion_timeout =
      std::clamp<Duration>(std::chrono::milliseconds(milliseconds), least, kMaxSuspicionTimeout * least);
}

uint32_t Context::suspicion_timeout_ms() const {
  return static_cast<uint32_t>(std::chrono::duration_cast<std::chrono::milliseconds>(suspicion_timeout).count());
}

}  // namespace driftwell
