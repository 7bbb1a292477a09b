// Bounds the histories of all runs together. Each is thinned to a few thousand commits, but a pool may have thousands
// of runs. Beyond its budget, a server abridges the longest histories alike (History::abridge).
//
// It spares the active run, the commits that it has had for less than half a minute, since clients may be following
// them, and those whose digests it has not stored yet. Only commits that are no longer in dispute go, so no election
// depends on this, and servers need not agree on it.
#pragma once

#include <map>

#include "cluster/consensus/rules.h"

namespace driftwell {

class HistoryBudget {
 public:
  HistoryBudget(const Context& context, const LogRules& rules) : context_(context), rules_(rules) {}

  // Call it at every tick. Returns whether so much has gone that the journal should be rewritten.
  bool enforce(Histories& histories, const pb::ClusterConfig& config, const pb::Floor& floor);

 private:
  struct OfRun {
    Step seen_end;     // At the last look.
    Step settled_end;  // At the one before.
    // What it was last abridged to.
    Step abridged_end;
    uint64_t samples = 0;
  };

  void look_at(const Histories& histories);

  const Context& context_;
  const LogRules& rules_;
  uint64_t max_commits_ = 0;
  uint64_t samples_ = 0;  // That each run may keep. 0 while there is nothing to do.
  std::map<RunId, OfRun> runs_;
  Instant next_look_{};
  uint64_t dropped_ = 0;  // Since the last rewrite that this has asked for.
};

}  // namespace driftwell
