// One force calculation, shared between servers. No sockets here: a pass takes bytes in and gives bytes out, and its
// caller delivers each message exactly once, in order between any two servers. The forces depend on the particles and
// the physics alone: not on the cuts, the order of particles or of messages, the threads or the CPU.
//
// A pass goes through one or more rounds. In a round every server that owns a range sends one message up the relay
// tree, and gets one back. Besides that, near servers write to each other directly.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "world/curve.h"
#include "world/physics.h"

namespace driftwell {

// In the units of `force_units`.
struct Force {
  std::array<float, 3> acceleration;
  float potential;
};

// What to multiply a Force's members by to get the user's units, G included.
struct ForceUnits {
  double acceleration;
  double potential;
};
ForceUnits force_units(const Physics& physics);

// The whole calculation in one process. The result is in the order of `particles`.
std::vector<Force> compute_forces(const Physics& physics, const Particles& particles);

// A fingerprint of a small fixed force calculation. Servers that differ in it must not work together.
uint64_t known_answer();

// Who owns each range of the curve. A server may own any set of ranges, and a range may be empty.
struct Decomposition {
  Cuts cuts;
  std::vector<ServerId> owners;
};

struct OwnedRange {
  size_t range;
  const Particles* particles;  // Exactly those of the range, in any order. Must not change until the pass is finished.
};

// One server's part. Calls never overlap. Bad bytes throw DataError.
class ForcePass {
 public:
  struct CellMessage {
    ServerId to;
    Bytes bytes;
  };
  struct Output {
    std::optional<Bytes> up;  // This server's message for the next round.
    std::vector<CellMessage> cell_messages;
    bool more = false;  // There is work that needs no further message: call `advance` again.
  };

  virtual ~ForcePass() = default;

  virtual void receive_down(Bytes bytes) = 0;
  // A cell message may come at any time, even before the first `advance` and after the pass is finished.
  virtual void receive_cell_message(ServerId from, Bytes bytes) = 0;

  // Answers the cell messages first. Then works for some milliseconds, or until it has something to send.
  virtual Output advance() = 0;

  // This server's forces are complete, and it takes part in no further round. Others may still need answers from it.
  virtual bool finished() const = 0;
  // The cost of this server's work so far, in the units of `profile`. It stays 0 until the last round is over.
  virtual double cost_so_far() const = 0;

  // Once finished, for the i-th OwnedRange: the forces in the order of its particles,
  virtual std::span<const Force> forces(size_t i) const = 0;
  // and its cost, in at most `pieces` pieces that start at good places for a cut, the first at the range's start.
  // Cost comes from interaction counts, never from a clock, in units of about a nanosecond of one fast core.
  virtual std::vector<Piece> profile(size_t i, size_t pieces) const = 0;

  // Once finished: the inputs and results of a random part of this server's work, `share` of it on average, for
  // `audit` on another server. Empty when the draw picks nothing.
  virtual Bytes audit_sample(double share, uint64_t seed) const = 0;
};

// Repeats the work in a sample, and tells whether it gives the same bits. Bad bytes throw DataError.
bool audit(const Physics& physics, ByteView sample);

// A test aid for the balancer, which changes timing and costs but never a result: force work is `factor` times more
// expensive in a stretch of the curve that holds `share` of the particles, and that moves by its own width every 20
// steps.
struct ExpensiveRegion {
  double factor = 1;
  double share = 0;
  Step step;
};

// What a server keeps from one pass to the next: memory, and hints that change timing but never a result.
class Gravity {
 public:
  explicit Gravity(const Physics& physics);
  ~Gravity();

  // Applies to the passes begun from now on.
  void set_expensive_region(const ExpensiveRegion& region);

  // The pass before must have been destroyed.
  std::unique_ptr<ForcePass> begin(ServerId self, std::shared_ptr<const Decomposition> decomposition,
                                   std::vector<OwnedRange> owned);

 private:
  struct Memory;
  std::unique_ptr<Memory> memory_;
};

// One relay's part in one round.
class ForceRelay {
 public:
  // One message from each branch under this relay: a server's own, or another relay's `up()`.
  ForceRelay(const Physics& physics, std::vector<Bytes> branches);
  ~ForceRelay();

  Bytes up() const;
  // One answer for each branch, in their order. The root has no parent, and passes nothing.
  std::vector<Bytes> down(std::optional<ByteView> from_parent) const;

 private:
  struct Merged;
  std::unique_ptr<Merged> merged_;
};

}  // namespace driftwell
