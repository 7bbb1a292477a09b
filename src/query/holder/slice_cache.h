// Slices of committed steps, rebuilt from the store and kept in memory while they are being asked about. A later step
// is rolled forward from an earlier one that is here, which is far cheaper than starting from the base.
#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "query/holder/cached_slice.h"
#include "query/watch.h"

namespace driftwell {

// Any thread.
class SliceCache {
 public:
  SliceCache(const ViewWatch& watch, Store& store, uint64_t most_bytes);

  enum class Use {
    ahead,    // Nobody has asked for it yet.
    passing,  // It may be used up to roll a later step forward.
    lasting,  // It is copied instead.
  };
  // Blocks, and throws as Store::load does.
  std::shared_ptr<const CachedSlice> get(const Physics& physics, SliceId slice, const Version& version, Use use);

  bool is_in_demand(SliceId slice);
  // Gets a version ready beside the one that is being asked about, if there is room. Blocks.
  void prepare(const Physics& physics, SliceId slice, const Version& version);

  // Forgets slices that have not been used lately, and returns whether any are left.
  bool sweep();

 private:
  using Name = std::pair<SliceId, Version>;
  struct Entry {
    std::shared_ptr<CachedSlice> slice;
    Instant used{};
    Use use = Use::ahead;  // The strongest so far.
    unsigned readers = 0;
  };

  using Entries = std::map<Name, Entry>;

  std::shared_ptr<const CachedSlice> lend(const Name& name, Use use);
  Entries::iterator predecessor(const Name& name);
  uint64_t bytes_held() const;
  std::optional<SliceState> take_start(const Name& name, Use use, std::unique_lock<std::mutex>& lock);
  void make_room(SliceId newcomer);

  const ViewWatch& watch_;
  Store& store_;
  const uint64_t most_bytes_;
  std::mutex mutex_;
  std::condition_variable loaded_;
  Entries entries_;
  std::set<SliceId> loading_;
};

}  // namespace driftwell
