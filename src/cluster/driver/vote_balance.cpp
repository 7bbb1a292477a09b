#include "cluster/driver/vote_balance.h"

#include <algorithm>
#include <utility>

#include "cluster/catalog/guests.h"
#include "cluster/consensus/quorum.h"

namespace driftwell {
namespace {

constexpr Duration kTimeToJoin = std::chrono::minutes(2);
constexpr Duration kAsksWithin = std::chrono::seconds(10);  // A server that still wants to join.

}  // namespace

VoteBalance::Verdict VoteBalance::judge(const pb::ClusterConfig& config, const pb::Server& server, Instant now) {
  if (server.is_guest()) return Verdict::admit;
  std::erase_if(newcomers_, [&](const auto& entry) {
    return find_member(config, entry.first) || now > entry.second.last_asked + kTimeToJoin;
  });
  Newcomer& newcomer = newcomers_.try_emplace(server_id(server.name()), Newcomer{.first_asked = now}).first->second;
  newcomer.is_admitted &= std::exchange(newcomer.lab, server.lab()) == server.lab();
  newcomer.last_asked = now;
  if (newcomer.is_admitted) return Verdict::admit;

  LabVotes votes = votes_of_labs(config);
  ++votes[server.lab()];
  for (const auto& [id, other] : newcomers_) {
    if (other.is_admitted) ++votes[other.lab];
  }
  newcomer.is_admitted = may_have_votes(server.lab(), votes, config);
  // Three labs with one server each can grow only by two servers at once.
  for (auto& [id, other] : newcomers_) {
    if (newcomer.is_admitted) break;
    if (other.is_admitted || other.lab == server.lab() || now > other.last_asked + kAsksWithin) continue;
    if (other.last_asked < newcomer.first_asked) continue;  // If it still runs, its next request finds this one.
    LabVotes with_both = votes;
    ++with_both[other.lab];
    newcomer.is_admitted = other.is_admitted =
        may_have_votes(server.lab(), with_both, config) && may_have_votes(other.lab, with_both, config);
  }
  if (newcomer.is_admitted) return Verdict::admit;
  return now < newcomer.first_asked + kTimeToJoin ? Verdict::wait : Verdict::refuse;
}

void VoteBalance::review(const pb::ClusterConfig& config, const Participants& participants, Instant now) {
  if (newcomers_.empty()) return;
  for (const pb::MemberEntry& member : config.members()) newcomers_.erase(server_id(member.server().name()));
  std::map<ServerId, std::string> admitted;
  for (auto& [id, newcomer] : newcomers_) {
    if (participants.contains(id)) newcomer.last_asked = now;
    newcomer.is_admitted &= now <= newcomer.last_asked + kAsksWithin;
    if (newcomer.is_admitted) admitted[id] = newcomer.lab;
  }
  for (const ServerId id : outvoting_newcomers(config, votes_of_labs(config), admitted))
    newcomers_.at(id).is_admitted = false;
}

}  // namespace driftwell
