#include "query/holder/id_index.h"

#include <algorithm>

namespace driftwell {
namespace {

constexpr size_t kIdsPerBucket = 17;  // About one bucket in five is then full.
constexpr size_t kLookAhead = 16;

}  // namespace

IdIndex::IdIndex(size_t particles) : buckets_(particles / kIdsPerBucket + 1) {
  static_assert(sizeof(Bucket) == 64 && kIdsPerBucket < Bucket::kSlots);
}

void IdIndex::add(std::span<const uint64_t> ids, uint8_t block) {
  for (size_t i = 0; i < ids.size(); ++i) {
    if (i + kLookAhead < ids.size()) __builtin_prefetch(&buckets_[home(scatter_id(ids[i + kLookAhead]))]);
    const uint64_t hash = scatter_id(ids[i]);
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
    if (i + kLookAhead < ids.size()) __builtin_prefetch(&buckets_[home(scatter_id(ids[i + kLookAhead]))]);
    const uint64_t hash = scatter_id(ids[i]);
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
