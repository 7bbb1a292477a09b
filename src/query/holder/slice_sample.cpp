#include "query/holder/slice_sample.h"

#include <numeric>

#include "query/holder/served_slice.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

void mark_sampled(std::span<const uint64_t> ids, uint64_t salt, char* marks) {
  const uint64_t limit = hash_limit_of(kFixedSampleShare);
#pragma omp simd
  for (size_t i = 0; i < ids.size(); ++i) marks[i] = sample_hash(ids[i], salt) < limit ? 1 : 0;
}

}  // namespace

SliceSample SliceSample::draw(const ServedSlice& slice, uint64_t salt) {
  std::vector<uint8_t> numbers(slice.blocks().size());
  std::iota(numbers.begin(), numbers.end(), 0);
  std::vector<std::vector<ServedSlice::PackedGroup>> packed;
  for (const ColumnGroup group : kColumnGroups) packed.push_back(slice.read(group, numbers, false));

  constexpr double kSpareRoom = 1.1;
  SliceSample sample{.salt = salt};
  sample.particles.reserve(static_cast<size_t>(kSpareRoom * kFixedSampleShare * static_cast<double>(slice.count())));
  Particles members;
  for (const uint8_t number : numbers) {
    members.resize(slice.blocks()[number].count());
    for (size_t group = 0; group < packed.size(); ++group) {
      unpack_group(packed[group][number].bytes, kColumnGroups[group], members);
    }
    sample.take_from(number, members);
  }
  return sample;
}

void SliceSample::take_from(uint8_t number, const Particles& members) {
  Bytes is_sampled(members.size(), '\0');
  vectorized([&] { mark_sampled(members.id, salt, is_sampled.data()); });
  for (size_t row = 0; (row = is_sampled.find('\1', row)) != Bytes::npos; ++row) {
    particles.push_back(members.get(row));
    blocks.push_back(number);
  }
}

}  // namespace driftwell
