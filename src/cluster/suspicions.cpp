#include "cluster/suspicions.h"

#include <algorithm>

namespace driftwell {
namespace {

// All in units of Timing::suspicion.
constexpr int kLongestBench = 32;
constexpr int kStrikesLast = 128;
constexpr int kPatienceHalfLife = 16;
constexpr int kGrowthRest = 8;

}  // namespace

void Suspicions::suspect(ServerId server, uint64_t incarnation, bool long_silence) {
  Record& record = records_[server];
  if (record.incarnation != incarnation) record = {incarnation};
  record.open = true;
  record.long_silence = long_silence;
  record.suspected = context_.now();
}

void Suspicions::sighted(ServerId server, uint64_t incarnation) {
  const auto found = records_.find(server);
  if (found == records_.end()) return;
  Record& record = found->second;
  if (record.incarnation != incarnation) return void(records_.erase(found));
  if (!std::exchange(record.open, false)) return;

  const Duration unit = context_.config.timing.suspicion;
  if (context_.now() - record.suspected > 2 * context_.patience) return;  // It really was away.
  context_.event("suspicion proved wrong");
  // Many servers that seem silent mean overload, which patience cures. The same one again means a bad link.
  if (record.strikes == 0 || context_.now() >= next_growth_) {
    context_.patience = std::min(context_.patience * 4 / 3, kMostPatience * unit);
    next_growth_ = context_.now() + kGrowthRest * unit;
  }
  record.strikes += record.long_silence ? 2 : 1;
  if (record.strikes < 2) return;
  context_.event("server benched");
  record.benched_until = context_.now() + std::min(1 << std::min(record.strikes, 8), kLongestBench) * unit;
}

bool Suspicions::benched(ServerId server) const {
  const auto found = records_.find(server);
  return found != records_.end() && context_.now() < found->second.benched_until;
}

void Suspicions::tick(size_t pool_size) {
  const Duration unit = context_.config.timing.suspicion;
  const Instant now = context_.now();
  if (now - decayed_ < unit) return;
  decayed_ = now;
  const Duration least = context_.least_patience(pool_size);
  context_.patience = std::max(least, context_.patience - (context_.patience - least) * 2 / (3 * kPatienceHalfLife));
  std::erase_if(records_, [&](const auto& entry) { return now - entry.second.suspected > kStrikesLast * unit; });
}

}  // namespace driftwell
