#include "env/memory_account.h"

#include <algorithm>
#include <chrono>
#include <thread>
#include <utility>

namespace driftwell {
namespace {

// Shares of the limit. The caches fill the memory up to the first. Free memory goes back to the system from the second
// on. A heap with 1 GB of changing slices had gaps of half as much, and to give them back costs page faults later.
constexpr double kAim = 0.75, kTrimAbove = 0.88;
// A cache follows the account within 0.2 s. A step that is blocked for about a second gets its server left out.
constexpr std::chrono::milliseconds kLongestWaitForRoom(400), kLookAgainAfter(10);
// One errand and one slice that is being sorted take this much within a measurement, however small the server is.
constexpr uint64_t kLeastHeadroom = 60'000'000;
constexpr uint64_t kBytesWorthATrim = 32 << 20;

uint64_t part(double share, uint64_t bytes) { return static_cast<uint64_t>(share * static_cast<double>(bytes)); }
uint64_t excess(uint64_t bytes, uint64_t over) { return bytes - std::min(bytes, over); }

}  // namespace

MemoryAccount& MemoryAccount::of_process() {
  static MemoryAccount account;
  return account;
}

void MemoryAccount::Claim::set(uint64_t bytes) {
  const uint64_t before = std::exchange(bytes_, bytes);
  account_.claimed_[static_cast<size_t>(use_)] += bytes - before;
}

void MemoryAccount::Claim::await_room() {
  const auto is_short = [this] {
    return std::ranges::any_of(std::array{MemoryUse::answers, MemoryUse::work, MemoryUse::queries},
                               [this](MemoryUse later) { return account_.must_make_way(later); });
  };
  const auto deadline = std::chrono::steady_clock::now() + kLongestWaitForRoom;
  while (!has_waited_in_vain_ && is_short() && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(kLookAgainAfter);
  has_waited_in_vain_ = is_short();
}

uint64_t MemoryAccount::all_claimed() const {
  uint64_t all = 0;
  for (const std::atomic<uint64_t>& bytes : claimed_) all += bytes;
  return all;
}

uint64_t MemoryAccount::room_for(MemoryUse use) const {
  const uint64_t limit = limit_;
  if (limit == 0) return UINT64_MAX;
  uint64_t taken = unclaimed_;
  for (size_t earlier = 0; earlier < static_cast<size_t>(use); ++earlier) taken += claimed_[earlier];
  return std::max(excess(part(kAim, limit), taken), part(sure_share(use), limit));
}

bool MemoryAccount::can_afford(uint64_t bytes) const {
  const uint64_t limit = limit_;
  const uint64_t spare_slices = excess(claimed(MemoryUse::queries), part(sure_share(MemoryUse::queries), limit));
  return limit == 0 || excess(all_claimed() + unclaimed_ + bytes, spare_slices) <= part(kTrimAbove, limit);
}

bool MemoryAccount::must_make_way(MemoryUse use) const {
  uint64_t lasting = 0;  // Once the later uses have made way.
  for (size_t index = 0; index < claimed_.size(); ++index) {
    const auto other = static_cast<MemoryUse>(index);
    lasting += other <= use ? claimed(other) : std::min(claimed(other), room_for(other));
  }
  return claimed(use) > room_for(use) && lasting > part(kTrimAbove, limit_);
}

// Memory that a cache has freed stays resident. If it counted as unclaimed, each cut would call for the next. So that
// figure rises only after a trim.
bool MemoryAccount::measured(uint64_t resident, uint64_t limit) {
  limit_ = limit;
  const uint64_t now_claimed = all_claimed();
  if (resident < part(kAim, limit)) unclaimed_ = std::min<uint64_t>(unclaimed_, excess(resident, now_claimed));
  most_claimed_ = std::max(most_claimed_, now_claimed);
  const bool has_freed_much = most_claimed_ - now_claimed > std::max(kBytesWorthATrim, now_claimed);
  return has_freed_much || resident > std::min(part(kTrimAbove, limit), excess(limit, kLeastHeadroom));
}

void MemoryAccount::trimmed(uint64_t resident) {
  most_claimed_ = all_claimed();
  unclaimed_ = excess(resident, most_claimed_);
}

}  // namespace driftwell
