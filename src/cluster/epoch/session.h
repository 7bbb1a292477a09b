// One server's part in one epoch, from its promise until the next one. It follows the leader's plans and decrees,
// passes them down the relay tree, and sorts the epoch's other messages.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cluster/epoch/complaints.h"
#include "cluster/epoch/pipeline.h"
#include "cluster/epoch/relay.h"
#include "cluster/server/witness.h"

namespace driftwell {

class Session {
 public:
  struct Handlers {
    Task accepted;                                   // A decree is on this server's disk.
    std::function<void(const pb::Decree&)> settled;  // It is on everyone's.
    std::function<void(pb::Up)> top;                 // For the leader.
    std::function<void(const std::exception_ptr&)> disk_failed;
  };
  struct Parts {
    Context& context;
    Witness& witness;
    Keeper& keeper;
    Workshop& workshop;
    Auditor& auditor;
  };
  Session(Parts parts, Epoch epoch, ServerId leader, Handlers handlers);

  Epoch epoch() const { return team_.epoch; }
  ServerId leader() const { return leader_; }
  // It is open from its first plan until the way to the leader is lost.
  bool open() const { return !closed_ && !team_.layouts.empty(); }
  bool closed() const { return closed_; }
  // A decree of this epoch has been settled, so its leader had a majority.
  bool confirmed() const { return confirmed_; }
  Instant last_heard() const;
  std::shared_ptr<const Plan> plan() const;
  const Obstacle& obstacle() const { return obstacle_; }
  void clear_obstacle() { obstacle_ = {}; }

  void receive(ServerId from, Lane lane, const pb::Frame& frame, const SharedBytes& body);
  // The leader's own way in.
  void announce(pb::Message message);
  void stored();
  void fail(const std::exception_ptr& failure);
  void complain(pb::Complaint complaint);
  // Tells the servers under this one to close too.
  void close();
  void close_if_parent(ServerId server);
  void hangup(ServerId server);
  void follow_detour(ServerId server, ServerId go_between) { team_.links.follow_detour(server, go_between); }
  void count_forwarded(ServerId to, size_t bytes) { team_.links.count_forwarded(to, bytes); }
  void tick(bool was_paused);

 private:
  void dispatch(ServerId from, pb::Message message, SharedBytes payload = nullptr);
  void take_plans();
  void take_plan(const pb::Go& go);
  void begin(Step step);
  void pass_on(const pb::Go& go, const Layout& layout, const Layout* before);
  void take_decree(pb::Decree decree);
  void settle(uint64_t number, bool pass_on);
  void watch_neighbours();
  bool has_left(ServerId server) const;
  void suspect(ServerId server, bool long_silence);
  void report(pb::Up up);

  Parts parts_;
  const ServerId leader_;
  Handlers handlers_;
  Team team_;
  Relay relay_;
  Complaints complaints_;
  std::unique_ptr<Pipeline> pipeline_;

  pb::Go::Start start_;
  Obstacle obstacle_;
  std::map<ServerId, pb::Contact> contacts_;
  std::map<Step, pb::Go> early_plans_;
  std::vector<std::pair<ServerId, pb::Message>> early_work_;  // What came before the first plan.
  std::optional<pb::Decree> unsettled_;
  std::shared_ptr<const Plan> settled_plan_;
  Instant opened_{};
  bool confirmed_ = false;
  bool closed_ = false;
  Lifetime lifetime_;
};

}  // namespace driftwell
