// Brings a sort, and the buckets that were built from it, up to date when a few more particles have come.
#pragma once

#include <span>
#include <vector>

#include "gravity/tree/cell.h"
#include "gravity/tree/key_runs.h"

namespace driftwell::fmm {

class Admission {
 public:
  // Call this before the sort, which then leaves room for the most latecomers.
  static void reserve(const Domain& domain, SortMemory& memory);

  // The domain has them already.
  Admission(const Domain& domain, std::span<const Latecomers> latecomers);

  // Afterwards it gives the same buckets as a new sort would. A key run that gains no particle keeps its name.
  void merge_into(SortedParticles& sorted, const Rules& rules) const;
  // Gives the particles below this cell their new slots. All must be this server's.
  void renumber(const Cell& cell) const;

 private:
  // So many latecomers go before this place of the old order.
  struct Insertion {
    uint32_t place;
    uint32_t count;
  };
  struct Shift {
    size_t from_slot;
    uint32_t by;
  };
  struct Merger;
  static constexpr size_t kSlotsInABlock = 256;

  uint32_t shift_of(size_t slot) const;
  void renumber(std::span<uint32_t> slots) const;

  const Domain& domain_;
  std::vector<Shift> shifts_;
  std::vector<uint32_t> shifts_of_blocks_;  // kNoSlot where the shift changes within the block.
  std::vector<KeyedSlot> keyed_;            // The latecomers.
};

}  // namespace driftwell::fmm
