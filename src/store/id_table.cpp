#include "store/id_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "world/vectorized.h"

namespace driftwell {
namespace {

constexpr size_t kIdsPerBucket = 16;
constexpr size_t kComparedAtOnce = 32;  // Nearly every bucket has fewer.
constexpr size_t kBatch = 64;           // The cache misses of so many lookups overlap.
constexpr int kMarkBits = 16;

// Scattered twice, since earlier versions chose their samples by scatter_id itself, and a run may begin from one.
uint64_t hash(uint64_t id) { return scatter_id(scatter_id(id)); }

size_t bucket_of(uint64_t hashed, size_t buckets) { return (hashed >> 32) * buckets >> 32; }

void hash_each(const uint64_t* ids, size_t count, uint64_t* hashes) {
#pragma omp simd
  for (size_t i = 0; i < count; ++i) hashes[i] = hash(ids[i]);
}

// Gives `visit` the place of each batch's first ID, and the batch's hashes.
template <class Visit>
void for_batches(std::span<const uint64_t> ids, const Visit& visit) {
  std::array<uint64_t, kBatch> hashes;
  for (size_t first = 0; first < ids.size(); first += kBatch) {
    const size_t count = std::min(kBatch, ids.size() - first);
    hash_each(&ids[first], count, hashes.data());
    visit(first, std::span<const uint64_t>(hashes.data(), count));
  }
}

bool is_among_first(const uint16_t* marks, uint16_t wanted) {
  uint16_t found = 0;
#pragma omp simd reduction(| : found)
  for (size_t k = 0; k < kComparedAtOnce; ++k) found |= marks[k] == wanted ? 1 : 0;
  return found != 0;
}

}  // namespace

IdTable::IdTable(std::span<const uint64_t> ids, size_t block_particles, Kind kind)
    : block_mask_(std::bit_ceil((ids.size() + block_particles - 1) / block_particles) - 1),
      tail_bytes_((std::bit_width(block_mask_ | 1) + 7) / 8 + (kind == Kind::precise ? 1 : 0)),
      starts_(ids.size() / kIdsPerBucket + 2),
      marks_(ids.size() + kComparedAtOnce),
      tails_(ids.size() * tail_bytes_) {
  // These are copies, so that the compiler knows that writing a byte does not change them.
  vectorized([ids, block_particles, buckets = starts_.size() - 1, mask = uint64_t{block_mask_}, bytes = tail_bytes_,
              starts = starts_.data(), marks = marks_.data(), tails = tails_.data()] {
    for_batches(ids, [=](size_t, std::span<const uint64_t> hashes) {
      for (const uint64_t each : hashes) ++starts[bucket_of(each, buckets)];
    });
    std::inclusive_scan(starts, starts + buckets + 1, starts);
    for (size_t block = 0; block * block_particles < ids.size(); ++block) {
      const auto rest = ids.subspan(block * block_particles);
      for_batches(rest.first(std::min(block_particles, rest.size())), [=](size_t, std::span<const uint64_t> hashes) {
        for (const uint64_t each : hashes) {
          const size_t entry = --starts[bucket_of(each, buckets)];
          marks[entry] = static_cast<uint16_t>(each);
          const uint64_t tail = (each >> kMarkBits & ~mask) | block;
          tails[entry * bytes] = static_cast<uint8_t>(tail);
          for (size_t k = 1; k < bytes; ++k) tails[entry * bytes + k] = static_cast<uint8_t>(tail >> 8 * k);
        }
      });
    }
  });
}

std::vector<IdTable::Hit> IdTable::find(std::span<const uint64_t> ids) const {
  std::vector<Hit> hits;
  const uint64_t hash_mask = ((uint64_t{1} << 8 * tail_bytes_) - 1) & ~uint64_t{block_mask_};
  vectorized([&] {
    for_batches(ids, [&](size_t first, std::span<const uint64_t> hashes) {
      for (const uint64_t each : hashes) {
        const uint16_t* const marks = &marks_[starts_[bucket_of(each, starts_.size() - 1)]];
        __builtin_prefetch(marks);
        __builtin_prefetch(marks + kComparedAtOnce - 1);
      }
      for (size_t i = 0; i < hashes.size(); ++i) {
        const size_t bucket = bucket_of(hashes[i], starts_.size() - 1);
        const size_t begin = starts_[bucket], end = starts_[bucket + 1];
        const auto mark = static_cast<uint16_t>(hashes[i]);
        if (!is_among_first(&marks_[begin], mark) && end - begin <= kComparedAtOnce) [[likely]]
          continue;
        for (size_t entry = begin; entry < end; ++entry) {
          if (marks_[entry] != mark) continue;
          uint64_t tail = 0;
          for (size_t k = 0; k < tail_bytes_; ++k) tail |= uint64_t{tails_[entry * tail_bytes_ + k]} << 8 * k;
          if (((tail ^ hashes[i] >> kMarkBits) & hash_mask) != 0) continue;
          hits.push_back({static_cast<uint32_t>(tail) & block_mask_, ids[first + i]});
        }
      }
    });
  });
  std::ranges::sort(hits);
  hits.erase(std::unique(hits.begin(), hits.end()), hits.end());
  return hits;
}

}  // namespace driftwell
