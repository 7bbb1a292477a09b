// What the cluster configuration says of scheduled snapshots: which are due, which have been dealt with, and which
// were skipped or are lost. All of these functions are pure.
#pragma once

#include <array>
#include <map>
#include <set>
#include "cluster/catalog/snapshot_schedule.h"
#include "cluster/catalog/view.h"

namespace driftwell {

// The note of the cluster configuration that has a line "RUN ALERT" for each run of which a snapshot was skipped.
constexpr const char* kSkippedSnapshotsNote = "snapshot_skipped";
// Has a line "RUN FIRST LAST" for each stretch of steps whose snapshots were all skipped.
constexpr const char* kSkippedStepsNote = "snapshot_skipped_steps";
// Is not empty while some files lie in one lab, because the others have refused their copies.
constexpr const char* kRefusedCopiesNote = "snapshot_copies_refused";
bool has_refused_copies(const pb::ClusterConfig& config);
bool has_note(const pb::ClusterConfig& config, const char* key);

// Versions up to 0.8 kept these in place of the catalogue. They are erased once that is complete.
constexpr const char* kTakenStepsNote = "snapshot_taken_steps";
constexpr const char* kSnapshotCensusNote = "snapshot_census";
inline constexpr std::array kNotesBeforeTheCatalogue{
    kTakenStepsNote,       kSnapshotCensusNote,          "snapshot_lost",   "snapshot_final_loss",
    "snapshot_owing_runs", "snapshot_unsettled_servers", "snapshot_mending"};
// How many snapshots of deleted runs such a version had counted, if it had counted them all.
std::optional<uint64_t> counted_before_the_catalogue(const pb::ClusterConfig& config);

// Whether a committed step is due to be written, or written again: of the selected run or its ancestors, and of any
// run.
bool snapshots_pending(const PoolView& view);
bool any_snapshots_pending(const PoolView& view);

// What the operator must know of snapshots that have been skipped, cannot be read, or lack copies. What a submitter's
// run has skipped is mentioned only if that run is `selected`.
std::vector<std::string> snapshot_alerts(const pb::ClusterConfig& config, RunId selected);
// Only those about skipped snapshots.
std::vector<std::string> skipped_snapshot_alerts(const pb::ClusterConfig& config);

// For a run whose period has just been changed. It also ends the run's alert about skipped snapshots.
void begin_new_snapshot_period(pb::ClusterConfig& config, const History& history, const pb::Run& before, pb::Run& run);
void forget_skipped_snapshots(pb::ClusterConfig& config, RunId run);

// The alerts in one of these notes, for the runs that still exist, and the note that has these alerts.
std::map<RunId, std::string> alerts_by_run(const pb::ClusterConfig& config, const char* key);
std::string note_of_alerts(const std::map<RunId, std::string>& alerts);
// The value of kNextSnapshotNote, with the line of one run changed.
std::string note_with(const pb::ClusterConfig& config, RunId changed, Step end);
// The value of kSkippedStepsNote, with one more step.
std::string note_with_skipped_step(const pb::ClusterConfig& config, const pb::Run& run, Step step);
// The selected run's steps in kTakenStepsNote, with those that it shares with its ancestors.
std::set<Step> noted_as_taken_away(const PoolView& view);

// No honest note goes beyond this, since the snapshot of this step cannot have been written yet.
Step first_uncommitted_snapshot(const PoolView& view, const pb::Run& run);
bool is_note_false(const PoolView& view, const pb::Run& run);

// The run that writes the selected run's snapshot of that step. It is the one that has the step in every other route.
const pb::Run& writer_of(const PoolView& view, Step step);
// No snapshot from this step on is due yet, or is of any use.
Step end_of_snapshots(const PoolView& view, const pb::Run& run);
// Whether a snapshot is due that has never been written.
bool is_pending(const PoolView& view, const pb::Run& run);
// Whether the run's schedule has dealt with a snapshot of that step, which is still of use. An earlier period may have
// had any step.
bool was_scheduled(const PoolView& view, const pb::Run& run, Step step);
// The same, if `end` is the earlier of the step that is due next and `end_of_snapshots`.
bool is_scheduled_before(const pb::Run& run, Step step, Step end);
// The steps whose snapshots the run has written, under any of its periods, before `end` or `end_of_snapshots`.
std::vector<Step> written_steps(const PoolView& view, const pb::Run& run, std::optional<Step> end = {});
// The steps of the selected run whose snapshots have been dealt with, and are not among `whole`.
std::vector<uint64_t> missing_steps(const PoolView& view, const std::set<Step>& whole);

}  // namespace driftwell
