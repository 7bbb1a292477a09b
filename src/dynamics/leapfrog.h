// The drift-kick-drift leapfrog on the integer grid, one slice at a time. It is exactly reversible (Rein and Tamayo
// 2018), and all of it but the kicks is cheap to repeat, so a step is stored and sent as a change,
// which replay.h applies.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "base/ids.h"
#include "dynamics/black_holes.h"
#include "dynamics/diagnostics.h"
#include "gravity/force_pass.h"
#include "world/digest.h"

namespace driftwell {

// A particle would leave the position or the velocity grid. The message names it.
struct OffGridError : Error {
  using Error::Error;
};

// A slice is not as it was left, as after a flipped bit. Its stored base and changes are sound, so it is loaded anew.
struct MemoryError : Error {
  MemoryError() : Error("a slice has changed in memory by itself, so this machine's memory may be faulty") {}
};

// Throws OffGridError, since no grid can hold such a kick.
void require_finite(const Force& force, uint64_t id);

using Speeds = std::array<uint64_t, 3>;  // In the units of the velocity grid.

// Sums of the columns of some particles. They show any one changed word, and cost far less than a tally.
struct PlainSums {
  uint64_t identity = 0;  // IDs, types and masses.
  uint64_t motion = 0;    // Positions and velocities.

  PlainSums& operator+=(const PlainSums& other) { return *this = {identity + other.identity, motion + other.motion}; }
  PlainSums& operator-=(const PlainSums& other) { return *this = {identity - other.identity, motion - other.motion}; }
  bool operator==(const PlainSums&) const = default;
};

// A slice in its owner's memory. A step is `depart`, `arrive`, `finish`, in that order.
//
// A step's tally must be what its change gives on another machine. So whatever waits in memory is summed when it is put
// down, and again when it is taken up. `depart` and `finish` throw MemoryError if the sums differ, and the slice is
// then of no further use.
class SliceStepper {
 public:
  SliceStepper(const Physics& physics, Particles particles, Bytes last_kicks = {});

  const Particles& particles() const;
  Particles take_particles() && { return std::move(particles_); }
  // Between steps: the kicks of the last one, against which the next change is coded. They are stored with the
  // particles, so a slice that is loaded gives the same changes as one that stayed in memory. They are empty before the
  // first step, and in a run whose kicks are too wide to code.
  ByteView last_kicks() const;

  // Between steps: whether the particles have that tally, and the last kicks are as they were left.
  bool is_intact(const Tally& expected) const;

  // On each axis, the greatest speed, to within one unit, of the particles that it has had since its last `finish`.
  const Speeds& greatest_speeds() const { return greatest_speeds_; }

  // A run with hole substeps needs this before `depart`, and again before `finish`.
  void set_paths(StepPaths paths) { (unfinished_ ? unfinished_->paths : next_paths_) = std::move(paths); }

  // Drifts half a step and gives up the particles that then lie outside range `home`, by their new range. With no
  // home the slice is being dissolved, and all of them go. Throws OffGridError, and is then of no further use.
  std::map<size_t, Particles> depart(const Cuts& cuts, std::optional<size_t> home);
  // The tally that those bound for that range had as they left.
  const Tally& tally_of_departed(size_t range) const { return mid_step_sums_.departed.at(range); }
  Tally arrive(Particles arrivals);  // Any number of times. Returns their tally.
  void forget_arrivals();            // Undoes the `arrive` calls of this step.

  struct Finished {
    SharedBytes change;  // Departures, arrivals and kicks.
    Tally tally;
    GridBox box;
    Diagnostics diagnostics;
    uint64_t sum_of_change = 0;  // Its checksum, taken before all that it was made from was checked again.
  };
  enum class Record { change, nothing };
  // Kicks, and drifts the second half. Throws OffGridError, and is then of no further use. `doubtful` is from
  // ForcePass::doubtful_forces, and affects only the diagnostics. `run_size` is for Motion::round_kicks.
  Finished finish(std::span<const Force> forces, Record record = Record::change,
                  std::span<const uint32_t> doubtful = {}, uint64_t run_size = 0);

  // Between steps: the keys that about `share` of the particles will have after the next `depart`. They are picked by
  // ID, so they are the same ones in every step and on any server.
  std::vector<Key> preview(double share) const;

  // Undoes the unfinished step, if there is one, and `steps` finished ones, to the same bits in the same order.
  void rewind(size_t steps);
  // How many finished steps can be undone, and a way to lower that and free the memory.
  size_t depth() const;
  void forget(size_t keep);

 private:
  // Of a slice between steps.
  struct Sums {
    Tally tally;
    uint64_t last_kicks = 0;
    PlainSums plain;
  };
  // Of a slice in the middle of a step. Until the kick, its particles add up to those that stayed and those that
  // arrived.
  struct MidStepSums {
    PlainSums stayed;
    std::map<size_t, Tally> departed;  // By their new range.
    PlainSums arrived;
    PlainSums kicked;
    uint64_t holes = 0;
  };
  // All that it takes to undo a step.
  struct Undo {
    std::vector<uint32_t> holes;  // Where the departed were, rising.
    Particles departed;
    size_t stayed = 0;  // The arrivals follow these.
    Bytes kicks;
    StepPaths paths;
    Sums sums_before;
  };

  Motion::Offender drift(const Motion& motion, const SharedPaths& paths, size_t begin, size_t end, Direction direction);
  Bytes encode_migration(const Undo& step) const;
  template <class Kick>
  Finished kick_and_drift(const Kick& kick);
  void end_step(const Tally& tally, uint64_t sum_of_kicks);
  void undo_migration(const Undo& undo);

  Physics physics_;
  Particles particles_;
  Bytes oldest_kicks_;  // The last kicks before the steps in `finished_`.
  Sums sums_;
  MidStepSums mid_step_sums_;
  Speeds greatest_speeds_{};
  StepPaths next_paths_;
  std::optional<Undo> unfinished_;
  std::deque<Undo> finished_;  // Oldest first.
};

}  // namespace driftwell
