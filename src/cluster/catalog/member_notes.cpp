#include "cluster/catalog/member_notes.h"

#include <algorithm>
#include <map>
#include <utility>

#include "cluster/consensus/quorum.h"

namespace driftwell {
namespace {

constexpr Duration kSeedsEvery = std::chrono::minutes(1);
constexpr size_t kSeeds = 8;

// From as many labs as possible. A guest goes without a removal, and would then look like a forgotten member.
std::vector<pb::Server> choose_seeds(const pb::ClusterConfig& config, ServerId self) {
  std::multimap<size_t, const pb::Server*> by_rank_in_lab;
  std::map<std::string, size_t> seen;
  for (const pb::MemberEntry& member : config.members()) {
    if (has_vote(member) && server_id(member.server().name()) != self)
      by_rank_in_lab.emplace(seen[member.server().lab()]++, &member.server());
  }
  std::vector<pb::Server> seeds;
  for (auto entry = by_rank_in_lab.begin(); entry != by_rank_in_lab.end() && seeds.size() < kSeeds; ++entry) {
    seeds.emplace_back().set_name(entry->second->name());
    seeds.back().set_address(entry->second->address());
  }
  return seeds;
}

}  // namespace

MemberNotes::Changes MemberNotes::update(const PoolView& view, Instant now) {
  std::erase_if(awaited_, [&](const pb::Server& seed) { return is_listed_or_removed(*view.config, seed.name()); });
  Changes changes;
  if (!view.caught_up) return changes;
  changes.has_new_members = std::exchange(config_, view.config) != view.config && take_members(*config_);
  if (now < next_seeds_) return changes;
  std::vector<pb::Server> seeds = choose_seeds(*view.config, view.self);
  if (seeds.empty()) return changes;
  next_seeds_ = now + kSeedsEvery;
  seeds.insert(seeds.end(), awaited_.begin(), awaited_.end());
  changes.seeds = std::move(seeds);
  return changes;
}

// Returns whether they have changed.
bool MemberNotes::take_members(const pb::ClusterConfig& config) {
  std::vector<std::string> members;
  for (const pb::MemberEntry& member : config.members()) members.push_back(member.server().name());
  if (members == members_) return false;
  // A revoked majority goes without a removal. As seeds, they would make this membership look old after a restart.
  const auto has_vanished = [&](const std::string& name) { return !is_listed_or_removed(config, name); };
  if (std::ranges::any_of(members_, has_vanished)) next_seeds_ = Instant::min();
  members_ = std::move(members);
  return true;
}

}  // namespace driftwell
