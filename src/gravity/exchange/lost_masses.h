// What a server's masses lose when they are rounded to floats, which direct sums add again. Most runs have only a few
// masses, so a table spares the tree from fetching each particle's mass a second time in every pass.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "gravity/rules.h"

namespace driftwell::fmm {

class LostMasses {
 public:
  explicit LostMasses(const Rules& rules) : rules_(rules) {}

  // Entries are only added, so the table stays right for the masses that it had while it was complete.
  void add(std::span<const double> masses);
  // False once there are too many masses, or two that round to the same float.
  bool is_complete() const { return is_complete_; }

  // Sets Cell::lost_mass in those leaves below this cell that lack it. Their masses must be in the table.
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
  std::deque<Lanes<float>> restored_;
};

}  // namespace driftwell::fmm
