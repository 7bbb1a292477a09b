// Migration moves particles only out of a slice's tail, into holes and off its end. So the tail is taken through all
// the changes first. What it gives to the body is then known, and the body can go through them a block at a time.
#include "dynamics/replay.h"

#include "dynamics/kick_codec.h"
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
  Bytes kicks;
  bool is_coded = false;
  Particles fillers;  // For the first holes, which are in the body.
};

Change parse_change(ByteView bytes, size_t size, ByteView last_kicks, const Motion& motion) {
  ByteReader in(bytes);
  const auto head = in.get<uint64_t>();
  if ((head & ~(kKicksAreCoded | kKicksArePredicted)) != size)
    throw DataError("a change is for a slice of another size");
  Change change{.holes = decode_holes(in.get_bytes(), size), .is_coded = (head & kKicksAreCoded) != 0};
  change.stayed = size - change.holes.size();
  change.arrivals = unpack(in.get_bytes());
  const size_t count = change.stayed + change.arrivals.size();
  if (!change.is_coded) {
    change.kicks = in.take(count * motion.kick_bytes());
    if (!in.done()) throw DataError("a change has too many kicks");
    return change;
  }
  if (motion.kick_bytes() != kCodedKickBytes) throw DataError("a change has coded kicks, but this run's are too wide");
  if ((head & kKicksArePredicted) == 0) {
    last_kicks = {};
  } else if (last_kicks.size() != size * kCodedKickBytes) {
    throw DataError("a change is coded against kicks that are not known");
  }
  change.kicks = predict_kicks(last_kicks, change.holes, count);
  decode_kicks(in.rest(), change.kicks);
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

void apply_changes(const Physics& physics, std::span<const ByteView> changes, Particles& slice, Bytes& last_kicks) {
  const Motion motion(physics);
  std::vector<Change> parsed;
  parsed.reserve(changes.size());
  ByteView kicks_before = last_kicks;
  size_t size = slice.size(), body = size;
  for (const ByteView bytes : changes) {
    const Change& change = parsed.emplace_back(parse_change(bytes, size, kicks_before, motion));
    kicks_before = change.is_coded ? ByteView(change.kicks) : ByteView();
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
  // Plain kicks predict nothing, because the bases of the release that wrote them have no last kicks either.
  if (!parsed.empty()) last_kicks = parsed.back().is_coded ? std::move(parsed.back().kicks) : Bytes();
}

}  // namespace driftwell
