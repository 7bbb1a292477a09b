#include "cluster/driver/vote_balance.h"

#include <algorithm>
#include <utility>

#include "cluster/catalog/guests.h"
#include "cluster/consensus/quorum.h"

namespace driftwell {
namespace {

constexpr Duration kTimeToJoin = std::chrono::minutes(2);
constexpr Duration kAsksWithin = std::chrono::seconds(10);  // A server that still wants to join.

using Votes = std::map<std::string, size_t>;  // Of each lab that has any.

bool may_have(const std::string& lab, const Votes& votes, const pb::ClusterConfig& config) {
  size_t total = 0;
  for (const auto& entry : votes) total += entry.second;
  if (votes.at(lab) == 1 || 2 * votes.at(lab) < total) return true;
  const auto oldest = std::ranges::find_if(config.members(), [](const auto& member) { return has_vote(member); });
  return votes.size() <= 2 && (oldest == config.members().end() || oldest->server().lab() == lab);
}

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

  Votes votes{{server.lab(), 1}};
  for (const pb::MemberEntry& member : config.members()) {
    if (has_vote(member)) ++votes[member.server().lab()];
  }
  for (const auto& [id, other] : newcomers_) {
    if (other.is_admitted) ++votes[other.lab];
  }
  newcomer.is_admitted = may_have(server.lab(), votes, config);
  // Three labs with one server each can grow only by two servers at once.
  for (auto& [id, other] : newcomers_) {
    if (newcomer.is_admitted) break;
    if (other.is_admitted || other.lab == server.lab() || now > other.last_asked + kAsksWithin) continue;
    Votes with_both = votes;
    ++with_both[other.lab];
    newcomer.is_admitted = other.is_admitted =
        may_have(server.lab(), with_both, config) && may_have(other.lab, with_both, config);
  }
  if (newcomer.is_admitted) return Verdict::admit;
  return now < newcomer.first_asked + kTimeToJoin ? Verdict::wait : Verdict::refuse;
}

}  // namespace driftwell
