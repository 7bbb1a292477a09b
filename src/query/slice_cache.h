// Slices of committed steps, rebuilt from the store and kept in memory while they are being asked about. A later step
// is rolled forward from an earlier one that is here, which is far cheaper than starting from the base.
#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "query/cached_slice.h"
#include "query/watch.h"

namespace driftwell {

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

}  // namespace driftwell
