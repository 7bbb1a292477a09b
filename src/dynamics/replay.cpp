// Migration moves particles only out of a slice's tail, into holes and off its end. So the tail is taken through all
// the changes first. What it gives to the body is then known, and the body can go through them a block at a time, with
// each block's kicks decoded just as they are needed. Between changes the particles stay at mid-step, where arrivals
// are recorded.
#include "dynamics/replay.h"

#include <algorithm>
#include <optional>

#include "dynamics/black_holes.h"
#include "dynamics/kick_reader.h"
#include "dynamics/migration.h"
#include "dynamics/motion.h"
#include "world/chunks.h"

namespace driftwell {
namespace {

constexpr size_t kBlockParticles = KickReader::kMaxAtOnce;  // They and their kicks stay in the first-level cache.
static_assert(kChunkParticles % kBlockParticles == 0);

class Replay {
 public:
  Replay(const Physics& physics, std::span<const ByteView> changes, Particles& slice, Bytes& last_kicks)
      : motion_(physics), slice_(slice), last_kicks_(last_kicks), body_(slice.size()) {
    size_t size = slice.size();
    bool has_kicks = last_kicks.size() == size * kCodedKickBytes;
    for (const ByteView bytes : changes) {
      Change& change = changes_.emplace_back(bytes, motion_.kick_bytes());
      change.black_holes = StepPaths::decode(physics, change.paths);
      if (change.count_before != size) throw DataError("a change is for a slice of another size");
      if (change.is_predicted && !has_kicks) throw DataError("a change is coded against kicks that are not known");
      size = change.count;
      has_kicks = change.is_coded || size == 0;
      body_ = std::min(body_, change.stayed);
    }
    body_ -= body_ % kBlockParticles;
  }

  // Gives the tally after every so many changes, or none for 0.
  std::vector<Tally> run(size_t tally_every) {
    if (changes_.empty()) return {};
    std::vector<Tally> tallies(tally_every == 0 ? 0 : changes_.size() / tally_every);
    for (size_t k = 0; k < tallies.size(); ++k) changes_[(k + 1) * tally_every - 1].tally = k;
    // Plain kicks predict nothing, because the bases of the release that wrote them have no last kicks either.
    if (changes_.back().is_coded) new_kicks_.resize(changes_.back().count * kCodedKickBytes);
    replay_tail(tallies);
    for (const auto& of_chunk : map_chunks(body_, [&](Chunk chunk) { return replay_body(chunk, tallies.size()); })) {
      for (size_t k = 0; k < tallies.size(); ++k) tallies[k] += of_chunk[k];
    }
    last_kicks_ = std::move(new_kicks_);
    return tallies;
  }

 private:
  struct Change : ChangeParts {
    using ChangeParts::ChangeParts;

    StepPaths black_holes;
    std::optional<size_t> tally;  // The number of the tally that is taken after it.
    // The holes in the body, with the particles that fill them and their last kicks.
    Indices filled;
    Particles fillers;
    std::vector<KickWords> kicks_of_fillers;
  };

  void replay_tail(std::span<Tally> tallies) {
    tail_kicks_.resize(slice_.size() - body_);
    begin(body_, tail_kicks_);
    for (Change& change : changes_) {
      migrate(change);
      const size_t start = body_ - body_ % kChunkParticles;
      const Tally sum = sum_chunks(change.count - start, [&](Chunk chunk) {
        return advance_tail(change, std::max(body_, start + chunk.begin), start + chunk.end);
      });
      if (change.tally) tallies[*change.tally] = sum;
    }
    if (!new_kicks_.empty()) store_kicks(tail_kicks_, body_, new_kicks_);
  }

  // The particles lie within one of the slice's chunks.
  Tally advance_tail(const Change& change, size_t first, size_t end) {
    Tally sum;
    KickReader reader = reader_at(change, first);
    for (; first < end; first += kBlockParticles) {
      sum += advance(change, reader, first, {&tail_kicks_[first - body_], std::min(kBlockParticles, end - first)});
    }
    return sum;
  }

  std::vector<Tally> replay_body(Chunk chunk, size_t tally_count) {
    std::vector<Tally> tallies(tally_count);
    std::vector<KickReader> readers;
    std::vector<size_t> next_fillers;
    for (const Change& change : changes_) {
      readers.push_back(reader_at(change, chunk.begin));
      next_fillers.push_back(std::ranges::lower_bound(change.filled, chunk.begin) - change.filled.begin());
    }
    alignas(64) std::array<KickWords, kBlockParticles> kicks{};
    for (size_t first = chunk.begin; first < chunk.end; first += kBlockParticles) {
      begin(first, kicks);
      for (size_t k = 0; k < changes_.size(); ++k) {
        next_fillers[k] = fill_holes(changes_[k], next_fillers[k], first, kicks);
        const Tally sum = advance(changes_[k], readers[k], first, kicks);
        if (const std::optional<size_t> number = changes_[k].tally) tallies[*number] += sum;
      }
      if (!new_kicks_.empty()) store_kicks(kicks, first, new_kicks_);
    }
    return tallies;
  }

  void migrate(Change& change) {
    Indices holes = decode_holes(change.holes, change.count_before);
    const Indices sources = fillers(change.count_before, holes);
    change.fillers = remove_particles_after(body_, slice_, holes);
    change.kicks_of_fillers.resize(change.fillers.size());
    for (size_t k = 0; k < sources.size(); ++k) {
      (holes[k] < body_ ? change.kicks_of_fillers[k] : tail_kicks_[holes[k] - body_]) = tail_kicks_[sources[k] - body_];
    }
    holes.resize(change.fillers.size());
    change.filled = std::move(holes);

    admit_particles(slice_, unpack(change.arrivals));
    tail_kicks_.resize(change.stayed - body_);
    tail_kicks_.resize(change.count - body_, 0);
    DW_CHECK(slice_.size() == change.count);
  }

  // Returns the number of the first filler that belongs to a later block.
  size_t fill_holes(const Change& change, size_t next, size_t first, std::span<KickWords> kicks) {
    const uint32_t* const holes = change.filled.data();
    size_t end = next;
    for (; end < change.filled.size() && holes[end] < first + kicks.size(); ++end) {
      kicks[holes[end] - first] = change.kicks_of_fillers[end];
      Particles::for_columns([&](auto& to, const auto& from) { to[holes[end]] = from[end]; }, slice_, change.fillers);
    }
    return end;
  }

  static KickReader reader_at(const Change& change, size_t first) {
    if (!change.is_coded) return {};
    KickReader reader(change.kicks[first / kChunkParticles]);
    reader.skip(first % kChunkParticles);
    return reader;
  }

  // In these two, `kicks` has the last kick of each of the particles that they move, from `first` on.
  void begin(size_t first, std::span<KickWords> kicks) {
    if (changes_.front().is_predicted) load_kicks(last_kicks_, first, kicks);
    drift_into(changes_.front(), first, first + kicks.size());
  }

  void drift_into(const Change& change, size_t first, size_t end) {
    motion_.drift(slice_, first, end, Direction::forward);
    if (const SharedPaths& paths = change.black_holes.before_kick)
      paths->deflect(slice_, first, end, Direction::forward);
  }

  Tally advance(const Change& change, KickReader& reader, size_t first, std::span<KickWords> kicks) {
    const size_t end = first + kicks.size();
    const bool is_last = &change == &changes_.back();
    const SharedPaths& paths = change.black_holes.after_kick;
    const auto until = is_last || change.tally || paths ? Motion::Until::end_of_step : Motion::Until::middle_of_next;
    if (change.is_coded) {
      if (!change.is_predicted) std::ranges::fill(kicks, 0);
      reader.read(kicks.size(), kicks.data());
      if (end == change.count || end % kChunkParticles == 0) reader.require_end();
      motion_.advance(slice_, first, end, kicks.data(), until);
    } else {
      motion_.advance(slice_, first, end, change.kicks.front(), until);
    }
    if (until == Motion::Until::middle_of_next) return {};
    if (paths) paths->deflect(slice_, first, end, Direction::forward);
    const Tally sum = change.tally ? tally(slice_, first, end) : Tally();
    if (!is_last) drift_into(*std::next(&change), first, end);
    return sum;
  }

  const Motion motion_;
  Particles& slice_;
  Bytes& last_kicks_;
  std::vector<Change> changes_;
  size_t body_;  // No change takes a particle from before this place to fill a hole. It begins a block.
  std::vector<KickWords> tail_kicks_;
  Bytes new_kicks_;
};

}  // namespace

ChangeParts::ChangeParts(ByteView change, size_t kick_bytes) {
  ByteReader in(change);
  const auto head = in.get<uint64_t>();
  is_coded = (head & kKicksAreCoded) != 0;
  is_predicted = is_coded && (head & kKicksArePredicted) != 0;
  count_before = head & ~(kKicksAreCoded | kKicksArePredicted | kHasPaths);
  holes = in.get_bytes();
  arrivals = in.get_bytes();
  if ((head & kHasPaths) != 0) paths = in.get_bytes();
  const size_t departed = count_holes(holes);
  const auto arrived = ByteReader(arrivals).get<uint64_t>();
  if (count_before > UINT32_MAX || departed > count_before || arrived > arrivals.size()) {
    throw DataError("a change has a senseless number of particles");
  }
  stayed = count_before - departed;
  count = stayed + arrived;
  if (is_coded) {
    if (kick_bytes != kCodedKickBytes) throw DataError("a change has coded kicks, but this run's are too wide");
    while (kicks.size() < chunk_count(count)) kicks.push_back(in.get_bytes());
  } else {
    kicks.push_back(in.take(count * kick_bytes));
  }
  if (!in.done()) throw DataError("a change has too many kicks");
}

void apply_changes(const Physics& physics, std::span<const ByteView> changes, Particles& slice, Bytes& last_kicks) {
  Replay(physics, changes, slice, last_kicks).run(0);
}

std::vector<Tally> apply_and_tally_changes(const Physics& physics, std::span<const ByteView> changes, Particles& slice,
                                           Bytes& last_kicks) {
  return Replay(physics, changes, slice, last_kicks).run(physics.substeps);
}

}  // namespace driftwell
