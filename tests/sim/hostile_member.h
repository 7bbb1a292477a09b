// A member that has been broken into. Its own server goes on running, so it votes, works and may lead. The attacker
// reads what that server receives, alters what it sends, and sends well-formed messages of its own, also in other
// servers' names. It has the member's key, and no other.
//
// It does not forge commits or forces. Those spoil steps, which no revocation undoes (docs/concepts/security.md).
#pragma once

#include <map>

#include "proto/cluster.pb.h"
#include "tests/sim/host.h"

namespace driftwell::sim {

class HostileMember {
 public:
  // Each seed uses some of the kinds of attack, or with `only` those that have this in their names.
  HostileMember(World& world, Host& host, const std::string& only);
  ~HostileMember() { world_.fabric.tap = earlier_tap_; }

  // Sends one message, or one to each of some servers.
  void attack();

 private:
  // The kinds of attack that send messages.
  void prepare();
  void report_failure();
  void accuse();
  void forge_audit();
  void forge_drain();
  void order_exit();
  void forge_join_request();
  void end_epoch();
  void name_latest_step();
  void order_drops();
  void forge_append();

  // Those that alter what the member's server sends.
  void intercept(ServerId from, ServerId to, Packet& packet);
  void alter(const pb::Frame& frame, Packet& packet);
  void alter_poll_answers(pb::Answers& answers);
  void alter_config(pb::ClusterConfig& config);

  bool uses(const std::string& kind) const { return kinds_.contains(kind); }
  const PoolView& view() const { return *view_; }
  Host& any_honest();
  // The member itself, or a server whose packet it claims to forward.
  ServerId any_origin();
  uint64_t any_number(uint64_t near);
  void send(ServerId origin, ServerId to, pb::Frame frame, const Bytes& body, Lane lane = Lane::control);
  void notify(ServerId origin, ServerId to, const pb::Datagram& datagram);
  void call(ServerId origin, ServerId to, pb::Method method, const Bytes& request);
  void ask_as_tree(ServerId to, pb::Method method, const Bytes& question);

  World& world_;
  Chance& chance_;
  Host& host_;
  decltype(Fabric::tap) earlier_tap_;
  std::set<std::string> kinds_;
  std::vector<std::pair<std::string, void (HostileMember::*)()>> attacks_;
  std::shared_ptr<const PoolView> view_;

  // What it has learnt from the packets that came its way.
  std::map<ServerId, uint64_t> incarnations_;
  std::set<uint64_t> polls_;   // The numbers of the calls that its server is to answer,
  std::set<uint64_t> copies_;  // and of those that ask it for a slice.
  pb::Append last_append_;
  uint64_t epoch_ = 0;

  uint64_t highest_epoch_ = 0;
  std::map<std::pair<uint64_t, ServerId>, uint64_t> forged_messages_;  // For each epoch and receiver.
};

}  // namespace driftwell::sim
