// One force calculation, shared between servers. No sockets here: a pass takes bytes in and gives bytes out, and its
// caller delivers each message exactly once, in order between any two servers. The forces depend on the particles and
// the physics alone: not on the cuts, the order of particles or of messages, the threads or the CPU.
//
// Each server builds its part of the tree, with one message to each neighbour on the curve. It then publishes a few
// summaries of that part, which its caller must bring to all other servers, whole or through `GroupSummaries`. Last it
// walks the tree, and fetches deeper cells from the servers near it.
#pragma once

#include <atomic>
#include <map>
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

// The force on the particle at this place in its range.
struct Witness {
  uint32_t place;
  Force force;
};

// What to multiply a Force's members by to get the user's units, G included.
struct ForceUnits {
  double acceleration;
  double potential;
};
ForceUnits force_units(const Physics& physics);

// The whole calculation in one process. The result is in the order of `particles`.
std::vector<Force> compute_forces(const Physics& physics, const Particles& particles);
// The same potentials for only these particles, in the order of `chosen`. It spares most of the walk if they lie
// together. Potentials never cancel, so it makes no second walks, and its accelerations may miss the accuracy.
std::vector<Force> compute_potentials(const Physics& physics, const Particles& particles,
                                      std::span<const uint32_t> chosen);

// For each physics version that this program has, a fingerprint of a small fixed force calculation. Servers that differ
// in one must not work together.
const std::map<uint32_t, uint64_t>& known_answers();
// Computes one of them.
uint64_t known_answer(uint32_t version);

// Who owns each range of the curve. A server may own any set of ranges, and a range may be empty.
struct Decomposition {
  Cuts cuts;
  std::vector<ServerId> owners;
};

// What all servers assume about a range of the curve. The default is always safe, but if all ranges have it, every
// server is a neighbour of all others.
struct RangeForecast {
  uint64_t least_count = 0;
  bool is_empty = false;

  static RangeForecast exactly(uint64_t count) { return {count, count == 0}; }
};

struct OwnedRange {
  size_t range;
  const Particles* particles;  // Exactly those of the range, in any order. Only `admit` lets them change in a pass.
};

// Particles that have been put into the i-th OwnedRange, among those that it had. They now begin at `place`.
struct Latecomers {
  size_t i;
  uint32_t place;
  uint32_t count;
};
// How many a pass admits that began with `count` particles. With more, little of its early work would last.
constexpr size_t most_latecomers(size_t count) { return count / 16 + 4096; }

// One server's part. Calls never overlap. Bad bytes throw DataError.
class ForcePass {
 public:
  struct CellMessage {
    ServerId to;
    Bytes bytes;
  };
  struct Output {
    std::vector<CellMessage> cell_messages;
    bool more = false;  // There is work that needs no further message: call `advance` again.
  };
  enum class Stage {
    sorting,
    building,
    awaiting_top,  // Its part of the tree is built, and it exchanges cells until `receive_top`.
    planting,      // It joins the summaries into the top of the tree.
    walking,
    finished,  // Its forces are complete. Other servers may still need answers from it.
    failed,    // A forecast given to `Gravity::begin` was wrong. All servers must begin again.
  };

  virtual ~ForcePass() = default;

  // Before the first `advance`, while some particles have yet to come: builds for some milliseconds on those that are
  // there, and returns whether there is more to do. It sends nothing, and changes no result.
  virtual bool build_early() = 0;
  // After that, and before the first `advance`: the rest have come. They are listed in the order of their places.
  virtual void admit(std::span<const Latecomers> latecomers) = 0;

  // A cell message may come at any time, even before the first `advance` and after the pass is finished.
  virtual void receive_cell_message(ServerId from, Bytes bytes) = 0;
  // Answers the cell messages first. Then works for some milliseconds, or until it has something to send.
  virtual Output advance() = 0;

  virtual Stage stage() const = 0;
  bool finished() const { return stage() == Stage::finished; }
  // The cost of this server's work so far, in the units of `profile`. It stays 0 until the walk begins.
  virtual double cost_so_far() const = 0;

  // While awaiting the top: what this server publishes,
  virtual Bytes summaries() const = 0;
  // and some boxes that together hold all particles of the i-th OwnedRange.
  virtual std::vector<GridBox> boxes(size_t i) const = 0;
  // Takes the summaries of all other servers, and the number of particles in the whole world.
  virtual void receive_top(std::vector<Bytes> summaries, uint64_t count) = 0;

  // Once finished, for the i-th OwnedRange: the forces in the order of its particles,
  virtual std::span<const Force> forces(size_t i) const = 0;
  // and its cost, in at most `pieces` pieces that start at good places for a cut, the first at the range's start.
  // Cost comes from interaction counts, never from a clock, in units of about a nanosecond of one fast core.
  virtual std::vector<Piece> profile(size_t i, size_t pieces) const = 0;

  // Once finished: the places in the i-th OwnedRange, rising, of the particles whose forces may miss the accuracy.
  // Either their pulls cancel too well, which physics versions before 7 do not find out, or the centres of their
  // sources were rounded, which happens before version 9.
  virtual std::vector<uint32_t> doubtful_forces(size_t i) const = 0;

  // Once finished: a rough description of where this server's particles are, for `GroupSummaries` in a later pass.
  virtual Bytes targets() const = 0;

  // Once finished: whether other servers' cells have contradicted each other. Some server then computes wrongly, and
  // the forces must not be used. A sample still shows whether this server has done its own part rightly.
  virtual bool is_spoiled() const { return false; }

  // Once finished, and until the next pass begins: the inputs and results of a random part of this server's work,
  // `share` of it on average, for `audit` on another server. Empty when the draw picks nothing.
  virtual Bytes audit_sample(double share, uint64_t seed) const = 0;

  // ---- An *outside walk* is a pass on another server over one of this server's ranges. No step uses one yet: it is
  // how a backup can compute one slice while all others keep their trees (journal/decisions/hedged-walks.md). ----

  // While walking and afterwards: the brief for `Gravity::begin_outside_walk` over the i-th OwnedRange. It is empty if
  // the range has no particles.
  virtual Bytes brief(size_t i) const = 0;
  // While walking and afterwards: answers a cell message from an outside walk of any server. Each has its own number.
  virtual Bytes answer_outside_walk(uint64_t outside_walk, ByteView request) = 0;
};

// Takes a pass to its end on a server that owns the whole curve, with `count` particles.
void finish_alone(ForcePass& pass, uint64_t count);

// Repeats the work in a sample, and tells whether it gives the same bits. Bad bytes throw DataError.
bool audit(const Physics& physics, ByteView sample);

// What a server keeps from one pass to the next: memory, and hints that change timing but never a result. In a run
// with hole substeps, its passes take the black holes for tracers, which `compute_forces` never does.
class Gravity {
 public:
  // Any thread may raise `has_mail`, and a turn of the walk then soon ends. Without it, a new Gravity that is given
  // the same messages at the same points sends the same ones.
  explicit Gravity(const Physics& physics, const std::atomic<bool>* has_mail = nullptr);
  ~Gravity();

  // There is one forecast for each range, and they must be the same on all servers. One earlier pass may still exist,
  // if it is finished. It can go on answering cell messages.
  std::unique_ptr<ForcePass> begin(ServerId self, std::shared_ptr<const Decomposition> decomposition,
                                   std::vector<OwnedRange> owned, std::vector<RangeForecast> forecasts);
  // A pass over another server's range, which gives the forces that its owner gets. It needs no borders and no
  // `receive_top`, and its cell messages are for `ForcePass::answer_outside_walk`. Throws DataError.
  std::unique_ptr<ForcePass> begin_outside_walk(const Decomposition& decomposition, OwnedRange range, ByteView brief);

 private:
  struct Memory;
  std::unique_ptr<Memory> memory_;
};

// The summaries of a group of servers, joined so that they can be sent to a server outside the group in one message.
class GroupSummaries {
 public:
  // Takes what each of the members has published. Bad bytes throw DataError.
  GroupSummaries(const Physics& physics, const Decomposition& decomposition, std::span<const ServerId> members,
                 std::span<const Bytes> summaries);
  ~GroupSummaries();

  // As coarse as the receiver's `ForcePass::targets` allow, or in full detail if `targets` is empty. The targets may be
  // old or wrong, since the receiver fetches whatever it lacks. May be called from several threads at once.
  Bytes pruned_for(ByteView targets) const;

 private:
  class Tree;
  std::unique_ptr<Tree> tree_;  // Null if the group has no particles.
};

}  // namespace driftwell
