#include "dynamics/migration.h"

#include <algorithm>

#include "world/chunks.h"

namespace driftwell {
namespace {

// A gap is written as any number of these, and then a smaller byte.
constexpr uint8_t kLongGap = 255;

// Copies particle source(k) of `from` to place(k) of `to`, for each k below `count`.
template <class Source, class Place>
void copy_particles(size_t count, const Particles& from, const Source& source, Particles& to, const Place& place) {
  for_chunks(count, [&](Chunk chunk) {
    Particles::for_columns(
        [&](auto& to_column, const auto& from_column) {
          auto* const out = to_column.data();
          const auto* const in = from_column.data();
          for (size_t k = chunk.begin; k < chunk.end; ++k) out[place(k)] = in[source(k)];
        },
        to, from);
  });
}

auto through(const Indices& indices, size_t first = 0) {
  return [data = indices.data() + first](size_t k) { return data[k]; };
}

// A vector would double its memory. This leaves room for a slice's usual swell, and moves one column at a time.
void fit_capacity(Particles& slice, size_t size) {
  const size_t room = size / 16 + 16;
  Particles::for_columns(
      [&](auto& column) {
        if (column.capacity() >= size && column.capacity() <= size + 4 * room) return;
        std::remove_reference_t<decltype(column)> moved;
        moved.reserve(size + room);
        moved.assign(column.begin(), column.end());
        column.swap(moved);
      },
      slice);
}

}  // namespace

Indices fillers(size_t old_size, const Indices& holes) {
  const size_t new_size = old_size - holes.size();
  auto hole = std::lower_bound(holes.begin(), holes.end(), new_size);
  Indices found;
  found.reserve(hole - holes.begin());
  for (size_t i = new_size; i < old_size; ++i) {
    if (hole != holes.end() && *hole == i) {
      ++hole;
    } else {
      found.push_back(i);
    }
  }
  return found;
}

Particles gather(const Particles& particles, const Indices& indices) {
  Particles gathered;
  gathered.resize(indices.size());
  copy_particles(indices.size(), particles, through(indices), gathered, std::identity{});
  return gathered;
}

void remove_particles(Particles& slice, const Indices& holes) { remove_particles_after(0, slice, holes); }

Particles remove_particles_after(size_t body, Particles& slice, const Indices& holes) {
  const Indices from = fillers(slice.size(), holes);
  const auto in_body = std::lower_bound(holes.begin(), holes.end(), body) - holes.begin();
  Particles for_body = gather(slice, {from.begin(), from.begin() + in_body});
  copy_particles(from.size() - in_body, slice, through(from, in_body), slice, through(holes, in_body));
  slice.resize(slice.size() - holes.size());
  return for_body;
}

void restore_particles(Particles& slice, const Indices& holes, const Particles& removed) {
  fit_capacity(slice, slice.size() + holes.size());
  slice.resize(slice.size() + holes.size());
  const Indices to = fillers(slice.size(), holes);
  copy_particles(to.size(), slice, through(holes), slice, through(to));
  copy_particles(holes.size(), removed, std::identity{}, slice, through(holes));
}

void admit_particles(Particles& slice, const Particles& arrivals) {
  if (arrivals.empty() && !slice.empty()) return;
  fit_capacity(slice, slice.size() + arrivals.size());
  slice.append(arrivals);
}

Bytes encode_holes(const Indices& holes) {
  Bytes bytes;
  bytes.reserve(holes.size());
  size_t next = 0;
  for (const size_t hole : holes) {
    for (; hole - next >= kLongGap; next += kLongGap) bytes.push_back(static_cast<char>(kLongGap));
    bytes.push_back(static_cast<char>(hole - next));
    next = hole + 1;
  }
  return bytes;
}

Indices decode_holes(ByteView bytes, size_t limit) {
  Indices holes;
  holes.reserve(std::min(bytes.size(), limit));
  size_t next = 0;
  for (const uint8_t gap : bytes) {
    next += gap;
    if (next >= limit) throw DataError("a departure lies beyond its slice");
    if (gap != kLongGap) holes.push_back(next++);
  }
  return holes;
}

size_t count_holes(ByteView bytes) { return bytes.size() - std::ranges::count(bytes, static_cast<char>(kLongGap)); }

}  // namespace driftwell
