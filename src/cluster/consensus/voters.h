// Keeps etcd's members as the leader wants them: up to five, in as many labs. It makes one change at a time, through
// etcd's own calls. A server joins as a learner, which has no vote, so one that fails to start endangers nothing.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/common/context.h"

namespace driftwell {

// What the leader knows of one server from its answers to the rounds.
struct Follower {
  pb::Standing standing;
  Instant asked{};        // When the round began that it answered last.
  Instant first_heard{};  // When the first answer of this incarnation came.
  bool is_suspected = false;
};
using Followers = std::map<ServerId, Follower>;

class Voters {
 public:
  explicit Voters(Context& context) : context_(context) {}

  // Begins the next change, if one is due. The leader's own member always stays.
  void review(const pb::ClusterConfig& config, const Followers& followers,
              const std::function<bool(ServerId)>& may_vote);

  // Their addresses, with the learner's. It is empty until etcd has first been asked.
  const std::map<ServerId, std::string>& servers() const { return servers_; }
  bool has_vote(ServerId server) const { return servers_.contains(server) && offer_.server() != server; }
  // The invitation to the learner, if there is one.
  const pb::Seat& offer() const { return offer_; }
  // Whether the servers have to be told of a change. It is true once for each.
  bool take_news() { return std::exchange(has_news_, false); }
  // How many learners in a row have not become voters.
  int failed_learners() const { return failed_learners_; }

 private:
  struct Failures {
    int count = 0;
    Instant last{};
  };

  bool is_alive(ServerId server, const Followers& followers) const;
  std::vector<const pb::Server*> choose(const pb::ClusterConfig& config, const Followers& followers,
                                        const std::function<bool(ServerId)>& may_vote) const;
  void review_learner(const EtcdMember& learner, const Followers& followers);
  void add(const pb::Server& server, uint64_t incarnation);
  void note_failure(ServerId server);
  Consensus::MembersCallback take_members(Task on_success = {});

  Context& context_;
  const Instant began_ = context_.now();
  std::optional<std::vector<EtcdMember>> members_;
  std::map<std::string, ServerId> by_address_;
  std::map<ServerId, std::string> servers_;
  pb::Seat offer_;
  Instant offered_{};
  std::map<ServerId, Failures> failures_;
  int failed_learners_ = 0;
  bool is_calling_ = false;
  bool has_news_ = false;
  Instant next_review_{};
  Lifetime lifetime_;
};

}  // namespace driftwell
