#include "cosmology/periodic/far_field.h"

#include <cstring>

#include "base/errors.h"
#include "cosmology/periodic/kernels.h"
#include "dynamics/portable_math.h"
#include "gravity/threads.h"
#include "gravity/tree/cell.h"
#include "world/vectorized.h"

namespace driftwell::periodic {
namespace {

constexpr int kVectorSize = 16;
using Floats = float __attribute__((vector_size(kVectorSize * sizeof(float))));

constexpr size_t kTargetsAbreast = 8;  // They share each row of a matrix while it is in a register,
constexpr size_t kTargetsInTask = 32;  // and these share the matrix while it is in the cache.

int padded(int terms) { return (terms + kVectorSize - 1) / kVectorSize * kVectorSize; }

// A series converges as (radius / distance)^order, so a far source errs as little as the nearest with a lower order.
int order_at(const Triple& apart, int nearest_order) {
  constexpr double kRadius = 0.6;  // Between a cube's rms radius and its greatest.
  const double distance = std::sqrt(apart[0] * apart[0] + apart[1] * apart[1] + apart[2] * apart[2]);
  const double share = portable::log((kWindowReach + 1) / kRadius) / portable::log(distance / kRadius);
  return std::min(nearest_order, static_cast<int>(std::ceil(share * nearest_order)));
}

Triple parent_of(const Triple& place) { return {place[0] >> 1, place[1] >> 1, place[2] >> 1}; }

Triple child_of(const Triple& parent, size_t octant) { return plus(plus(parent, parent), place_of(octant, 1)); }

// From a parent's centre to that of a child, in units of the parent's side, times `factor`.
Vector towards(size_t octant, double factor) {
  const Triple place = place_of(octant, 1);
  return {(place[0] - 0.5) * factor / 2, (place[1] - 0.5) * factor / 2, (place[2] - 0.5) * factor / 2};
}

// Adds each term of degree n, times first / 2^n.
void add_halved(int order, std::span<const double> from, double first, std::span<double> to) {
  for (int n = 0; n <= order; ++n, first /= 2) {
    for (int k = fmm::first_term(n); k < terms_up_to(n); ++k) to[k] += first * from[k];
  }
}

BlockSeries moments_of_parents(const BlockSeries& moments) {
  const int order = moments.order();
  BlockSeries parents(order, moments.level() - 1);
  fmm::deal(blocks_at(parents.level()), [&](size_t parent) {
    Series moved;
    for (size_t octant = 0; octant < 8; ++octant) {
      const auto own = moments[block_at(child_of(place_of(parent, parents.level()), octant), moments.level())];
      moved.assign(own.begin(), own.end());
      shift_moments(order, towards(octant, -2), moved);
      add_halved(order, moved, 1, parents[parent]);
    }
  });
  return parents;
}

BlockSeries locals_of_children(const BlockSeries& locals) {
  const int order = locals.order();
  BlockSeries children(order, locals.level() + 1);
  fmm::deal(blocks_at(locals.level()), [&](size_t parent) {
    Series moved;
    for (size_t octant = 0; octant < 8; ++octant) {
      moved.assign(locals[parent].begin(), locals[parent].end());
      shift_local(order, towards(octant, 1), moved);
      add_halved(order, moved, 0.5,
                 children[block_at(child_of(place_of(parent, locals.level()), octant), children.level())]);
    }
  });
  return children;
}

}  // namespace

FarField::FarField(int order)
    : order_(order),
      row_size_(padded(free_terms_up_to(order))),
      uniform_block_(uniform_block(order)),
      uniform_window_(uniform_window(order)),
      of_lattice_(blocks_at(kCoarsestLevel)) {
  DW_CHECK(order >= 2 && order <= kMaxOrder);
  fmm::deal(of_lattice_.size(), [&](size_t i) {
    const Triple apart = place_of(i, kCoarsestLevel);
    of_lattice_[i] = make_translation(apart, order, lattice_kernel(2 * order, apart));
  });
  for_cube(2 * kWindowReach + 1, [&](const Triple& apart) {
    if (!is_within(apart, kWindowReach)) of_points_.push_back({apart});
  });
  fmm::deal(of_points_.size(), [&](size_t i) {
    const Triple apart = of_points_[i].apart;
    const int own_order = order_at(apart, order);
    of_points_[i] = make_translation(apart, own_order, point_kernel(2 * own_order, apart));
  });
}

FarField::Translation FarField::make_translation(const Triple& apart, int order, const Series& kernel) const {
  const std::span<const Powers> free = free_powers_up_to(order);
  Translation translation{apart, free_terms_up_to(order), padded(free_terms_up_to(order))};
  for (const Powers& source : free) {
    for (const Powers& target : free)
      translation.weights.push_back(static_cast<float>(kernel[term_of(plus(source, target))]));
    translation.weights.resize(translation.weights.size() + translation.columns - free.size());
  }
  return translation;
}

BlockSeries FarField::solve(BlockSeries moments) const {
  DW_CHECK(moments.order() == order_ && moments.level() >= kCoarsestLevel);
  const size_t blocks = blocks_at(moments.level());
  double mean = 0;
  for (size_t block = 0; block < blocks; ++block) mean += moments[block][0] / static_cast<double>(blocks);
  const auto subtract = [&](const Series& uniform, BlockSeries& from) {
    tbb::parallel_for(size_t{0}, blocks, [&](size_t block) {
      for (size_t k = 0; k < uniform.size(); ++k) from[block][k] -= mean * uniform[k];
    });
  };
  subtract(uniform_block_, moments);
  BlockSeries locals = solve_for_contrast(moments);
  subtract(uniform_window_, locals);
  return locals;
}

BlockSeries FarField::solve_for_contrast(const BlockSeries& moments) const {
  if (moments.level() > kCoarsestLevel) {
    BlockSeries locals = locals_of_children(solve_for_contrast(moments_of_parents(moments)));
    add_translations(moments, locals);
    return locals;
  }
  // Free terms assume Laplace's equation, which the lattice's kernel breaks by a constant. As the contrast has no total
  // mass, that only adds a constant to the potential.
  double folded = 0;
  for (size_t block = 0; block < blocks_at(kCoarsestLevel); ++block) folded += moments[block][term_of({0, 0, 2})];
  BlockSeries locals(order_, kCoarsestLevel);
  for (size_t block = 0; block < blocks_at(kCoarsestLevel); ++block)
    locals[block][0] = folded * laplacian_of_lattice_kernel();
  add_translations(moments, locals);
  return locals;
}

void FarField::add_translations(const BlockSeries& moments, BlockSeries& locals) const {
  const int level = moments.level();
  std::vector<float> folded(blocks_at(level) * row_size_);
  tbb::parallel_for(size_t{0}, blocks_at(level), [&](size_t block) {
    fold_moments(order_, moments[block], std::span(folded).subspan(block * row_size_));
  });
  // The targets of a task have the same place in their parents, and so the same translations.
  const size_t parents = blocks_at(level - 1), together = std::min(parents, kTargetsInTask);
  fmm::deal(blocks_at(level) / together, [&](size_t task) {
    std::vector<Triple> targets;
    for (size_t i = 0; i < together; ++i)
      targets.push_back(child_of(place_of(task / 8 * together + i, level - 1), task % 8));
    std::vector<double> sums(together * row_size_);
    for (const Translation& translation : level == kCoarsestLevel ? of_lattice_ : of_points_) {
      const Triple parents_apart = minus(parent_of(targets[0]), parent_of(minus(targets[0], translation.apart)));
      if (level == kCoarsestLevel || is_within(parents_apart, kWindowReach))
        translate(translation, level, folded, targets, sums);
    }
    for (size_t i = 0; i < together; ++i)
      add_unfolded(order_, std::span(sums).subspan(i * row_size_), locals[block_at(targets[i], level)]);
  });
}

void FarField::translate(const Translation& translation, int level, std::span<const float> folded,
                         std::span<const Triple> targets, std::span<double> sums) const {
  vectorized([&] {
    for (size_t first = 0; first < targets.size(); first += kTargetsAbreast) {
      std::array<const float*, kTargetsAbreast> sources;
      for (size_t i = 0; i < kTargetsAbreast; ++i)
        sources[i] = &folded[block_at(minus(targets[first + i], translation.apart), level) * row_size_];
      for (int column = 0; column < translation.columns; column += kVectorSize) {
        Floats parts[kTargetsAbreast] = {};
        for (int row = translation.rows - 1; row >= 0; --row) {  // The small terms come first.
          Floats weights;
          std::memcpy(&weights, &translation.weights[row * translation.columns + column], sizeof weights);
          DW_UNROLL for (size_t i = 0; i < kTargetsAbreast; ++i) parts[i] += weights * sources[i][row];
        }
        DW_UNROLL for (size_t i = 0; i < kTargetsAbreast; ++i) {
          float part[kVectorSize];
          std::memcpy(part, &parts[i], sizeof part);
          double* sum = &sums[(first + i) * row_size_ + column];
#pragma omp simd
          for (int k = 0; k < kVectorSize; ++k) sum[k] += part[k];
        }
      }
    }
  });
}

}  // namespace driftwell::periodic
