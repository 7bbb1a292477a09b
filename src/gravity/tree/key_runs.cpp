#include "gravity/tree/key_runs.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include <numeric>

#include "gravity/threads.h"
#include "gravity/tree/coarse_sorter.h"

namespace driftwell::fmm {
namespace {

constexpr uint32_t kSmallestBatch = 1 << 15;
constexpr uint32_t kBatchesPerThread = 3;

// A run of one range, which one thread counts and moves.
struct Batch {
  const Particles* particles;
  size_t begin;
  uint32_t first_slot;
  uint32_t size;
  std::vector<uint32_t> counts;  // For each bin. Then, for each key run, where its next particle goes.
};

std::vector<Batch> make_batches(const Domain& domain) {
  const uint32_t most =
      std::max(kSmallestBatch, domain.size() / (kBatchesPerThread * static_cast<uint32_t>(thread_count())) + 1);
  std::vector<Batch> batches;
  for (size_t range = 0; range < domain.ranges().size(); ++range) {
    const Particles* particles = domain.ranges()[range].particles;
    for (uint32_t begin = 0; begin < particles->size(); begin += most) {
      batches.push_back(
          {particles, begin, domain.first_slot(range) + begin, std::min<uint32_t>(most, particles->size() - begin)});
    }
  }
  return batches;
}

class Sorter {
 public:
  Sorter(const Rules& rules, const Domain& domain, SortMemory& memory)
      : rules_(rules),
        domain_(domain),
        coarse_sorter_(domain),
        batches_(make_batches(domain)),
        bin_of_slot_(memory.bins.hold<uint32_t>(domain.size())),
        slots_(memory.slots.hold<uint32_t>(domain.size())),
        staged_(memory.staged.hold<Staged>(domain.size())) {}

  SortedParticles sort() {
    deal(batches_.size(), [&](size_t i) { count(batches_[i]); });
    add_up_bins();
    merge_bins({}, 0, coarse_sorter_.bins().size());
    deal(batches_.size(), [&](size_t i) { count_by_key_run(batches_[i]); });
    assign_places();
    deal(batches_.size(), [&](size_t i) { move(batches_[i]); });
    return {refine_key_runs(domain_, rough_, slots_), slots_, staged_};
  }

 private:
  void count(Batch& batch) const {
    const std::span<uint32_t> bins = bin_of_slot_.subspan(batch.first_slot, batch.size);
    coarse_sorter_.sift(*batch.particles, batch.begin, bins);
    batch.counts.resize(coarse_sorter_.bins().size());
    // Neighbours mostly share a bin, and would wait for each other's increments. So distant parts take turns.
    constexpr size_t kParts = 4;
    const size_t length = bins.size() / kParts;
    uint32_t* counts = batch.counts.data();
    for (size_t i = 0; i < length; ++i) {
      for (size_t part = 0; part < kParts; ++part) ++counts[bins[part * length + i]];
    }
    for (const uint32_t bin : bins.subspan(kParts * length)) ++counts[bin];
  }

  void add_up_bins() {
    bin_starts_.resize(coarse_sorter_.bins().size() + 1);
    for (const Batch& batch : batches_) {
      for (size_t bin = 0; bin < batch.counts.size(); ++bin) bin_starts_[bin + 1] += batch.counts[bin];
    }
    std::partial_sum(bin_starts_.begin(), bin_starts_.end(), bin_starts_.begin());
    key_run_of_bin_.resize(coarse_sorter_.bins().size());
  }

  void merge_bins(const Prefix& node, size_t first, size_t last) {
    const uint32_t begin = bin_starts_[first], end = bin_starts_[last];
    if (begin == end) return;
    if (end - begin <= kBucketSize || last - first == 1) {
      std::fill(key_run_of_bin_.begin() + first, key_run_of_bin_.begin() + last, rough_.size());
      const bool is_bucket = end - begin <= kBucketSize && domain_.contains(node);
      return rough_.push_back({node, begin, end, is_bucket, node.length >= kShortestStagedName});
    }
    const size_t middle = first + count_in_lower(coarse_sorter_.bins().subspan(first, last - first), node);
    merge_bins(node.child(false), first, middle);
    merge_bins(node.child(true), middle, last);
  }

  void count_by_key_run(Batch& batch) const {
    std::vector<uint32_t> counts(rough_.size());
    for (size_t bin = 0; bin < batch.counts.size(); ++bin) counts[key_run_of_bin_[bin]] += batch.counts[bin];
    batch.counts = std::move(counts);
  }

  void assign_places() {
    std::vector<uint32_t> next;
    for (const KeyRun& key_run : rough_) next.push_back(key_run.begin);
    for (Batch& batch : batches_) {
      for (size_t i = 0; i < next.size(); ++i) next[i] += std::exchange(batch.counts[i], next[i]);
    }
  }

  void move(Batch& batch) const {
    const Particles& particles = *batch.particles;
    const int64_t *x = particles.position[0].data(), *y = particles.position[1].data(),
                  *z = particles.position[2].data();
    const double* mass = particles.mass.data();
    const uint8_t* type = particles.type.data();
    const uint32_t* key_run_of_bin = key_run_of_bin_.data();
    uint32_t* next = batch.counts.data();
    const Rules rules = rules_;
    size_t i = batch.begin;
    for (uint32_t slot = batch.first_slot, end = slot + batch.size; slot < end; ++slot, ++i) {
      const uint32_t place = next[key_run_of_bin[bin_of_slot_[slot]]]++;
      staged_[place] = {{static_cast<uint32_t>(x[i]), static_cast<uint32_t>(y[i]), static_cast<uint32_t>(z[i])},
                        rules.mass_of(mass[i], type[i])};
      slots_[place] = slot;
      // The hardware cannot follow this many streams.
      __builtin_prefetch(reinterpret_cast<const char*>(&staged_[place]) + 128, 1);
      __builtin_prefetch(reinterpret_cast<const char*>(&slots_[place]) + 64, 1);
    }
  }

  const Rules& rules_;
  const Domain& domain_;
  const CoarseSorter coarse_sorter_;
  std::vector<Batch> batches_;
  std::span<uint32_t> bin_of_slot_;
  std::span<uint32_t> slots_;
  std::span<Staged> staged_;
  std::vector<uint32_t> bin_starts_;
  std::vector<uint32_t> key_run_of_bin_;
  std::vector<KeyRun> rough_;
};

void split(const Domain& domain, const Prefix& node, std::span<const KeyedSlot> keyed, uint32_t begin,
           bool parent_is_full, std::vector<KeyRun>& key_runs) {
  const Prefix tight = common_prefix(keyed);
  const bool fits = keyed.size() <= kBucketSize;
  if (tight.length == kKeyBits || (fits && domain.contains(tight))) {
    const uint32_t end = begin + keyed.size();
    return key_runs.push_back({tight, begin, end, parent_is_full && domain.contains(node), false});
  }
  const size_t lower = count_in_lower(keyed, tight);
  split(domain, tight.child(false), keyed.first(lower), begin, !fits, key_runs);
  split(domain, tight.child(true), keyed.subspan(lower), begin + lower, !fits, key_runs);
}

}  // namespace

std::vector<KeyRun> refine_key_runs(const Domain& domain, std::span<const KeyRun> rough, std::span<uint32_t> slots) {
  std::vector<std::vector<KeyRun>> parts(rough.size());
  tbb::parallel_for(size_t{0}, rough.size(), [&](size_t i) {
    const KeyRun& key_run = rough[i];
    if (key_run.is_bucket) return parts[i].push_back(key_run);
    const std::vector<KeyedSlot> keyed = sort_by_key(domain, slots.subspan(key_run.begin, key_run.end - key_run.begin));
    for (size_t j = 0; j < keyed.size(); ++j) slots[key_run.begin + j] = keyed[j].slot;
    split(domain, key_run.name, keyed, key_run.begin, true, parts[i]);
  });
  std::vector<KeyRun> key_runs;
  for (const std::vector<KeyRun>& part : parts) key_runs.insert(key_runs.end(), part.begin(), part.end());
  return key_runs;
}

SortedParticles sort_into_key_runs(const Rules& rules, const Domain& domain, SortMemory& memory) {
  return Sorter(rules, domain, memory).sort();
}

std::vector<KeyedSlot> sort_by_key(const Domain& domain, std::span<const uint32_t> slots) {
  std::vector<KeyedSlot> keyed(slots.size());
  tbb::parallel_for(tbb::blocked_range<size_t>(0, slots.size(), 256), [&](const auto& run) {
    for (size_t i = run.begin(); i < run.end(); ++i) keyed[i] = {{domain.locate(slots[i]).key(), kKeyBits}, slots[i]};
  });
  tbb::parallel_sort(keyed.begin(), keyed.end(),
                     [](const auto& a, const auto& b) { return a.name.first < b.name.first; });
  return keyed;
}

}  // namespace driftwell::fmm
