// Finds out which servers have which files of scheduled snapshots. Those that ask block, on any thread but the loop.
#pragma once

#include "query/answers/engine_client.h"
#include "query/answers/snapshot_sets.h"

namespace driftwell {

constexpr std::chrono::seconds kListingTime(5);

enum class ListingPurpose {
  answer,
  look,  // A server that seems to be down is hardly waited for.
  tidy,  // The servers first remove the files that have been replaced.
};

// Asks the members for the files of the selected run, which may have been deleted. Those in `silent` are not asked.
SnapshotListing ask_for_files(EngineClient& engine, const PoolView& view, Audience audience,
                              std::optional<Step> only_step, ListingPurpose purpose = ListingPurpose::answer,
                              const std::set<ServerId>& silent = {});

// Asks all members at once for the files that each of these runs has written itself. Adds those that do not answer to
// `silent`.
std::map<RunId, SnapshotListing> ask_for_files_of_runs(EngineClient& engine, const PoolView& view,
                                                       const std::set<RunId>& runs, std::set<ServerId>& silent);
// The runs of which a member has a folder. Adds the members that do not answer to `silent`.
std::set<RunId> runs_with_folders(EngineClient& engine, const PoolView& view, std::set<ServerId>& silent);

// `whole_snapshot` for that step of the selected run.
std::map<std::string, ListedFile> whole_files(const PoolView& view, Step step, std::span<const ListedFile> files);
// The members that may have files.
std::set<ServerId> members_of(const PoolView& view);

}  // namespace driftwell
