// Works out, from what servers say that they hold, which steps the pool has whole. Nothing is taken on trust: the
// slices of a version count only if their tallies add up to the commit's.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "balance/balancer.h"
#include "cluster/catalog/view.h"
#include "cluster/consensus/quorum.h"
#include "store/store.h"

namespace driftwell {

struct WholeVersion {
  Version version;
  std::vector<FoundSlice> slices;  // Sorted by `from`.
};

// A slice's owner must be able to write, so only servers with room can take a run on from their copies.
enum class Holders { all, with_room };

// The latest version of each step that these servers hold whole. Throws DataError.
std::map<Step, WholeVersion> whole_versions(const pb::Run& run, const History& history, const Participants& servers,
                                            Holders holders = Holders::all);

// The newest of those.
std::optional<WholeVersion> newest_whole_version(const pb::Run& run, const History& history,
                                                 const Participants& servers, Holders holders = Holders::all);

// The older steps from which the newest could be recomputed. Each adds every server's slices to the answers of a poll,
// so a large pool asks about them a page at a time, the newest first.
struct FallbackPage {
  std::set<Step> steps;             // The checkpoints and the first step are on every page.
  std::optional<Step> next_newest;  // The newest step that is left for later pages.
};
FallbackPage fallback_steps(const pb::ClusterConfig& config, const pb::Run& run, const History& history, Step newest);

// What this server holds of the steps that a poll asks about.
void list_slices(const Store& store, const pb::Poll::Question& question, pb::NodeStatus& node_status);

}  // namespace driftwell
