// The referees' own record of the pool's runs: what the operator asked for, and what the servers have shown.
#pragma once

#include <deque>
#include <set>

#include "tests/sim/reference.h"
#include "tests/sim/scenario.h"

namespace driftwell::sim {

struct RunRecord {
  explicit RunRecord(Job submitted) : job(std::move(submitted)), reference(job.physics, job.initial) {}

  RunId id() const { return job.run.id(); }
  const std::string& name() const { return job.run.name(); }
  uint64_t first() const { return job.run.first_step(); }
  bool has_started() const { return !first_shown.empty(); }
  bool has_advanced() const { return first_shown.size() > 1; }
  // The first step that no server has shown yet.
  uint64_t end() const { return first() + first_shown.size(); }
  Reference::Result expected(uint64_t step) { return reference.at(step - first()); }

  const Job job;
  Reference reference;
  std::vector<Instant> first_shown;  // Of each step, from the run's first.
  RunId replaces = 0;
  bool is_reversible = false;  // The run that it replaces can be brought back.
  bool given_up = false;       // The operator has asked to delete it, or was told that its submission is refused.
  bool is_listed = false;      // Some server has shown that the pool accepted it.
  uint64_t intact_from = 0;    // No copy of this or a later step has been destroyed.
  // Of the steps that had been shown when a server first showed the run as deleted. It may compute a few more.
  uint64_t end_at_deletion = UINT64_MAX;
};

class Runs {
 public:
  RunRecord& add(Job job);
  // Null if the operator never submitted such a run.
  RunRecord* find(RunId id);
  // Replays are runs too. The Replayer checks their results.
  void note_replay(RunId id) { replays_.insert(id); }
  bool is_replay(RunId id) const { return replays_.contains(id); }
  auto begin() { return records_.begin(); }
  auto end() { return records_.end(); }

  // Whether nothing that the operator asked for allows the pool to forget this step. A run may go when it is deleted,
  // or when its replacement has shown a step beyond its first. Even then, the steps that a branch shares must stay.
  bool is_wanted(const RunRecord& run, uint64_t step) const;
  bool is_wanted(const RunRecord& run) const { return is_wanted(run, UINT64_MAX); }
  // The runs that this one descends from, its parent first.
  std::vector<RunRecord*> ancestors_of(const RunRecord& run);

 private:
  std::deque<RunRecord> records_;  // In the order of their submission.
  std::set<RunId> replays_;
};

}  // namespace driftwell::sim
