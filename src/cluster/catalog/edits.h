// An *edited* branch begins with other particles than its parent's step has: some were added, or removed.
//
// For the pool it is a run with an uploaded first step. Nothing can make that step from the parent's, nor the other way
// round, so it is kept like the particles of a file.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "proto/pool.pb.h"

namespace driftwell {

// An edited branch has these labels for its record: the selection that was removed, and how many particles were added.
constexpr const char* kRemovedLabel = "removed";
constexpr const char* kAddedLabel = "added";

bool is_edited(const pb::Run& run);

// These two are for an edited branch. The first is empty if it has removed nothing.
std::string selection_removed_by(const pb::Run& run);
uint64_t particles_added_by(const pb::Run& run);

// The edited branches on the way to this step of the run, the latest first.
std::vector<const pb::Run*> edits_up_to(const pb::ClusterConfig& config, const pb::Run& run, Step step);

// The last step of the run, up to `step`, at which it or an ancestor was edited, or else 0. From there to `step` the
// run has one set of particles.
Step last_edit(const pb::ClusterConfig& config, const pb::Run& run, Step step);

// What decides which particles a `sample` takes, in the steps that this run or replay stores, whose tallies have this
// `identity`. An edit keeps its parent's salt, so that a sample stays the same. But one that removes a sample begins
// another, since every smaller sample would otherwise be empty.
uint64_t sample_salt(const pb::ClusterConfig& config, RunId storing, uint64_t identity);

}  // namespace driftwell
