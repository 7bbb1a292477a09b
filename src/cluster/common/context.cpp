#include "cluster/common/context.h"

#include <algorithm>

namespace driftwell {
namespace {

// Among 64 virtual machines one fell silent for over a second about twice a minute. Each such hiccup costs a new epoch
// unless it is waited out, and they come more often the more servers there are.
constexpr int64_t kServersPerUnitOfPatience = 300;
// A recovery should take at most 5 s, and needs half of that once the failure is known.
constexpr size_t kServersForFullPatience = 450;

constexpr Duration kInTouchFor = std::chrono::seconds(10);  // Longer than from one hail to the next (routes.cpp).

}  // namespace

Context::Context(Environment environment, NodeConfig node_config)
    : Environment(environment),
      config(std::move(node_config)),
      self(id_of(config.self)),
      random(config.seed),
      incarnation(random() | 1),
      patience(config.timing.suspicion),
      routes(self, config.direct_up_to, clock,
             [this](ServerId to, pb::Frame frame) { send(to, Lane::control, std::move(frame)); }) {}

void Context::event(const char* name) const {
  if (config.on_event) config.on_event(name);
}

pb::Contact contact_of(const pb::Server& server) {
  pb::Contact contact;
  contact.set_server(id_of(server));
  contact.set_address(server.address());
  return contact;
}

pb::Contact contact_of(const pb::Standing& standing) {
  pb::Contact contact = contact_of(standing.server());
  contact.set_incarnation(standing.incarnation());
  return contact;
}

pb::Contact Context::contact() const { return contact_of(config.self); }

void Context::meet(const pb::Contact& contact) {
  if (contact.server() != self && !contact.address().empty()) network.set_address(contact.server(), contact.address());
}

void Context::sight(const pb::Standing& standing) {
  const pb::Contact contact = contact_of(standing.server());
  meet(contact);
  Sighting& sighting = sightings[contact.server()];
  sighting = {contact, standing.incarnation(), now(), sighting.sponsor};
}

bool Context::in_touch(ServerId server) const {
  const auto last = last_packets.find(server);
  return last != last_packets.end() && now() - last->second < kInTouchFor;
}

void Context::send(ServerId to, Lane lane, pb::Frame frame, SharedBytes body) {
  frame.set_pool(config.pool);
  frame.set_founding(founding);
  frame.set_incarnation(incarnation);
  Packet packet{frame.SerializeAsString(), std::move(body)};
  if (to == self) {
    clock.after({}, [this, lane, packet = std::move(packet)] { deliver(self, lane, packet); });
  } else {
    network.send(to, lane, std::move(packet));
  }
}

void Context::notify(ServerId to, const pb::Notice& notice, Lane lane) {
  send(to, lane, {}, share(notice.SerializeAsString()));
}

void Context::notify_by_route(ServerId to, const pb::Notice& notice) {
  notify_through(routes.next_hop(to), to, notice);
}

void Context::notify_through(ServerId hop, ServerId to, const pb::Notice& notice) {
  pb::Frame frame;
  if (hop != to) frame.set_destination(to);
  send(hop, Lane::control, std::move(frame), share(notice.SerializeAsString()));
}

void Context::attempt(Queue queue, Task job, std::function<void(const std::exception_ptr&)> done) {
  const auto failure = std::make_shared<std::exception_ptr>();
  workers.submit(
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

Duration Context::least_patience(size_t pool_size) const {
  const Duration unit = config.timing.suspicion;
  return unit + unit * static_cast<int64_t>(std::min(pool_size, kServersForFullPatience)) / kServersPerUnitOfPatience;
}

void Context::set_patience_ms(uint32_t milliseconds) {
  const Duration least = config.timing.suspicion;
  patience = std::clamp<Duration>(std::chrono::milliseconds(milliseconds), least, kMostPatience * least);
}

uint32_t Context::patience_ms() const {
  return static_cast<uint32_t>(std::chrono::duration_cast<std::chrono::milliseconds>(patience).count());
}

}  // namespace driftwell
