// Takes a slice forward by the changes that SliceStepper::finish gave. It needs no forces, so any holder can do it.
#pragma once

#include <span>

#include "world/digest.h"
#include "world/particles.h"
#include "world/physics.h"

namespace driftwell {

// The first field of a change is the slice's size before it, with these flags in its highest bits.
constexpr uint64_t kKicksAreCoded = uint64_t{1} << 63;      // By kick_codec.h. Otherwise they are plain words.
constexpr uint64_t kKicksArePredicted = uint64_t{1} << 62;  // They are coded against the last kicks, not against zeros.
constexpr uint64_t kHasPaths = uint64_t{1} << 61;           // Of black holes, after the arrivals.

// The parts of one leapfrog step's change, pointing into its bytes.
struct ChangeParts {
  // `kick_bytes` is that of the run's Motion. Throws DataError.
  ChangeParts(ByteView change, size_t kick_bytes);

  size_t count_before = 0;
  size_t stayed = 0;
  size_t count = 0;
  bool is_coded = false;
  bool is_predicted = false;
  ByteView holes;
  ByteView arrivals;            // Packed, as they were in the middle of the step.
  ByteView paths;               // See StepPaths.
  std::vector<ByteView> kicks;  // The code of each chunk, or else all the plain words in one piece.
};

// The changes are those of consecutive leapfrog steps. Several at once cost far less than one at a time, since the
// slice then passes through the cache only once. `last_kicks` are those of SliceStepper, and go forward with the slice.
// Throws DataError on malformed bytes, and may then have spoilt both. Other damage gives wrong particles, so the caller
// must compare the result with a digest.
void apply_changes(const Physics& physics, std::span<const ByteView> changes, Particles& slice, Bytes& last_kicks);

// The same for the changes of whole steps, and gives the slice's tally after each of those steps.
std::vector<Tally> apply_and_tally_changes(const Physics& physics, std::span<const ByteView> changes, Particles& slice,
                                           Bytes& last_kicks);

inline void apply_change(const Physics& physics, ByteView change, Particles& slice, Bytes& last_kicks) {
  apply_changes(physics, {&change, 1}, slice, last_kicks);
}

}  // namespace driftwell
