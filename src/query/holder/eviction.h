// Makes room in the cache for one more sorted slice of this server's own, at the cost of those of the oldest steps.
//
// Visitors may stay on those steps for minutes. To write a slice costs less than to rebuild it once, so it is written.
// But on a disk that is short of room, a base that is larger than its log is written only for a busy slice. Any other
// stays as a log, which is indexed now so that no list of IDs has to wait for that.
#pragma once

#include <memory>
#include <vector>

#include "query/holder/slice_cache.h"

namespace driftwell {

class Eviction {
 public:
  // On the loop. `key` names the new slice, and `is_pinned` says whether its own step is or soon will be. With
  // `spares_disk`, only busy slices are written.
  Eviction(SliceCache& cache, Store& store, const Physics& physics, const SliceKey& key, uint64_t particles,
           bool is_pinned, bool spares_disk);
  // Blocks, on any thread.
  void run(const std::shared_ptr<ServedSlice>& built);
  // On the loop. Puts the new slice into the cache.
  void finish(const std::shared_ptr<ServedSlice>& built);

 private:
  struct Leaving {
    SliceKey key;
    std::shared_ptr<ServedSlice> slice;  // Null for the new one.
    SliceKey base;
    std::shared_ptr<IndexedLog> log;  // Null if the slice is to be written.
  };

  void add(const SliceKey& key, const Physics& physics);

  SliceCache& cache_;
  Store& store_;
  const SliceKey key_;
  const bool spares_disk_;
  std::vector<Leaving> leaving_;
  bool has_room_ = false;
};

}  // namespace driftwell
