#include "cluster/consensus/voters.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/consensus/params.h"

namespace driftwell {

void Voters::review(const pb::ClusterConfig& config, const Followers& followers,
                    const std::function<bool(ServerId)>& may_vote) {
  if (is_calling_ || context_.now() < next_review_) return;
  next_review_ = context_.now() + context_.options.timing.suspicion / consensus::kRoundsPerTimeout;
  by_address_.clear();
  for (const pb::MemberEntry& member : config.members())
    by_address_[member.server().address()] = id_of(member.server());
  by_address_[context_.options.self.address()] = context_.self;
  if (!members_) return context_.consensus.list_members(take_members());

  const auto server_of = [&](const EtcdMember& member) {
    return by_address_.contains(member.address) ? by_address_.at(member.address) : 0;
  };
  for (const EtcdMember& member : *members_) {
    if (member.is_learner || server_of(member) == context_.self || is_alive(server_of(member), followers)) continue;
    context_.event("dead voter removed");
    return context_.consensus.remove(member.id, take_members());
  }
  const auto learner = std::ranges::find(*members_, true, &EtcdMember::is_learner);
  if (learner != members_->end()) return review_learner(*learner, followers);

  std::set<ServerId> wanted{context_.self};
  for (const pb::Server* server : choose(config, followers, may_vote)) {
    const ServerId id = *wanted.insert(id_of(*server)).first;
    if (!servers_.contains(id)) return add(*server, followers.at(id).standing.incarnation());
  }
  for (const EtcdMember& member : *members_) {
    if (!wanted.contains(server_of(member))) return context_.consensus.remove(member.id, take_members());
  }
}

bool Voters::is_alive(ServerId server, const Followers& followers) const {
  const auto found = followers.find(server);
  if (found == followers.end()) return false;
  const auto& [standing, asked, first_heard, is_suspected] = found->second;
  const bool is_recent =
      context_.now() - std::max(asked, began_) < consensus::kVoterLostAfter * context_.suspicion_timeout;
  return is_recent && (standing.runs_etcd() || asked == Instant{});
}

// The voters beside the leader, from as many labs and machines as can be: four if there are that many labs, else two.
std::vector<const pb::Server*> Voters::choose(const pb::ClusterConfig& config, const Followers& followers,
                                              const std::function<bool(ServerId)>& may_vote) const {
  std::vector<std::pair<std::tuple<bool, bool, int>, const pb::Server*>> candidates;
  for (const pb::MemberEntry& member : config.members()) {
    const ServerId id = id_of(member.server());
    const auto follower = followers.find(id);
    if (id == context_.self || follower == followers.end()) continue;
    const pb::Standing& standing = follower->second.standing;
    const Failures failures = failures_.contains(id) ? failures_.at(id) : Failures{};
    const int rest = std::min(failures.count * failures.count, consensus::kLongestRestOfAVoter);
    const bool is_seated = servers_.contains(id);
    const bool is_ready = standing.follows() && standing.caught_up() && !follower->second.is_suspected &&
                          context_.now() >= failures.last + rest * context_.suspicion_timeout;
    const bool is_unfit = follower->second.asked != Instant{} && !standing.is_fit();
    if (!(is_seated || is_ready) || is_unfit || !may_vote(id)) continue;
    // The next leader is one of the voters, so fast servers are preferred.
    candidates.push_back({{!has_whole_core(standing.cpu_share()), !is_seated, failures.count}, &member.server()});
  }
  std::ranges::stable_sort(candidates, {}, [](const auto& candidate) { return candidate.first; });

  std::vector<const pb::Server*> chosen;
  std::set<std::string> labs{context_.options.self.lab()};
  std::set<std::string> machines{context_.options.self.machine()};
  const auto seat = [&](size_t most, bool needs_own_lab) {
    for (const auto& [drawbacks, server] : candidates) {
      if (chosen.size() >= most || machines.contains(server->machine())) continue;
      if (!labs.insert(server->lab()).second && needs_own_lab) continue;
      machines.insert(server->machine());
      chosen.push_back(server);
    }
  };
  seat(4, true);
  if (chosen.size() == 3) chosen.pop_back();
  seat(2, false);
  return chosen;
}

// A learner that an earlier leader added was never offered to any process that this leader knows of.
void Voters::review_learner(const EtcdMember& learner, const Followers& followers) {
  const int patience = consensus::kTimeToJoinEtcd * std::min(failed_learners_ + 1, consensus::kMaxPatienceWithALearner);
  if (learner.id != offer_.member() || context_.now() - offered_ > patience * context_.suspicion_timeout) {
    if (offer_.server() != 0) note_failure(offer_.server());
    offer_.Clear();
    return context_.consensus.remove(learner.id, take_members());
  }
  const auto follower = followers.find(offer_.server());
  if (follower == followers.end() || follower->second.asked < offered_ || !follower->second.standing.runs_etcd())
    return;
  context_.consensus.promote(learner.id, take_members([this] {
                               context_.event("voter added");
                               failed_learners_ = 0;
                             }));
}

void Voters::add(const pb::Server& server, uint64_t incarnation) {
  context_.consensus.add_learner(server.address(), take_members([this, server, incarnation] {
                                   spdlog::info("{} is invited to vote in etcd", server.name());
                                   offer_.Clear();
                                   offer_.set_server(id_of(server));
                                   offer_.set_incarnation(incarnation);
                                   offered_ = context_.now();
                                   for (const EtcdMember& member : *members_) {
                                     if (member.is_learner) offer_.set_member(member.id);
                                     pb::Seat::Member& wire = *offer_.add_members();
                                     wire.set_id(member.id);
                                     wire.set_address(member.address);
                                     wire.set_is_learner(member.is_learner);
                                   }
                                 }));
}

void Voters::note_failure(ServerId server) {
  context_.event("learner did not join");
  failures_[server] = {failures_[server].count + 1, context_.now()};
  ++failed_learners_;
}

// A call that has failed may still take effect, so the list must then be read again.
Consensus::MembersCallback Voters::take_members(Task on_success) {
  is_calling_ = true;
  return lifetime_.guard([this, on_success = std::move(on_success)](std::optional<std::vector<EtcdMember>> members) {
    is_calling_ = false;
    const bool was_unknown = !std::exchange(members_, std::move(members));
    if (!members_) return;
    if (on_success) on_success();
    if (std::ranges::none_of(*members_, &EtcdMember::is_learner)) offer_.Clear();
    std::map<ServerId, std::string> servers;
    for (const EtcdMember& member : *members_) {
      if (by_address_.contains(member.address)) servers[by_address_.at(member.address)] = member.address;
    }
    has_news_ |= std::exchange(servers_, servers) != servers;
    if (!was_unknown) next_review_ = {};
  });
}

}  // namespace driftwell
