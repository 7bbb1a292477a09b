// What a server's masses lose when they are rounded to floats, which direct sums add again. Few passes need that, but
// one that does may be asked after its particles have moved on. Most runs have only a few masses, which a table holds.
// Other runs keep a float for each slot. Either spares the tree from fetching each particle's mass a second time.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "gravity/rules.h"
#include "gravity/tree/arena.h"
#include "gravity/tree/domain.h"

namespace driftwell::fmm {

class LostMasses {
 public:
  explicit LostMasses(const Rules& rules) : rules_(rules) {}

  // Adds to the table.
  void add(std::span<const double> masses);
  // False once there are too many masses, or two that round to the same float.
  bool is_complete() const { return is_complete_; }
  // Must follow `add` if the table is not complete. `memory` must last as long as the tree.
  void list_by_slot(const Domain& domain, Buffer& memory);

  // Sets Cell::lost_mass in those leaves below this cell that lack it. Their masses must have been added.
  void restore(const Cell& cell);

 private:
  struct Entry {
    double given;
    float rounded;
    float lost;
  };

  const Rules& rules_;
  std::vector<Entry> entries_;
  bool is_complete_ = true;
  std::span<float> by_slot_;
  std::deque<Lanes<float>> restored_;
};

}  // namespace driftwell::fmm
