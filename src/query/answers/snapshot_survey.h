// Lists and judges the snapshots of all runs, and keeps the catalogue (cluster/catalog/snapshot_catalogue.h) up to
// date. It is the leader's, and only one thread may use it. Its methods block.
#pragma once

#include "query/answers/absent_copies.h"
#include "query/answers/snapshot_verdict.h"
#include "query/answers/step_reader.h"

namespace driftwell {

class SnapshotSurvey {
 public:
  explicit SnapshotSurvey(const PoolAccess& pool) : pool_(pool) {}

  using Verdicts = std::map<Step, SnapshotVerdict>;
  // The view selects a run, which may have been deleted. The listing has only the files that it has written itself.
  using Visitor = std::function<void(const PoolView&, const SnapshotListing&, Verdicts&)>;
  struct Findings {
    SnapshotCatalogue noted;
    SnapshotCatalogue found;  // With the noted obstacles, as far as their snapshots are still to be written.
    std::set<ServerId> silent;
    std::set<ServerId> awaited;    // Those of them that have not been silent for long.
    bool are_copies_away = false;  // Every file with one copy has another on an awaited server.
  };

  // It also has leftovers tidied away. A silent server is waited for only once.
  Findings take(const PoolView& view, const Visitor& visit);
  // Commits `found`, unless the catalogue is no longer `noted`. Returns whether the pool has it. Throws Error.
  bool commit(const SnapshotCatalogue& noted, const SnapshotCatalogue& found);
  // For a snapshot that has just been written. The view selects its run, and the listing is of its step.
  void add_whole(const PoolView& view, Step step, const SnapshotListing& listing);
  // Those of these servers that have not been silent for long.
  std::set<ServerId> awaited(std::set<ServerId> silent) const;

 private:
  void take_run(const PoolView& view, const SnapshotListing& listing, const Visitor& visit, Findings& all);

  const PoolAccess pool_;
  std::set<ServerId> long_absent_;  // When the last survey began.
};

}  // namespace driftwell
