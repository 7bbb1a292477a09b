#include "query/answers/snapshot_listing.h"

#include <algorithm>
#include "cluster/consensus/quorum.h"
#include "query/answers/snapshot_handover.h"
#include "query/answers/snapshot_notes.h"
#include "query/params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// Adds those that do not answer to `silent`.
pb::SnapshotFiles ask_for_list(EngineClient& engine, pb::SnapshotTask task, net::TreeTargets targets,
                               ListingPurpose purpose, std::set<ServerId>& silent) {
  task.set_list(true);
  task.set_tidies(purpose == ListingPurpose::tidy);
  for (const ServerId server : silent) targets.erase(server);
  if (targets.empty()) return {};
  const net::TreeResult result =
      engine.ask(pb::METHOD_SNAPSHOT, task.SerializeAsString(), targets, kListingTime,
                 purpose == ListingPurpose::look ? query_params::kMaxSilenceOfDoubtful
                                                 : net::CallOptions{}.max_silence_unconnected);
  silent.insert(result.failed.begin(), result.failed.end());
  silent.insert(result.unasked.begin(), result.unasked.end());
  return parse<pb::SnapshotFiles>(result.answer ? *result.answer : Bytes());
}

// Gives each listed file to `listing_of` its run, unless that is null.
void sort_into_listings(const PoolView& view, pb::SnapshotFiles listed,
                        const std::function<SnapshotListing*(const ListedFile&)>& listing_of) {
  const std::set<ServerId> members = members_of(view), departing = departing_members(*view.config);
  // Of two copies of a file, clients are sent to the later one.
  std::stable_partition(listed.mutable_files()->begin(), listed.mutable_files()->end(),
                        [&](const ListedFile& file) { return departing.contains(file.server()); });
  for (ListedFile& file : *listed.mutable_files()) {
    SnapshotListing* listing = listing_of(file);
    if (listing == nullptr) continue;
    if (const std::string gone = name_on_receipt(file.name()); is_snapshot_name(gone)) {
      listing->left_receipts[step_of_snapshot(gone)].emplace_back(file).set_name(gone);
    }
    if (!is_snapshot_name(file.name()) || !members.contains(file.server())) continue;
    const Step step = step_of_snapshot(file.name());
    listing->taken_away.erase(step);
    listing->files[step].push_back(std::move(file));
  }
}

}  // namespace

std::set<RunId> runs_with_folders(EngineClient& engine, const PoolView& view, std::set<ServerId>& silent) {
  pb::SnapshotTask task;
  task.set_lists_runs(true);
  const pb::SnapshotFiles listed =
      ask_for_list(engine, task, targets_of(view, Audience::everyone), ListingPurpose::look, silent);
  return {listed.runs().begin(), listed.runs().end()};
}

SnapshotListing ask_for_files(EngineClient& engine, const PoolView& view, Audience audience,
                              std::optional<Step> only_step, ListingPurpose purpose, const std::set<ServerId>& silent) {
  pb::SnapshotTask task;
  task.mutable_version()->set_run(view.selected);
  task.mutable_version()->set_step(only_step.value_or(Step{}).value);
  task.set_lists_one_step(only_step.has_value());
  SnapshotListing listing{.silent = silent};
  if (!only_step) listing.taken_away = noted_as_taken_away(view);
  pb::SnapshotFiles listed = ask_for_list(engine, task, targets_of(view, audience), purpose, listing.silent);
  listing.awaited = listing.excused = with_their_givers(listing.silent, heirs_in(*view.config), members_of(view));
  sort_into_listings(view, std::move(listed), [&](const ListedFile&) { return &listing; });
  return listing;
}

std::map<RunId, SnapshotListing> ask_for_files_of_runs(EngineClient& engine, const PoolView& view,
                                                       const std::set<RunId>& runs, std::set<ServerId>& silent) {
  pb::SnapshotTask task;
  task.mutable_listed_runs()->Add(runs.begin(), runs.end());
  pb::SnapshotFiles listed =
      ask_for_list(engine, task, targets_of(view, Audience::everyone), ListingPurpose::look, silent);
  const std::set<ServerId> excused = with_their_givers(silent, heirs_in(*view.config), members_of(view));
  std::map<RunId, SnapshotListing> listings;
  for (const RunId run : runs) {
    listings[run] = {
        .taken_away = noted_as_taken_away(view.for_run(run)), .silent = silent, .excused = excused, .awaited = excused};
  }
  sort_into_listings(view, std::move(listed), [&](const ListedFile& file) {
    return listings.contains(file.run()) ? &listings.at(file.run()) : nullptr;
  });
  return listings;
}

std::map<std::string, ListedFile> whole_files(const PoolView& view, Step step, std::span<const ListedFile> files) {
  if (view.run().id() == 0) return whole_snapshot(files, nullptr);
  const pb::Commit* commit = history_of(view.histories, writer_of(view, step).id()).find(step);
  return whole_snapshot(files, commit != nullptr ? &commit->tally() : nullptr);
}

std::set<ServerId> members_of(const PoolView& view) {
  std::set<ServerId> members;
  for (const pb::MemberEntry& member : view.config->members()) {
    // A guest may have files from its time as a member, but can vanish with them.
    if (!member.server().is_guest()) members.insert(server_id(member.server().name()));
  }
  return members;
}

}  // namespace driftwell
