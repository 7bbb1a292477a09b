#include "cosmology/periodic/leaf_series.h"

#include <cstring>

#include "gravity/threads.h"
#include "world/vectorized.h"

namespace driftwell::periodic {
namespace {

using fmm::Cell;
using fmm::kLanes;

// A leaf's particles, one to a lane. No sum runs across them but in a fixed order, so the CPU's width cannot matter.
using Floats = float __attribute__((vector_size(kLanes * sizeof(float)), aligned(64)));

constexpr int kLowOrder = 2;

// From the block's centre, in units of its side.
Vector place_in_block(const BlockTrees& trees, size_t block, const GridVector& position) {
  const GridVector centre = trees.centre_of(block);
  const double unit = fmm::kGridStep / trees.side();
  const auto along = [&](int axis) { return static_cast<double>(position[axis] - centre[axis]) * unit; };
  return {along(0), along(1), along(2)};
}

void load_places(const BlockTrees& trees, size_t block, const Cell& leaf, Floats (&places)[3]) {
  const Vector centre = place_in_block(trees, block, leaf.centre);
  for (int axis = 0; axis < 3; ++axis) {
    std::memcpy(&places[axis], leaf.leaf->offset[axis].data(), sizeof(Floats));
    places[axis] = places[axis] * (1 / trees.side()) + static_cast<float>(centre[axis]);
  }
}

// For each term, 1 over the factorials of its powers.
const std::vector<double>& inverse_factorials() {
  static const std::vector<double> all = [] {
    std::vector<double> values;
    for (const Powers& powers : powers_up_to(kMaxOrder)) {
      double factorial = 1;
      for (const int power : powers) {
        for (int n = 2; n <= power; ++n) factorial *= n;
      }
      values.push_back(1 / factorial);
    }
    return values;
  }();
  return all;
}

// Adds m (-u)^b to each term b.
void add_powers(int order, const Floats& mass, const Floats (&places)[3], Floats* sums) {
  Floats with_x = mass;
  for (int x = 0; x <= order; ++x, with_x *= -places[0]) {
    Floats with_y = with_x;
    for (int y = 0; x + y <= order; ++y, with_y *= -places[1]) {
      Floats with_z = with_y;
      for (int z = 0; x + y + z <= order; ++z, with_z *= -places[2]) sums[term_of({x, y, z})] += with_z;
    }
  }
}

void add_moments(const BlockTrees& trees, const BlockTrees::Bucket& bucket, int order, std::span<double> moments) {
  Floats sums[terms_up_to(kMaxOrder)];
  std::memset(sums, 0, moments.size() * sizeof(Floats));
  double total = 0;  // The contrast is a small difference of masses, so floats will not do for their sum.
  for_leaves(*bucket.root, [&](const Cell& leaf) {
    vectorized([&] {
      Floats mass, places[3];
      std::memcpy(&mass, leaf.leaf->mass.data(), sizeof mass);
      load_places(trees, bucket.block, leaf, places);
      add_powers(order, mass, places, sums);
    });
    for (const float mass : leaf.leaf->mass) total += mass;
  });
  moments[0] += total;
  for (size_t k = 1; k < moments.size(); ++k) {
    double sum = 0;
    for (int lane = 0; lane < kLanes; ++lane) sum += sums[k][lane];
    moments[k] += sum * inverse_factorials()[k];
  }
}

// A polynomial and its gradient by Horner's rule, along z, then y, then x. The value comes last.
void evaluate(int order, const float* coefficients, const Floats (&places)[3], Floats (&result)[4]) {
  Floats value{}, by_x{}, by_y{}, by_z{};
  for (int x = order; x >= 0; --x) {
    Floats plane{}, plane_by_y{}, plane_by_z{};
    for (int y = order - x; y >= 0; --y) {
      Floats line{}, line_by_z{};
      for (int z = order - x - y; z >= 0; --z) {
        line_by_z = line_by_z * places[2] + line;
        line = line * places[2] + coefficients[term_of({x, y, z})];
      }
      plane_by_y = plane_by_y * places[1] + plane;
      plane_by_z = plane_by_z * places[1] + line_by_z;
      plane = plane * places[1] + line;
    }
    by_x = by_x * places[0] + value;
    by_y = by_y * places[0] + plane_by_y;
    by_z = by_z * places[0] + plane_by_z;
    value = value * places[0] + plane;
  }
  result[0] = by_x, result[1] = by_y, result[2] = by_z, result[3] = value;
}

}  // namespace

BlockSeries moments_of_blocks(const BlockTrees& trees, int order) {
  const std::span<const BlockTrees::Bucket> buckets = trees.buckets();
  BlockSeries moments(order, trees.level());
  // A block's first bucket writes to it, and its others are added afterwards.
  std::vector<Series> of_others(buckets.size());
  tbb::parallel_for(size_t{0}, buckets.size(), [&](size_t i) {
    const bool is_first = i == 0 || buckets[i].block != buckets[i - 1].block;
    if (!is_first) of_others[i].resize(terms_up_to(order));
    add_moments(trees, buckets[i], order, is_first ? moments[buckets[i].block] : of_others[i]);
  });
  for (size_t i = 0; i < buckets.size(); ++i) {
    for (size_t k = 0; k < of_others[i].size(); ++k) moments[buckets[i].block][k] += of_others[i][k];
  }
  return moments;
}

fmm::Expansion low_terms(const BlockTrees& trees, const BlockSeries& locals, size_t block, const Cell& cell) {
  std::array<double, terms_up_to(kLowOrder)> low;
  std::copy_n(locals[block].begin(), low.size(), low.begin());
  shift_local(kLowOrder, place_in_block(trees, block, cell.centre), low);
  fmm::Expansion expansion{.scale = trees.side()};
  const double unit = 1 / (static_cast<double>(trees.side()) * trees.side());
  std::ranges::transform(low, expansion.terms.begin(), [&](double term) { return static_cast<float>(term * unit); });
  return expansion;
}

void add_high_terms(const BlockTrees& trees, const BlockSeries& locals, size_t block, const Cell& cell,
                    std::span<Force> forces) {
  const std::span<const double> local = locals[block];
  std::array<float, terms_up_to(kMaxOrder)> coefficients{};
  for (size_t k = terms_up_to(kLowOrder); k < local.size(); ++k)
    coefficients[k] = static_cast<float>(local[k] * inverse_factorials()[k]);
  const float unit = 1 / trees.side();
  for_leaves(cell, [&](const Cell& leaf) {
    Floats field[4];
    vectorized([&] {
      Floats places[3];
      load_places(trees, block, leaf, places);
      evaluate(locals.order(), coefficients.data(), places, field);
    });
    for (int lane = 0; lane < leaf.count; ++lane) {
      Force& force = forces[leaf.leaf->slot[lane]];
      for (int axis = 0; axis < 3; ++axis) force.acceleration[axis] += field[axis][lane] * unit * unit;
      force.potential -= field[3][lane] * unit;
    }
  });
}

}  // namespace driftwell::periodic
