// Makes a leaf and its cell from particles (P2M), and gives their exact positions back.
#pragma once

#include "gravity/cell.h"

namespace driftwell::fmm {

// Unused lanes repeat the first position, with no mass and no slot.
struct alignas(64) LeafParticles {
  std::array<Lanes<int64_t>, 3> position;
  Lanes<float> mass;
  Lanes<uint32_t> slot;
  int count;
  uint8_t softening;
};

// Below this radius, a float holds every offset exactly.
constexpr float kWideRadius = 0x1p24F * kGridStep;

namespace detail {

using Quad = float __attribute__((vector_size(16)));

// The mean of a * b, given a times the weights. The order is fixed, so the width of a vector cannot change a bit.
inline float weighted_sum(const Lanes<float>& a, const Lanes<float>& b) {
  const auto x = std::bit_cast<std::array<Quad, 4>>(a), y = std::bit_cast<std::array<Quad, 4>>(b);
  const Quad sum = (x[0] * y[0] + x[2] * y[2]) + (x[1] * y[1] + x[3] * y[3]);
  return (sum[0] + sum[2]) + (sum[1] + sum[3]);
}

inline Lanes<float> offsets_from(int64_t origin, const Lanes<int64_t>& position) {
  // Halved, the differences cannot overflow.
  uint64_t span = 0;
  for (int i = 0; i < kLanes; ++i) span |= static_cast<uint64_t>((position[i] >> 1) - (origin >> 1)) + (1 << 29);
  Lanes<float> offset;
  if (span < 1 << 30) {
    for (int i = 0; i < kLanes; ++i) offset[i] = static_cast<float>(static_cast<int32_t>(position[i] - origin));
  } else {
    for (int i = 0; i < kLanes; ++i) offset[i] = steps_between(origin, position[i]);
  }
  for (float& length : offset) length *= kGridStep;
  return offset;
}

// Floats that are not negative have the order of their bits, and integers may be compared in any order.
inline float largest(const Lanes<float>& values) {
  int32_t bits = 0;
  for (float value : values) bits = std::max(bits, std::bit_cast<int32_t>(value));
  return std::bit_cast<float>(bits);
}

inline Lanes<float> product(const Lanes<float>& a, const Lanes<float>& b) {
  Lanes<float> result;
  for (int i = 0; i < kLanes; ++i) result[i] = a[i] * b[i];
  return result;
}

}  // namespace detail

inline Cell make_leaf(const LeafParticles& particles, TreeMemory& memory) {
  using namespace detail;
  Cell cell;
  cell.is_leaf = true;
  cell.count = particles.count;
  cell.finest = cell.widest = particles.softening;
  cell.heaviest = largest(particles.mass);

  Lanes<float> weight;
  weight.fill(1);
  cell.mass = weighted_sum(weight, particles.mass);
  if (cell.mass > 0) {
    for (int i = 0; i < kLanes; ++i) weight[i] = particles.mass[i] / cell.mass;
  } else {
    for (int i = 0; i < kLanes; ++i) weight[i] = i < particles.count ? 1.0F / static_cast<float>(particles.count) : 0;
  }

  std::array<Lanes<float>, 3> offset;
  for (int axis = 0; axis < 3; ++axis) {
    const Lanes<int64_t>& position = particles.position[axis];
    cell.centre[axis] = displaced(position[0], weighted_sum(weight, offsets_from(position[0], position)));
    offset[axis] = offsets_from(cell.centre[axis], position);
  }
  const Lanes<float>&x = offset[0], &y = offset[1], &z = offset[2];
  const Lanes<float> wx = product(weight, x), wy = product(weight, y), wz = product(weight, z);
  add_second_moments(cell, {weighted_sum(wx, x), weighted_sum(wx, y), weighted_sum(wx, z), weighted_sum(wy, y),
                            weighted_sum(wy, z), weighted_sum(wz, z)});
  Lanes<float> square;
  for (int i = 0; i < kLanes; ++i) square[i] = x[i] * x[i] + y[i] * y[i] + z[i] * z[i];
  set_radius(cell, std::sqrt(largest(square)));

  if (cell.radius < kWideRadius) {
    cell.leaf = new (memory.leaves.take<Leaf>()) Leaf{offset, particles.mass, particles.slot};
  } else {
    cell.leaf =
        new (memory.leaves.take<WideLeaf>()) WideLeaf{{offset, particles.mass, particles.slot}, particles.position};
  }
  return cell;
}

inline Lanes<int64_t> exact_positions(const Cell& cell, int axis) {
  if (cell.radius >= kWideRadius) return static_cast<const WideLeaf*>(cell.leaf)->position[axis];
  Lanes<int64_t> position;
  for (int i = 0; i < kLanes; ++i) {
    position[i] = cell.centre[axis] + static_cast<int32_t>(cell.leaf->offset[axis][i] / kGridStep);
  }
  return position;
}

}  // namespace driftwell::fmm
