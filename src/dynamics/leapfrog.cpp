// A change is the slice's size before it, the places of the departed, the packed arrivals, any black holes' paths, and
// then the kicks.
#include "dynamics/leapfrog.h"

#include <exception>
#include <numeric>
#include <utility>

#include "dynamics/conversions.h"
#include "dynamics/kick_codec.h"
#include "dynamics/migration.h"
#include "dynamics/motion.h"
#include "dynamics/replay.h"
#include "world/chunks.h"
#include "world/strays.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

// Calls `visit(begin, end)` for runs that stay in the first-level cache while several loops go over them.
template <class Visit>
void for_blocks(Chunk chunk, const Visit& visit) {
  for (size_t begin = chunk.begin; begin < chunk.end; begin += Diagnostics::kBlockParticles) {
    visit(begin, std::min(chunk.end, begin + Diagnostics::kBlockParticles));
  }
}

void require_on_grid(Motion::Offender offender, const Particles& particles, const char* how) {
  if (offender) throw OffGridError("particle {} would leave the grid: it is {}", particles.id[*offender], how);
}

constexpr const char* kTooFar = "too far from the rest";
constexpr const char* kTooFast = "too fast";

// A number in [0, 1). Multiples of the golden ratio spread evenly, so every long run of IDs has its share of low lots.
double lot_of(uint64_t id) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return static_cast<double>(static_cast<int64_t>(id * kGoldenRatio >> 11)) * 0x1p-53;
}

// Raises `speeds` to those of the particles in [begin, end).
void raise_speeds(Speeds& speeds, const Particles& particles, size_t begin, size_t end) {
  for (int axis = 0; axis < 3; ++axis) {
    speeds[axis] =
        std::max(speeds[axis], greatest_size(std::span(particles.velocity[axis]).subspan(begin, end - begin)));
  }
}

uint64_t checksum_of(const std::vector<uint32_t>& holes) {
  return checksum({reinterpret_cast<const char*>(holes.data()), holes.size() * sizeof(uint32_t)});
}

// Sums each of these columns over [begin, end). One loop reads them all, since memory
// is quicker to deliver many streams at once than one after another.
template <size_t kColumns>
std::array<uint64_t, kColumns> sums_of(const std::array<const void*, kColumns>& columns, size_t begin, size_t end) {
  return vectorized([columns, begin, end] {
    using Word [[gnu::may_alias]] = uint64_t;
    std::array<uint64_t, kColumns> sums{};
    for (size_t i = begin; i < end; ++i) {
#pragma GCC unroll 8
      for (size_t k = 0; k < kColumns; ++k) sums[k] += static_cast<const Word*>(columns[k])[i];
    }
    return sums;
  });
}

// Each has an odd weight of its own.
uint64_t weighted(std::span<const uint64_t> sums) {
  return std::accumulate(sums.begin(), sums.end(), uint64_t{0},
                         [](uint64_t all, uint64_t one) { return 3 * all + one; });
}

uint64_t sum_of_motion(const Particles& particles, size_t begin, size_t end) {
  const auto &x = particles.position, &v = particles.velocity;
  return weighted(
      sums_of<6>({x[0].data(), x[1].data(), x[2].data(), v[0].data(), v[1].data(), v[2].data()}, begin, end));
}

PlainSums plain_sums_of(const Particles& particles, size_t begin, size_t end) {
  const auto &x = particles.position, &v = particles.velocity;
  const auto sums = sums_of<8>({x[0].data(), x[1].data(), x[2].data(), v[0].data(), v[1].data(), v[2].data(),
                                particles.id.data(), particles.mass.data()},
                               begin, end);
  const uint64_t types = vectorized(
      [types = particles.type.data(), begin, end] { return std::accumulate(types + begin, types + end, 0U); });
  return {weighted(std::array{sums[6], sums[7], types, uint64_t{end - begin}}), weighted(std::span(sums).first(6))};
}

PlainSums plain_sums_of(const Particles& particles) {
  return sum_chunks(particles.size(), [&](Chunk chunk) { return plain_sums_of(particles, chunk.begin, chunk.end); });
}

// What a move of some particles has found and left. Both sums of a block are taken while it is in the cache.
struct Move {
  PlainSums before;
  PlainSums after;
  std::exception_ptr off_grid;  // A flipped bit can cause it too, so it is thrown only once `before` has proved right.

  template <class Action>
  void make(const Particles& particles, size_t begin, size_t end, const Action& action) {
    const PlainSums found = plain_sums_of(particles, begin, end);
    before += found;
    try {
      if (!off_grid) action();
    } catch (const OffGridError&) {
      off_grid = std::current_exception();
    }
    after += {found.identity, sum_of_motion(particles, begin, end)};
  }

  void require_success(bool was_intact) const {
    if (!was_intact) throw MemoryError();
    if (off_grid) std::rethrow_exception(off_grid);
  }

  Move& operator+=(const Move& other) {
    before += other.before;
    after += other.after;
    if (!off_grid) off_grid = other.off_grid;
    return *this;
  }
};

// What `finish` learns of some particles.
struct Summary {
  Move move;
  Tally tally;
  GridBox box;
  Diagnostics diagnostics;
  Speeds speeds{};

  Summary& operator+=(const Summary& other) {
    move += other.move;
    tally += other.tally;
    box += other.box;
    diagnostics += other.diagnostics;
    for (int axis = 0; axis < 3; ++axis) speeds[axis] = std::max(speeds[axis], other.speeds[axis]);
    return *this;
  }
};

}  // namespace

void require_finite(const Force& force, uint64_t id) {
  const auto is_finite = [](float value) { return std::isfinite(value); };
  if (!std::ranges::all_of(force.acceleration, is_finite))
    throw OffGridError("the force on particle {} is not finite", id);
}

SliceStepper::SliceStepper(const Physics& physics, Particles particles, Bytes last_kicks)
    : physics_(physics), particles_(std::move(particles)), oldest_kicks_(std::move(last_kicks)) {
  sums_ = {tally(particles_), checksum(this->last_kicks()), plain_sums_of(particles_)};
  raise_speeds(greatest_speeds_, particles_, 0, particles_.size());
}

const Particles& SliceStepper::particles() const { return particles_; }

ByteView SliceStepper::last_kicks() const {
  if (Motion(physics_).kick_bytes() != kCodedKickBytes) return {};
  return finished_.empty() ? oldest_kicks_ : finished_.back().kicks;
}

bool SliceStepper::is_intact(const Tally& expected) const {
  DW_CHECK(!unfinished_);
  return sums_.tally == expected && tally(particles_) == expected && checksum(last_kicks()) == sums_.last_kicks;
}

Motion::Offender SliceStepper::drift(const Motion& motion, const SharedPaths& paths, size_t begin, size_t end,
                                     Direction direction) {
  DW_CHECK(physics_.has_hole_substeps() == (paths != nullptr));
  const Motion::Offender offender = motion.drift(particles_, begin, end, direction);
  return offender || !paths ? offender : paths->deflect(particles_, begin, end, direction);
}

std::map<size_t, Particles> SliceStepper::depart(const Cuts& cuts, std::optional<size_t> home) {
  DW_CHECK(!unfinished_);
  const Motion motion(physics_);
  std::vector<Move> moves(chunk_count(particles_.size()));
  const auto drift_chunk = [&](size_t first, size_t last) {
    Move sum;
    for_blocks({0, first, last}, [&](size_t begin, size_t end) {
      sum.make(particles_, begin, end, [&] {
        require_on_grid(drift(motion, next_paths_.before_kick, begin, end, Direction::forward), particles_, kTooFar);
      });
    });
    moves[first / kChunkParticles] = sum;
  };
  const std::vector<Cuts::Stray> strays =
      strays_after({drift_chunk, motion.drift_scale()}, cuts, particles_, home.value_or(SIZE_MAX));
  Move move;
  for (const Move& each : moves) move += each;
  move.require_success(move.before == sums_.plain);

  Undo& undo = unfinished_.emplace(Undo{.paths = std::exchange(next_paths_, {}), .sums_before = sums_});
  std::vector<Indices> bound_for(strays.empty() ? 0 : cuts.starts().size());
  undo.holes.reserve(strays.size());
  for (const Cuts::Stray& stray : strays) {
    bound_for[stray.range].push_back(undo.holes.size());
    undo.holes.push_back(stray.index);
  }
  undo.departed = gather(particles_, undo.holes);
  remove_particles(particles_, undo.holes);
  undo.stayed = particles_.size();
  mid_step_sums_ = {.stayed = move.after, .holes = checksum_of(undo.holes)};

  std::map<size_t, Particles> departures;
  for (size_t range = 0; range < bound_for.size(); ++range) {
    if (bound_for[range].empty()) continue;
    departures[range] = gather(undo.departed, bound_for[range]);
    mid_step_sums_.departed[range] = tally(departures[range]);
    mid_step_sums_.stayed -= plain_sums_of(departures[range]);
  }
  return departures;
}

Tally SliceStepper::arrive(Particles arrivals) {
  DW_CHECK(unfinished_);
  const Tally arrived = tally(arrivals);
  mid_step_sums_.arrived += plain_sums_of(arrivals);
  admit_particles(particles_, arrivals);
  raise_speeds(greatest_speeds_, arrivals, 0, arrivals.size());
  return arrived;
}

void SliceStepper::forget_arrivals() {
  DW_CHECK(unfinished_);
  particles_.resize(unfinished_->stayed);
  mid_step_sums_.arrived = {};
}

// All of a change but its kicks. The arrivals must not have been kicked yet.
Bytes SliceStepper::encode_migration(const Undo& step) const {
  const bool is_coded = Motion(physics_).kick_bytes() == kCodedKickBytes;
  ByteWriter out;
  out.put<uint64_t>((step.stayed + step.holes.size()) | (is_coded ? kKicksAreCoded : 0) |
                    (last_kicks().empty() ? 0 : kKicksArePredicted) | (physics_.has_hole_substeps() ? kHasPaths : 0));
  out.put_bytes(encode_holes(step.holes));
  out.put_bytes(pack(particles_, step.stayed, particles_.size()));
  if (physics_.has_hole_substeps()) out.put_bytes(step.paths.encode());
  return out.take();
}

// Calls `kick(begin, end)` for each block, which gives its diagnostics. The result has no change yet.
template <class Kick>
SliceStepper::Finished SliceStepper::kick_and_drift(const Kick& kick) {
  const Motion motion(physics_);
  const Summary summary = sum_chunks(particles_.size(), [&](Chunk chunk) {
    Summary sum;
    const auto judge_substeps = [&](const SharedPaths& paths) {
      if (paths) sum.diagnostics.allow_for(physics_, paths->sharpness_behind(particles_, chunk.begin, chunk.end));
    };
    judge_substeps(unfinished_->paths.before_kick);
    for_blocks(chunk, [&](size_t begin, size_t end) {
      sum.move.make(particles_, begin, end, [&] {
        sum.diagnostics += kick(begin, end);
        require_on_grid(drift(motion, unfinished_->paths.after_kick, begin, end, Direction::forward), particles_,
                        kTooFar);
      });
      sum.tally += tally(particles_, begin, end);
      sum.box += bounds(particles_, begin, end);
      raise_speeds(sum.speeds, particles_, begin, end);
    });
    judge_substeps(unfinished_->paths.after_kick);
    return sum;
  });
  PlainSums expected = mid_step_sums_.stayed;
  summary.move.require_success(summary.move.before == (expected += mid_step_sums_.arrived));
  mid_step_sums_.kicked = summary.move.after;
  greatest_speeds_ = summary.speeds;
  return {nullptr, summary.tally, summary.box, summary.diagnostics};
}

// The change has been made, with the holes and against the last kicks.
void SliceStepper::end_step(const Tally& tally, uint64_t sum_of_kicks) {
  if (checksum(last_kicks()) != sums_.last_kicks || checksum_of(unfinished_->holes) != mid_step_sums_.holes)
    throw MemoryError();
  finished_.push_back(*std::exchange(unfinished_, std::nullopt));
  sums_ = {tally, last_kicks().empty() ? checksum({}) : sum_of_kicks, mid_step_sums_.kicked};
}

SliceStepper::Finished SliceStepper::finish(std::span<const Force> forces, Record record,
                                            std::span<const uint32_t> doubtful, uint64_t run_size) {
  DW_CHECK(unfinished_ && forces.size() == particles_.size());
  const Motion motion(physics_);
  Undo& undo = *unfinished_;
  Bytes change = record == Record::change ? encode_migration(undo) : Bytes();
  const size_t migration_bytes = change.size();
  const uint64_t sum_of_migration = checksum(change);
  undo.kicks.resize(forces.size() * motion.kick_bytes());

  Finished finished = kick_and_drift([&](size_t begin, size_t end) {
    Diagnostics::Velocities before;
    for (int axis = 0; axis < 3; ++axis) std::copy_n(&particles_.velocity[axis][begin], end - begin, &before[axis][0]);
    const Motion::Offender unfit = motion.round_kicks(forces, begin, end, undo.kicks, run_size);
    if (unfit) require_finite(forces[*unfit], particles_.id[*unfit]);
    require_on_grid(unfit, particles_, kTooFast);
    require_on_grid(motion.kick(particles_, begin, end, undo.kicks, Direction::forward), particles_, kTooFast);
    return Diagnostics::measure(physics_, particles_, begin, end, forces, before, doubtful);
  });

  const uint64_t sum_of_kicks = checksum(undo.kicks);
  if (record == Record::change && motion.kick_bytes() == kCodedKickBytes) {
    encode_kicks(undo.kicks, last_kicks(), undo.holes, change);
  } else if (record == Record::change) {
    change += undo.kicks;
  }
  finished.sum_of_change = checksum(change);
  if (checksum(ByteView(change).substr(0, migration_bytes)) != sum_of_migration || checksum(undo.kicks) != sum_of_kicks)
    throw MemoryError();
  finished.change = share(std::move(change));
  end_step(finished.tally, sum_of_kicks);
  return finished;
}

std::vector<Key> SliceStepper::preview(double share) const {
  DW_CHECK(!unfinished_);
  Particles sample;
  for (size_t i = 0; i < particles_.size(); ++i) {
    if (lot_of(particles_.id[i]) < share) sample.push_back(particles_.get(i));
  }
  Motion(physics_).drift(sample, 0, sample.size(), Direction::forward);  // `depart` will name any offender.
  std::vector<Key> keys(sample.size());
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = key_of(sample.get(i).position, sample.id[i]);
  return keys;
}

void SliceStepper::undo_migration(const Undo& undo) {
  sums_ = undo.sums_before;
  particles_.resize(undo.stayed);
  restore_particles(particles_, undo.holes, undo.departed);
  const Motion motion(physics_);
  for_chunks(particles_.size(),
             [&](Chunk chunk) { drift(motion, undo.paths.before_kick, chunk.begin, chunk.end, Direction::backward); });
}

void SliceStepper::rewind(size_t steps) {
  DW_CHECK(steps <= finished_.size());
  if (unfinished_) undo_migration(*unfinished_);
  unfinished_.reset();
  const Motion motion(physics_);
  for (; steps > 0; --steps) {
    for_chunks(particles_.size(), [&](Chunk chunk) {
      drift(motion, finished_.back().paths.after_kick, chunk.begin, chunk.end, Direction::backward);
      motion.kick(particles_, chunk.begin, chunk.end, finished_.back().kicks, Direction::backward);
    });
    undo_migration(finished_.back());
    finished_.pop_back();
  }
}

size_t SliceStepper::depth() const { return finished_.size(); }

void SliceStepper::forget(size_t keep) {
  for (; finished_.size() > keep; finished_.pop_front()) oldest_kicks_ = std::move(finished_.front().kicks);
}

}  // namespace driftwell
