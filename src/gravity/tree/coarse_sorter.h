// Sorts particles roughly along the curve without computing their keys. A small sample divides the curve into bins,
// which are nodes of the tree and mostly smaller than a bucket, and a few table look-ups then give any particle's bin.
// The sample affects the time taken and nothing else.
#pragma once

#include <span>
#include <vector>

#include "gravity/tree/domain.h"

namespace driftwell::fmm {

class CoarseSorter {
 public:
  struct Bin {
    Prefix name;
  };

  explicit CoarseSorter(const Domain& domain);

  // They cover the whole curve, in order.
  std::span<const Bin> bins() const { return bins_; }

  // Writes the bins of the particles from `begin` on.
  void sift(const Particles& particles, size_t begin, std::span<uint32_t> bins) const;

 private:
  void divide(const Prefix& node, std::span<const Bin> sample);
  uint32_t make_table(int depth, uint8_t state, uint32_t& next_bin);
  void sift_block(const Particles& particles, size_t begin, std::span<uint32_t> bins) const;

  std::vector<Bin> bins_;
  std::vector<uint32_t> tables_;  // An entry is a bin with its top bit set, or the start of a finer table.
};

}  // namespace driftwell::fmm
