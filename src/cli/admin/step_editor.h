// Makes the first step of an edited branch (cluster/catalog/edits.h) without fetching the parent's particles. Each
// holder of a slice edits its own copy, and stores the result as if it had been uploaded.
#pragma once

#include "cli/admin/remote_pool.h"
#include "formats/snapshot_file.h"
#include "query/step_edit.h"
#include "world/digest.h"

namespace driftwell {

// One step of a live pool. Methods throw InputError if the pool refuses or the edit does not fit the step.
class StepEditor {
 public:
  // Keeps the reference. `removal` and `added` are as in StepEdit.
  StepEditor(RemotePool& pool, RunId run, Step step, std::string removal, Particles added);

  const Tally& before() const { return before_; }
  const TypeCounts& counts_after() const { return counts_after_; }

  // Announces the branch, and returns the tally of its first step once each slice is on two machines, which agree about
  // it. Throws Error if they do not, or if the holders stay away for minutes.
  Tally store_as_first_step_of(const pb::Run& branch);

 private:
  TypeCounts count(const StringMap& selection);
  void require_new_ids();

  RemotePool& pool_;
  const RunId run_;
  const Step step_;
  const std::string path_;  // Of the queries about the step.
  Tally before_;
  StepEdit edit_;
  TypeCounts counts_after_{};
};

// Once the branch is submitted, repair gives its first step the copies of an upload. This waits for them, and warns if
// they take many minutes.
void await_copies_of_first_step(RemotePool& pool, RunId branch);

}  // namespace driftwell
