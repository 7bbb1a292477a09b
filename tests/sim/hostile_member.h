// A member that has been broken into. Its own server goes on running, so it votes, works and may lead. The attacker
// reads what that server receives, alters what it sends, and sends well-formed messages of its own, also in other
// servers' names. It has the member's key, and no other.
//
// It forges commits only if it is told to, and never forces. Those spoil steps, which no revocation undoes
// (docs/security.md).
#pragma once

#include <map>

#include "proto/cluster.pb.h"
#include "tests/sim/host.h"

namespace driftwell::sim {

class HostileMember {
 public:
  // Each seed uses some of the kinds of attack, or with `only` those that have this in their names. kFalseCommits is
  // used only if it is named, and then together with some of the others.
  static constexpr const char* kFalseCommits = "false commits";
  HostileMember(World& world, Host& host, const std::string& only);
  ~HostileMember() { world_.fabric.tap = earlier_tap_; }

  // Sends one message, or one to each of some servers.
  void attack();

 private:
  // The kinds of attack that send messages.
  void fence();
  void open_epoch();
  void report_failure();
  void accuse();
  void forge_audit();
  void forge_drain();
  void order_exit();
  void forge_join_request();
  void end_epoch();
  void name_latest_step();
  void write_to_etcd();
  void order_drops();
  void forge_entry();
  void forge_head();
  void forge_seat();
  void lead();
  void forge_commits();

  // Those that alter what the member's server sends.
  void intercept(ServerId from, ServerId to, Packet& packet);
  void overhear_round(const Packet& packet);
  void alter(const pb::Frame& frame, Packet& packet);
  void alter_poll_answers(pb::Answers& answers);
  void alter_round(pb::Round& round);
  void alter_standings(pb::Standings& standings);
  void alter_config(pb::ClusterConfig& config);

  bool uses(const std::string& kind) const { return kinds_.contains(kind); }
  const PoolView& view() const { return *view_; }
  Host& any_honest();
  // The member itself, or a server whose packet it claims to forward.
  ServerId any_origin();
  uint64_t any_number(uint64_t near);
  uint64_t any_later_generation();
  // The last head that it has seen, perhaps with another leader, term or beat.
  pb::Head any_head();
  // The next index, or one that is far ahead.
  uint64_t any_index();
  // It has an altered configuration, and fits the head.
  pb::Entry false_entry(const pb::Head& head, bool is_whole);
  void add_false_commits(pb::Entry& entry);
  // One honest server, the leader, or each of a random half or of all.
  std::vector<ServerId> any_victims();
  void send_round(const pb::Round& round, const std::vector<ServerId>& victims);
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
  std::map<uint64_t, pb::Method> calls_;  // Those that its server is to answer, by their numbers.
  uint64_t epoch_ = 0;
  pb::Head head_;

  uint64_t highest_generation_ = 0;
};

}  // namespace driftwell::sim
