// A pool of endpoints in one thread and in virtual time, for unit tests of the network layer and of its users.
#pragma once

#include <fmt/format.h>

#include <array>
#include <map>
#include <set>

#include "net/endpoint.h"

namespace driftwell::net {

class TestPool : public Clock {
 public:
  // The servers are numbered from 1, lab by lab.
  explicit TestPool(const std::vector<size_t>& lab_sizes) {
    for (size_t lab = 0; lab < lab_sizes.size(); ++lab) {
      for (size_t i = 0; i < lab_sizes[lab]; ++i) add(fmt::format("lab{:03}", lab));
    }
    announce();
  }

  Instant now() const override { return now_; }
  void after(Duration delay, Task task) override { tasks_.emplace(now_ + delay, std::move(task)); }

  void run(Duration duration) {
    const Instant end = now_ + duration;
    while (!tasks_.empty() && tasks_.begin()->first <= end) {
      auto next = tasks_.extract(tasks_.begin());
      now_ = next.key();
      next.mapped()();
    }
    now_ = end;
  }

  ServerId size() const { return static_cast<ServerId>(ports_.size()); }
  Endpoint& operator[](ServerId server) { return ports_.at(server).endpoint; }

  ServerId add(const std::string& lab) { return add(lab, size() + 1); }
  ServerId add(const std::string& lab, ServerId id) {
    ports_.try_emplace(id, *this, id);
    members_.push_back({id, lab});
    active.push_back(id);
    return id;
  }

  // Tells every server of the members, and of who is active.
  void announce() {
    for (auto& [id, port] : ports_) {
      port.endpoint.overlay.set_members(members_);
      port.endpoint.overlay.set_active(active, {});
    }
  }

  void refuse_call(ServerId from, ServerId to) { ports_.at(from).hangup(to); }
  void cut(ServerId a, ServerId b) { dead_links.insert({{a, b}, {b, a}}); }

  std::vector<ServerId> active;
  Duration latency = 1ms;
  std::set<ServerId> silent;                           // Nothing passes to or from these.
  std::set<std::pair<ServerId, ServerId>> dead_links;  // In one direction each.
  std::map<ServerId, std::set<ServerId>> contacts;     // To whom each server has sent directly.
  std::map<ServerId, Duration> expected_stalls;        // On everybody's links to these.
  std::set<ServerId> delivered;                        // Every transport claims to have reached these.
  // Sees each packet as it is sent, and returns whether it passes. May be unset.
  std::function<bool(ServerId from, ServerId to, const pb::Frame&, const SharedBytes& body)> filter;
  std::function<bool()> repeats;  // Whether the next packet that passes arrives twice. May be unset.

 private:
  struct Port final : Network {
    Port(TestPool& owner, ServerId id) : pool(owner), self(id), endpoint(owner, *this, {.self = id, .seed = id}) {}

    void set_address(ServerId, const std::string&) override {}
    void send(ServerId to, Lane lane, Packet packet) override { pool.carry(self, to, lane, std::move(packet)); }
    void on_packet(Lane lane, std::function<void(ServerId, Packet)> handler) override {
      handlers[static_cast<size_t>(lane)] = std::move(handler);
    }
    void on_hangup(std::function<void(ServerId)> handler) override { hangup = std::move(handler); }
    uint64_t bytes_sent() const override { return 0; }
    std::map<ServerId, Duration> expected_stalls() const override { return pool.expected_stalls; }
    bool has_delivered(ServerId peer) const override { return pool.delivered.contains(peer); }

    TestPool& pool;
    ServerId self;
    std::array<std::function<void(ServerId, Packet)>, kLanes> handlers;
    std::function<void(ServerId)> hangup;
    Endpoint endpoint;
  };

  void carry(ServerId from, ServerId to, Lane lane, Packet packet) {
    contacts[from].insert(to);
    if (silent.contains(from) || silent.contains(to) || dead_links.contains({from, to})) return;
    if (pb::Frame frame; filter && frame.ParseFromString(packet.head) && !filter(from, to, frame, packet.body)) return;
    const auto deliver = [this, from, to, lane, packet = std::move(packet)] {
      ports_.at(to).handlers[static_cast<size_t>(lane)](from, packet);
    };
    after(latency, deliver);
    if (repeats && repeats()) after(2 * latency, deliver);
  }

  Instant now_ = 1h;
  std::multimap<Instant, Task> tasks_;
  std::vector<Member> members_;
  std::map<ServerId, Port> ports_;
};

}  // namespace driftwell::net
