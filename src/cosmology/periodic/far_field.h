// The field within each block of all that its window leaves out: the other blocks, every image, and the uniform
// background of negative mass, which also fills the window.
//
// This is the multipole method on a regular octree, whose top is closed by Ewald's sum. As in 2HOT (Warren 2013), each
// cell's moments are those of its mass less those of a uniform cell. So the errors shrink with the density contrast,
// and no large pulls have to cancel. Every sum has a fixed order.
#pragma once

#include <span>
#include <vector>

#include "cosmology/periodic/blocks.h"
#include "cosmology/periodic/series.h"

namespace driftwell::periodic {

// One series for each block of a level, in units of a block's side and about its centre.
class BlockSeries {
 public:
  BlockSeries(int order, int level) : order_(order), level_(level), terms_(blocks_at(level) * terms_up_to(order)) {}

  int order() const { return order_; }
  int level() const { return level_; }
  std::span<double> operator[](size_t block) { return {&terms_[block * size()], size()}; }
  std::span<const double> operator[](size_t block) const { return {&terms_[block * size()], size()}; }

 private:
  size_t size() const { return terms_up_to(order_); }

  int order_;
  int level_;
  std::vector<double> terms_;
};

// Its tables take a tenth of a second to make, and serve every level.
class FarField {
 public:
  explicit FarField(int order);

  int order() const { return order_; }
  // Takes the moments of the blocks' particles, and returns the blocks' local series.
  BlockSeries solve(BlockSeries moments) const;

 private:
  // The matrix from a source's free moments to a target's free local terms.
  struct Translation {
    Triple apart{};  // The target's place less the source's.
    int rows = 0;
    int columns = 0;  // Padded with zeros to whole vectors.
    std::vector<float> weights;
  };

  Translation make_translation(const Triple& apart, int order, const Series& kernel) const;
  BlockSeries solve_for_contrast(const BlockSeries& moments) const;
  void add_translations(const BlockSeries& moments, BlockSeries& locals) const;
  // `sums` has a padded row for each target, and `folded` one for each block.
  void translate(const Translation& translation, int level, std::span<const float> folded,
                 std::span<const Triple> targets, std::span<double> sums) const;

  int order_;
  size_t row_size_;
  Series uniform_block_;
  Series uniform_window_;
  std::vector<Translation> of_lattice_;  // At the coarsest level.
  std::vector<Translation> of_points_;   // Below it: from outside a cell's window, but within its parent's.
};

}  // namespace driftwell::periodic
