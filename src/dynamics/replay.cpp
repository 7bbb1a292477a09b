// Migration moves particles only out of a slice's tail, into holes and off its end. So the tail is taken through all
// the changes first. What it gives to the body is then known, and the body can go through them a block at a time.
#include "dynamics/replay.h"

#include "dynamics/migration.h"
#include "dynamics/motion.h"
#include "world/chunks.h"

namespace driftwell {
namespace {

constexpr size_t kBlockParticles = 512;  // Their positions and velocities stay in the first-level cache.

struct Change {
  Indices holes;
  size_t stayed = 0;
  Particles arrivals;
  ByteView kicks;
  Particles fillers;  // For the first holes, which are in the body.
};

Change parse_change(ByteView bytes, size_t size, const Motion& motion) {
  ByteReader in(bytes);
  if (in.get<uint64_t>() != size) throw DataError("a change is for a slice of another size");
  Change change{.holes = decode_holes(in.get_bytes(), size)};
  change.stayed = size - change.holes.size();
  change.arrivals = unpack(in.get_bytes());
  change.kicks = in.take((change.stayed + change.arrivals.size()) * motion.kick_bytes());
  if (!in.done()) throw DataError("a change has too many kicks");
  return change;
}

// Calls `visit(begin, end)` for each block of [first, last), on any thread.
template <class Visit>
void for_blocks(size_t first, size_t last, const Visit& visit) {
  for_chunks(last - first, [&](Chunk chunk) {
    for (size_t begin = chunk.begin; begin < chunk.end; begin += kBlockParticles) {
      visit(first + begin, first + std::min(chunk.end, begin + kBlockParticles));
    }
  });
}

void fill_holes(const Change& change, size_t begin, size_t end, Particles& slice) {
  const Indices& holes = change.holes;
  const auto first_from = [&](size_t index) { return std::lower_bound(holes.begin(), holes.end(), index); };
  const size_t first = first_from(begin) - holes.begin(), last = first_from(end) - holes.begin();
  Particles::for_columns(
      [&](auto& to, const auto& from) {
        for (size_t k = first; k < last; ++k) to[holes[k]] = from[k];
      },
      slice, change.fillers);
}

void advance(const Motion& motion, const Change& change, size_t begin, size_t end, Particles& slice) {
  // The arrivals were recorded after their first drift.
  if (motion.drift(slice, begin, std::clamp(change.stayed, begin, end), Direction::forward) ||
      motion.kick(slice, begin, end, change.kicks, Direction::forward) ||
      motion.drift(slice, begin, end, Direction::forward)) {
    throw DataError("a change takes a particle off the grid");
  }
}

}  // namespace

void apply_changes(const Physics& physics, std::span<const ByteView> changes, Particles& slice) {
  const Motion motion(physics);
  std::vector<Change> parsed;
  size_t size = slice.size(), body = size;
  for (const ByteView bytes : changes) {
    const Change& change = parsed.emplace_back(parse_change(bytes, size, motion));
    size = change.stayed + change.arrivals.size();
    body = std::min(body, change.stayed);
  }
  for (Change& change : parsed) {
    change.fillers = remove_particles_after(body, slice, change.holes);
    admit_particles(slice, change.arrivals);
    for_blocks(body, slice.size(), [&](size_t begin, size_t end) { advance(motion, change, begin, end, slice); });
  }
  for_blocks(0, body, [&](size_t begin, size_t end) {
    for (const Change& change : parsed) {
      fill_holes(change, begin, end, slice);
      advance(motion, change, begin, end, slice);
    }
  });
}

}  // namespace driftwell
