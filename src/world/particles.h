// Particles on the integer grid, stored as columns.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace driftwell {

constexpr int kTypes = 6;  // GADGET's particle types.

using GridVector = std::array<int64_t, 3>;

struct Particle {
  uint64_t id = 0;
  uint8_t type = 0;
  double mass = 0;  // In the user's units, exactly as given.
  GridVector position{};
  GridVector velocity{};

  bool operator==(const Particle&) const = default;
};

// All columns have the same length.
struct Particles {
  std::vector<uint64_t> id;
  std::vector<uint8_t> type;
  std::vector<double> mass;
  std::array<std::vector<int64_t>, 3> position;
  std::array<std::vector<int64_t>, 3> velocity;

  size_t size() const { return id.size(); }
  bool empty() const { return id.empty(); }
  Particle get(size_t index) const;
  void set(size_t index, const Particle& particle);
  void push_back(const Particle& particle);
  void append(const Particles& others);
  void resize(size_t size);
  void reserve(size_t size);

  // Calls `visit` with each column of `first`, and the same column of each of `rest`.
  template <class Visit, class First, class... Rest>
  static void for_columns(const Visit& visit, First& first, Rest&... rest) {
    visit(first.id, rest.id...);
    visit(first.type, rest.type...);
    visit(first.mass, rest.mass...);
    for (int axis = 0; axis < 3; ++axis) visit(first.position[axis], rest.position[axis]...);
    for (int axis = 0; axis < 3; ++axis) visit(first.velocity[axis], rest.velocity[axis]...);
  }

  bool operator==(const Particles&) const = default;
};

// Inclusive bounds. Empty when low > high.
struct GridBox {
  GridVector low{INT64_MAX, INT64_MAX, INT64_MAX};
  GridVector high{INT64_MIN, INT64_MIN, INT64_MIN};

  GridBox& operator+=(const GridBox& other);  // Grows to hold both.
  bool operator==(const GridBox&) const = default;
};

// Lossless and compact, and keeps the order. `unpack` throws DataError on bad bytes.
Bytes pack(const Particles& particles);
Bytes pack(const Particles& particles, size_t begin, size_t end);
Particles unpack(ByteView bytes);

// Columns that readers tend to need together. Types and masses go with the positions.
enum class ColumnGroup : uint8_t { ids, positions, velocities };
inline constexpr std::array kColumnGroups{ColumnGroup::ids, ColumnGroup::positions, ColumnGroup::velocities};

// Appends one group of the columns to `out`, in the same encoding as `pack`.
void pack_group(const Particles& particles, ColumnGroup group, Bytes& out);
// Fills those columns of `particles`, which must already have the right size. Throws DataError on bad bytes.
void unpack_group(ByteView bytes, ColumnGroup group, Particles& particles);

}  // namespace driftwell
