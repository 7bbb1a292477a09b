#include "cluster/leader/suspicions.h"

#include <algorithm>

namespace driftwell {
namespace {

// All in units of Timing::suspicion.
constexpr int kLongestBench = 32;
constexpr int kStrikesLast = 128;  // After the bench.
constexpr int kSuspicionTimeoutHalfLife = 16;
constexpr int kGrowthRest = 8;

constexpr size_t kServersPerBench = 12;

}  // namespace

void BrokenLinks::add(ServerId accuser, ServerId accused, Instant now) {
  accusations_.emplace(accuser, accused);
  since_ = since_.value_or(now);
}

// The greedy cover: the server with the most broken links first, and of two such the one that is more often accused.
std::map<ServerId, size_t> BrokenLinks::culprits(ServerId leader) const {
  std::map<ServerId, size_t> culprits;
  for (auto left = accusations_; !left.empty();) {
    std::map<ServerId, std::set<ServerId>> partners;
    std::map<ServerId, size_t> accusers;
    for (const auto& [accuser, accused] : left) {
      partners[accuser].insert(accused);
      partners[accused].insert(accuser);
      ++accusers[accused];
    }
    partners.erase(leader);
    if (partners.empty()) break;
    const auto guilt = [&](const auto& entry) { return std::pair(entry.second.size(), accusers[entry.first]); };
    const auto worst =
        std::max_element(partners.begin(), partners.end(), [&](auto& a, auto& b) { return guilt(a) < guilt(b); });
    culprits[worst->first] = worst->second.size();
    std::erase_if(left, [&](const auto& link) { return link.first == worst->first || link.second == worst->first; });
  }
  return culprits;
}

void Suspicions::suspect(ServerId server, uint64_t incarnation, size_t broken_links) {
  Record& record = records_[server];
  if (record.incarnation != incarnation) record = {incarnation};
  record.open = true;
  record.broken_links = broken_links;
  record.suspected = context_.now();
}

void Suspicions::sighted(ServerId server, uint64_t incarnation) {
  const auto found = records_.find(server);
  if (found == records_.end()) return;
  Record& record = found->second;
  if (record.incarnation != incarnation) return void(records_.erase(found));
  if (!std::exchange(record.open, false)) return;

  const Duration unit = context_.options.timing.suspicion;
  const Duration absence = context_.now() - record.suspected;
  if (record.broken_links == 0 && absence <= 2 * context_.suspicion_timeout) {
    context_.event("suspicion proved wrong");
    // Many servers that seem silent mean overload, which suspicion timeout cures. The same one again means a bad link.
    if (record.strikes == 0 || context_.now() >= next_growth_) {
      context_.suspicion_timeout = std::min(context_.suspicion_timeout * 4 / 3, kMaxSuspicionTimeout * unit);
      next_growth_ = context_.now() + kGrowthRest * unit;
    }
  }
  // One that stayed away was hung or cut off, and its links are not to blame.
  record.strikes += record.broken_links > 0 && absence <= 3 * context_.suspicion_timeout ? 2 : 1;
  if (record.strikes < 2) return;
  context_.event("server benched");
  // Each new try may hold up the whole pool again, and the larger that is, the less it misses one server.
  const int weight = 1 + static_cast<int>(pool_size_ / kServersPerBench);
  record.benched_until = context_.now() + std::min(1 << std::min(record.strikes, 8), kLongestBench) * weight * unit;
}

bool Suspicions::benched(ServerId server) const {
  const auto found = records_.find(server);
  return found != records_.end() && context_.now() < found->second.benched_until;
}

void Suspicions::tick(size_t pool_size) {
  pool_size_ = pool_size;
  const Duration unit = context_.options.timing.suspicion;
  const Instant now = context_.now();
  if (now - decayed_ < unit) return;
  decayed_ = now;
  const Duration least = context_.least_suspicion_timeout(pool_size);
  context_.suspicion_timeout = std::max(
      least, context_.suspicion_timeout - (context_.suspicion_timeout - least) * 2 / (3 * kSuspicionTimeoutHalfLife));
  std::erase_if(records_, [&](const auto& entry) {
    return now - std::max(entry.second.suspected, entry.second.benched_until) > kStrikesLast * unit;
  });
}

}  // namespace driftwell
