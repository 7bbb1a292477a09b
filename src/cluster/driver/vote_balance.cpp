#include "cluster/driver/vote_balance.h"

#include <set>

#include "cluster/catalog/guests.h"
#include "cluster/consensus/quorum.h"

namespace driftwell {
namespace {

constexpr size_t kLeastOtherLabs = 3;
constexpr Duration kTimeToJoin = std::chrono::minutes(2);

}  // namespace

VoteBalance::Verdict VoteBalance::judge(const pb::ClusterConfig& config, const pb::Server& server, Instant now) {
  if (server.is_guest()) return Verdict::admit;
  std::erase_if(newcomers_, [&](const auto& entry) {
    return find_member(config, entry.first) || now > entry.second.last_asked + kTimeToJoin;
  });
  size_t own = 1, others = 0;
  std::set<std::string> other_labs;
  for (const pb::MemberEntry& member : config.members()) {
    if (!has_vote(member)) continue;
    const bool is_own = member.server().lab() == server.lab();
    ++(is_own ? own : others);
    if (!is_own) other_labs.insert(member.server().lab());
  }
  for (const auto& [id, other] : newcomers_) {
    if (id != server_id(server.name()) && other.is_admitted && other.lab == server.lab()) ++own;
  }
  Newcomer& newcomer = newcomers_.try_emplace(server_id(server.name()), Newcomer{.first_asked = now}).first->second;
  newcomer.lab = server.lab();
  newcomer.last_asked = now;
  newcomer.is_admitted = other_labs.size() < kLeastOtherLabs || own < others;
  if (newcomer.is_admitted) return Verdict::admit;
  return now < newcomer.first_asked + kTimeToJoin ? Verdict::wait : Verdict::refuse;
}

}  // namespace driftwell
