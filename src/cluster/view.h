// What the rest of a server may know about the pool. It holds committed steps only, so code that reads the store
// through it cannot see any other.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "balance/plan.h"
#include "env/runtime.h"
#include "proto/pool.pb.h"

namespace driftwell {

// An epoch is a count above random bits, so that candidates who cannot hear each other still choose different ones.
constexpr int kEpochRandomBits = 24;

// Of two charters, the one with the later edition wins.
using Edition = std::pair<uint64_t, uint64_t>;
inline Edition edition(const pb::Charter& charter) { return {charter.epoch(), charter.revision()}; }

// How many machines must hold each slice of a step, and the least for an anchor, which must outlast two of them.
inline uint32_t copies_of(const pb::Run& run) { return std::max(run.copies(), 2U); }
constexpr uint32_t kAnchorCopies = 3;

// The steps that must stay stored, however old.
std::set<Step> kept_steps(const pb::Charter& charter);

// The commits of one run: every recent one, and ever fewer of the older ones. Cheap to copy.
class History {
 public:
  bool empty() const { return chunks_.empty(); }
  const pb::Commit& newest() const;
  const pb::Commit* find(Step step) const;
  // Those from `step` on, rising. The pointers last as long as this object is unchanged.
  std::vector<const pb::Commit*> since(Step step) const;

  // The first step whose commit is not known.
  Step end() const { return empty() ? Step{} : Step{newest().step() + 1}; }
  History before(Step step) const;

  // Ignores a commit that is not newer than all the others, unless it is a later epoch's and has another digest. Then
  // the one before came from faulty hardware and never reached a majority, and goes with all that followed it.
  void add(pb::Commit commit);
  // Bounds the size. Keeps the steps that the charter names, and all from its anchor or from `floor` on.
  void thin(const pb::Charter& charter, Step floor);

 private:
  using Chunk = std::vector<std::shared_ptr<const pb::Commit>>;
  void push(std::shared_ptr<const pb::Commit> commit);

  std::vector<std::shared_ptr<const Chunk>> chunks_;  // None is empty.
};

// An unchanging snapshot.
struct PoolView {
  ServerId self = 0;
  std::shared_ptr<const pb::Charter> charter;  // Never null; empty if none is known yet.
  // Whether this server has heard from a live majority since it started. Until then its disk may be old, so `history`
  // is empty, and it must not answer for the pool.
  bool caught_up = false;
  History history;  // Of charter->run(). A majority has stored each of these commits.
  // Steps from here on are still stored, and so are those that the charter names. A step stays at or above the floor
  // for at least 45 s after the next one is committed.
  Step floor;

  ServerId leader = 0;                   // 0 while there is none.
  Instant last_heard{};                  // From a leader with a majority.
  std::shared_ptr<const Plan> plan;      // The newest known. Never null, but may be empty.
  std::string waiting;                   // Why the run cannot advance, in words; empty if it can.
  std::vector<std::string> waiting_for;  // The servers whose return would help.
};

}  // namespace driftwell
