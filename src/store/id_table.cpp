#include "store/id_table.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "world/vectorized.h"

namespace driftwell {
namespace {

constexpr size_t kIdsPerBucket = 8;
constexpr size_t kComparedAtOnce = 16;  // Nearly every bucket has fewer.

// Scattered twice, since earlier versions chose their samples by scatter_id itself, and a run may begin from one.
uint64_t hash(uint64_t id) { return scatter_id(scatter_id(id)); }

}  // namespace

IdTable::IdTable(std::span<const uint64_t> ids, size_t block_particles)
    : block_mask_(std::bit_ceil(ids.size() / block_particles + 1) - 1),
      starts_(ids.size() / kIdsPerBucket + 2),
      entries_(ids.size() + kComparedAtOnce) {
  for (const uint64_t id : ids) ++starts_[bucket_of(hash(id))];
  std::inclusive_scan(starts_.begin(), starts_.end(), starts_.begin());
  for (uint32_t block = 0; block * block_particles < ids.size(); ++block) {
    const auto rest = ids.subspan(block * block_particles);
    for (const uint64_t id : rest.first(std::min(block_particles, rest.size()))) {
      entries_[--starts_[bucket_of(hash(id))]] = (static_cast<uint32_t>(hash(id)) & ~block_mask_) | block;
    }
  }
}

std::vector<IdTable::Hit> IdTable::find(std::span<const uint64_t> ids) const {
  std::vector<Hit> hits;
  vectorized([&] {
    const uint32_t mask = block_mask_;
    for (const uint64_t id : ids) {
      const size_t bucket = bucket_of(hash(id)), size = starts_[bucket + 1] - starts_[bucket];
      const uint32_t* const entries = &entries_[starts_[bucket]];
      const auto wanted = static_cast<uint32_t>(hash(id));
      uint32_t nearest = UINT32_MAX;
#pragma omp simd reduction(min : nearest)
      for (size_t k = 0; k < kComparedAtOnce; ++k)
        nearest = (entries[k] ^ wanted) < nearest ? entries[k] ^ wanted : nearest;
      if (nearest > mask && size <= kComparedAtOnce) [[likely]]
        continue;
      for (size_t k = 0; k < size; ++k) {
        if ((entries[k] ^ wanted) <= mask) hits.push_back({entries[k] & mask, id});
      }
    }
  });
  std::ranges::sort(hits);
  hits.erase(std::unique(hits.begin(), hits.end()), hits.end());
  return hits;
}

}  // namespace driftwell
