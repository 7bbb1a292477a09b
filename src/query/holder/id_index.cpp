#include "query/holder/id_index.h"

#include <algorithm>

namespace driftwell {
namespace {

constexpr size_t kIdsPerBucket = 17;  // About one bucket in five is then full.
constexpr size_t kLookAhead = 16;

// Scattered twice, since earlier versions chose their samples by scatter_id itself, and a run may begin from one.
uint64_t index_hash(uint64_t id) { return scatter_id(scatter_id(id)); }

}  // namespace

IdIndex::IdIndex(size_t particles) : buckets_(particles / kIdsPerBucket + 1) {
  static_assert(sizeof(Bucket) == 64 && kIdsPerBucket < Bucket::kSlots);
}

void IdIndex::add(std::span<const uint64_t> ids, uint8_t block) {
  for (size_t i = 0; i < ids.size(); ++i) {
    if (i + kLookAhead < ids.size()) __builtin_prefetch(&buckets_[home(index_hash(ids[i + kLookAhead]))]);
    const uint64_t hash = index_hash(ids[i]);
    size_t place = home(hash);
    while (buckets_[place].used == Bucket::kSlots) place = after(place);
    Bucket& bucket = buckets_[place];
    bucket.fingerprints[bucket.used] = static_cast<uint16_t>(hash);
    bucket.blocks[bucket.used++] = block;
  }
}

std::vector<IdIndex::Hit> IdIndex::find(std::span<const uint64_t> ids) const {
  std::vector<Hit> hits;
  for (size_t i = 0; i < ids.size(); ++i) {
    if (i + kLookAhead < ids.size()) __builtin_prefetch(&buckets_[home(index_hash(ids[i + kLookAhead]))]);
    const uint64_t hash = index_hash(ids[i]);
    for (size_t place = home(hash);; place = after(place)) {
      const Bucket& bucket = buckets_[place];
      for (size_t slot = 0; slot < bucket.used; ++slot) {
        if (bucket.fingerprints[slot] == static_cast<uint16_t>(hash)) hits.push_back({bucket.blocks[slot], ids[i]});
      }
      if (bucket.used < Bucket::kSlots) break;
    }
  }
  std::sort(hits.begin(), hits.end());
  return hits;
}

}  // namespace driftwell
