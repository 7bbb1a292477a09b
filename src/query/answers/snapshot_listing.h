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

// Calls `take` for each run that has had a schedule, and for each deleted one of which a member has a folder. The view
// selects that run, and the listing has only the files that it has written itself. A silent server is waited for only
// once. Returns the silent ones.
std::set<ServerId> list_every_run(EngineClient& engine, const PoolView& view,
                                  const std::function<void(const PoolView&, const SnapshotListing&)>& take);

// `whole_snapshot` for that step of the selected run.
std::map<std::string, ListedFile> whole_files(const PoolView& view, Step step, std::span<const ListedFile> files);
// For a step that should have a snapshot: whether that is neither whole in the listing, nor has been taken away.
bool is_lost(const PoolView& view, const SnapshotListing& listing, Step step);
// Whether that holds for a snapshot that the selected run has written.
bool lacks_a_snapshot(const PoolView& view, const SnapshotListing& listing);
// The members that may have files.
std::set<ServerId> members_of(const PoolView& view);

}  // namespace driftwell
