#include "cluster/consensus/context.h"

#include <algorithm>

#include "cluster/consensus/params.h"

namespace driftwell {

Context::Context(Environment environment, NodeOptions node_options)
    : Environment(environment),
      options(std::move(node_options)),
      self(id_of(options.self)),
      random(options.seed),
      incarnation(net.overlay.incarnation()),
      suspicion_timeout(options.timing.suspicion) {}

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

std::vector<net::Member> members_of(const pb::ClusterConfig& config) {
  std::vector<net::Member> members;
  for (const pb::MemberEntry& member : config.members())
    members.push_back({id_of(member.server()), member.server().lab()});
  return members;
}

void Context::meet(const pb::Contact& contact) { net.overlay.set_address(contact.server(), contact.address()); }

void Context::notify(ServerId to, const pb::Datagram& datagram, Lane lane, net::SendOptions how) {
  pb::Frame frame;
  frame.set_datagram(true);
  net.overlay.send(to, lane, std::move(frame), share(datagram.SerializeAsString()), how);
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
        } catch (const std::exception& error) {
          *failure = std::make_exception_ptr(Error("{}", error.what()));
        }
      },
      [failure, done = std::move(done)] { done(*failure); });
}

bool has_whole_core(const pb::NodeStatus& node_status) {
  return !(node_status.cpu_share() > 0 && node_status.cpu_share() < 1);
}

void Context::set_suspicion_timeout_ms(uint32_t milliseconds) {
  const Duration least = options.timing.suspicion;
  suspicion_timeout =
      std::clamp<Duration>(std::chrono::milliseconds(milliseconds), least, election::kMaxTimeoutUnits * least);
}

uint32_t Context::suspicion_timeout_ms() const {
  return static_cast<uint32_t>(std::chrono::duration_cast<std::chrono::milliseconds>(suspicion_timeout).count());
}

}  // namespace driftwell
