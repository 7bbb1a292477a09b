#include "gravity/tree/admission.h"

#include <algorithm>

namespace driftwell::fmm {

// Finds the new key runs, and where the latecomers go among the sorted particles.
struct Admission::Merger {
  const Domain& domain;
  std::vector<KeyRun> kept;
  std::vector<KeyRun> rough;
  std::vector<Insertion> insertions;
  uint32_t old_end = 0;
  uint32_t inserted = 0;

  // Both lists lie in `node`, whose parent is too full for a bucket.
  void add(const Prefix& node, std::span<const KeyRun> runs, std::span<const KeyedSlot> latecomers) {
    if (latecomers.empty()) return keep(runs);
    const uint32_t begin = old_end + inserted;
    const auto added = static_cast<uint32_t>(latecomers.size());
    const uint32_t had = runs.empty() ? 0 : runs.back().end - old_end;
    const bool fits = had + added <= kBucketSize;
    if (fits || runs.empty() || runs.front().name == node) {
      const bool is_staged = node.length >= kShortestStagedName && std::ranges::all_of(runs, &KeyRun::is_staged);
      rough.push_back({node, begin, begin + had + added, fits && domain.contains(node), is_staged});
      old_end += had;
      inserted += added;
      return insertions.push_back({old_end, added});
    }
    const size_t lower_runs = count_in_lower(runs, node), lower = count_in_lower(latecomers, node);
    add(node.child(false), runs.first(lower_runs), latecomers.first(lower));
    add(node.child(true), runs.subspan(lower_runs), latecomers.subspan(lower));
  }

  void keep(std::span<const KeyRun> runs) {
    for (const KeyRun& run : runs) {
      kept.push_back({run.name, run.begin + inserted, run.end + inserted, run.is_bucket, run.is_staged});
      old_end = run.end;
    }
  }
};

void Admission::reserve(const Domain& domain, SortMemory& memory) {
  const size_t most = domain.size() + most_latecomers(domain.size());
  memory.slots.hold<uint32_t>(most);
  memory.staged.hold<Staged>(most);
}

Admission::Admission(const Domain& domain, std::span<const Latecomers> latecomers) : domain_(domain) {
  std::vector<uint32_t> slots;
  for (const Latecomers& some : latecomers) {
    const uint32_t first = domain.first_slot(some.i) + some.place;
    const uint32_t place = first - static_cast<uint32_t>(slots.size());
    for (uint32_t i = 0; i < some.count; ++i) slots.push_back(first + i);
    shifts_.push_back({place, static_cast<uint32_t>(slots.size())});
  }
  for (size_t first = 0; first < domain.size(); first += kSlotsInABlock) {
    const uint32_t shift = shift_of(first);
    shifts_of_blocks_.push_back(shift == shift_of(first + kSlotsInABlock - 1) ? shift : kNoSlot);
  }
  keyed_ = sort_by_key(domain, slots);
}

void Admission::merge_into(SortedParticles& sorted, const Rules& rules) const {
  size_t old_end = sorted.slots.size(), shift = keyed_.size();
  DW_CHECK(old_end + shift == domain_.size() && shift <= most_latecomers(old_end));
  Merger merger{domain_};
  merger.add({}, sorted.key_runs, keyed_);
  renumber(sorted.slots);

  uint32_t* const slots = sorted.slots.data();
  Staged* const staged = sorted.staged.data();
  for (auto insertion = merger.insertions.rbegin(); insertion != merger.insertions.rend(); ++insertion) {
    std::copy_backward(slots + insertion->place, slots + old_end, slots + old_end + shift);
    std::copy_backward(staged + insertion->place, staged + old_end, staged + old_end + shift);
    old_end = insertion->place;
    shift -= insertion->count;
    for (size_t i = shift; i < shift + insertion->count; ++i) {
      const Domain::Place place = domain_.locate(keyed_[i].slot);
      const auto [x, y, z] = place.position();
      slots[old_end + i] = keyed_[i].slot;
      staged[old_end + i] = {{static_cast<uint32_t>(x), static_cast<uint32_t>(y), static_cast<uint32_t>(z)},
                             rules.mass_of(place.particles.mass[place.index], place.particles.type[place.index])};
    }
  }
  sorted = {{}, {slots, domain_.size()}, {staged, domain_.size()}};
  std::ranges::merge(merger.kept, refine_key_runs(domain_, merger.rough, sorted.slots),
                     std::back_inserter(sorted.key_runs), {}, &KeyRun::begin, &KeyRun::begin);
}

uint32_t Admission::shift_of(size_t slot) const {
  const auto next = std::ranges::upper_bound(shifts_, slot, {}, &Shift::from_slot);
  return next == shifts_.begin() ? 0 : std::prev(next)->by;
}

void Admission::renumber(std::span<uint32_t> slots) const {
  for (uint32_t& slot : slots) {
    const uint32_t shift = shifts_of_blocks_[slot / kSlotsInABlock];
    slot += shift != kNoSlot ? shift : shift_of(slot);
  }
}

// The leaves are found first, so that their cache misses overlap.
void Admission::renumber(const Cell& cell) const {
  std::vector<const Cell*> cells{&cell};
  std::vector<const Cell*> leaves;
  cells.reserve(4 * cell.count / kLanes);
  leaves.reserve(2 * cell.count / kLanes);
  for (size_t i = 0; i < cells.size(); ++i) {
    const Cell& next = *cells[i];
    if (next.is_leaf) {
      __builtin_prefetch(&next.leaf->slot, 1);
      leaves.push_back(&next);
      continue;
    }
    for (const Cell* child : {next.children, next.children + 1}) {
      __builtin_prefetch(child);
      cells.push_back(child);
    }
  }
  // Nobody reads the tree yet.
  for (const Cell* leaf : leaves) renumber(std::span(const_cast<Leaf*>(leaf->leaf)->slot).first(leaf->count));
}

}  // namespace driftwell::fmm
