// Slices of committed steps, rebuilt from the store and kept in memory while they are being asked about. A later step
// is rolled forward from an earlier one that is here, which is far cheaper than starting from the base.
#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>

#include "query/watch.h"
#include "store/store.h"

namespace driftwell {

class CachedSlice {
 public:
  explicit CachedSlice(SliceState state) : state_(std::move(state)) {}

  const Particles& particles() const { return state_.particles; }
  // The indices of those of `ids` that are here. Any thread.
  std::vector<uint32_t> find(std::span<const uint64_t> ids) const;

 private:
  friend class SliceCache;

  SliceState state_;
  mutable std::once_flag indexed_;
  mutable std::vector<uint32_t> table_;  // Made when first needed.
};

// Any thread.
class SliceCache {
 public:
  SliceCache(const ViewWatch& watch, Store& store, uint64_t most_bytes);

  // Blocks, and throws as Store::load does. A `lasting` slice is copied, not used up, to roll a later one forward.
  std::shared_ptr<const CachedSlice> get(const Physics& physics, SliceId slice, const Version& version, bool lasting);

  // Forgets slices that have not been used lately, and returns whether any are left.
  bool sweep();

 private:
  using Name = std::pair<SliceId, Version>;
  struct Entry {
    std::shared_ptr<CachedSlice> slice;
    Instant used{};
    bool lasting = false;
    unsigned readers = 0;
  };

  std::shared_ptr<const CachedSlice> lend(const Name& name, bool lasting);
  std::optional<SliceState> take_start(const Name& name, std::unique_lock<std::mutex>& lock);
  void make_room(SliceId newcomer);

  const ViewWatch& watch_;
  Store& store_;
  const uint64_t most_bytes_;
  std::mutex mutex_;
  std::condition_variable loaded_;
  std::map<Name, Entry> entries_;
  std::set<SliceId> loading_;
};

// Spreads IDs evenly, whatever pattern they have (the finaliser of SplitMix64). Subsamples depend on it.
constexpr uint64_t scatter_id(uint64_t id) {
  id += 0x9e3779b97f4a7c15;
  id = (id ^ id >> 30) * 0xbf58476d1ce4e5b9;
  id = (id ^ id >> 27) * 0x94d049bb133111eb;
  return id ^ id >> 31;
}

}  // namespace driftwell
