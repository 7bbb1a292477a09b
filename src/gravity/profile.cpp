#include "gravity/profile.h"

namespace driftwell::fmm {
namespace {

// The least that a range is divided into: its part of a bucket, or one particle.
struct Grain {
  Prefix name;
  uint64_t count;
  double cost;
};

std::vector<Grain> grains_of(const Domain& domain, const Buckets& buckets, std::span<const double> costs,
                             size_t range) {
  const uint32_t first_slot = domain.first_slot(range), end_slot = domain.first_slot(range + 1);
  const size_t cut = domain.ranges()[range].range;
  std::vector<Grain> grains;
  for (size_t i = 0; i < costs.size(); ++i) {
    const Buckets::Bucket& bucket = buckets.all()[i];
    const Prefix& name = bucket.own.name;
    if (name.last() < domain.cuts().starts()[cut]) continue;
    if (domain.cuts().range_of(name.first) > cut) break;
    std::span<const uint32_t> slots = buckets.slots(bucket);
    std::vector<uint32_t> inside;
    if (domain.cuts().range_of(name.first) != domain.cuts().range_of(name.last())) {
      std::copy_if(slots.begin(), slots.end(), std::back_inserter(inside),
                   [&](uint32_t slot) { return slot >= first_slot && slot < end_slot; });
      slots = inside;
    }
    const double cost_of_one = costs[i] / static_cast<double>(bucket.summary->count);
    if (end_slot - first_slot <= kBucketSize) {
      for (const KeyedSlot& particle : sort_by_key(domain, slots)) grains.push_back({particle.name, 1, cost_of_one});
    } else if (!slots.empty()) {
      grains.push_back({name, slots.size(), cost_of_one * static_cast<double>(slots.size())});
    }
  }
  return grains;
}

// The key between two nodes that has the fewest bits, and so cuts the fewest cells.
Key boundary(const Prefix& before, const Prefix& after) {
  return Prefix::of(after.first, std::min(shared_bits(before.first, after.first) + 1, kKeyBits)).first;
}

}  // namespace

std::vector<Piece> profile_range(const Domain& domain, const Buckets& buckets, std::span<const double> costs,
                                 size_t range, size_t pieces) {
  const std::vector<Grain> grains = grains_of(domain, buckets, costs, range);
  double total = 0, before = 0;
  for (const Grain& grain : grains) total += grain.cost;
  std::vector<Piece> result{{domain.cuts().starts()[domain.ranges()[range].range]}};
  for (size_t i = 0; i < grains.size(); ++i) {
    const double due = total * static_cast<double>(result.size()) / static_cast<double>(pieces);
    if (i > 0 && result.size() < pieces && before + grains[i].cost / 2 > due) {
      result.push_back({boundary(grains[i - 1].name, grains[i].name)});
    }
    result.back().count += grains[i].count;
    result.back().cost += grains[i].cost;
    before += grains[i].cost;
  }
  return result;
}

}  // namespace driftwell::fmm
