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

// Of two cluster configurations, the one with the later configuration version wins.
using ConfigVersion = std::pair<uint64_t, uint64_t>;
inline ConfigVersion config_version(const pb::ClusterConfig& config) { return {config.epoch(), config.revision()}; }

// How many machines must hold each slice of a step, and the least for a checkpoint, which must outlast two of them.
inline uint32_t copies_of(const pb::Run& run) { return std::max(run.copies(), 2U); }
constexpr uint32_t kCheckpointCopies = 3;

// The steps that must stay stored, however old.
std::set<Step> kept_steps(const pb::ClusterConfig& config);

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
  // Bounds the size. Keeps the steps that the cluster configuration names, and all from its checkpoint or from `floor`
  // on.
  void thin(const pb::ClusterConfig& config, Step floor);

 private:
  using Chunk = std::vector<std::shared_ptr<const pb::Commit>>;
  void push(std::shared_ptr<const pb::Commit> commit);

  std::vector<std::shared_ptr<const Chunk>> chunks_;  // None is empty.
};

// An unchanging snapshot.
struct PoolView {
  ServerId self = 0;
  std::shared_ptr<const pb::ClusterConfig> config;  // Never null; empty if none is known yet.
  // Whether this server has heard from a live majority since it started. Until then its disk may be old, so `history`
  // is empty, and it must not answer for the pool.
  bool caught_up = false;
  History history;  // Of cluster configuration->run(). A majority has stored each of these commits.
  // Steps from here on are still stored, and so are those that the cluster configuration names. A step stays at or
  // above the floor for at least 45 s after the next one is committed.
  Step floor;

  ServerId leader = 0;                   // 0 while there is none.
  Instant last_heard{};                  // From a leader with a majority.
  std::shared_ptr<const Plan> plan;      // The newest known. Never null, but may be empty.
  std::string waiting;                   // Why the run cannot advance, in words; empty if it can.
  std::vector<std::string> waiting_for;  // The servers whose return would help.
};

}  // namespace driftwell
