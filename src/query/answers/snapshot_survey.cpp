#include "query/answers/snapshot_survey.h"

#include <algorithm>

#include "query/answers/snapshot_handover.h"
#include "query/answers/snapshot_listing.h"
#include "query/answers/snapshot_notes.h"
#include "query/shortage.h"

namespace driftwell {
namespace {

// An absence that is shorter than this, as for a restart, has no file copied or written again.
constexpr std::chrono::hours kLongAbsence(1);

// The runs that have had a schedule, or of which the catalogue or a member has anything.
std::set<RunId> runs_to_list(EngineClient& engine, const PoolView& view, const SnapshotCatalogue& noted,
                             std::set<ServerId>& silent) {
  std::set<RunId> runs = runs_with_folders(engine, view, silent);
  for (const pb::Run& run : view.config->runs()) {
    if (has_snapshots(run) && !run.has_replay()) runs.insert(run.id());
  }
  for (const auto& entry : noted.runs) runs.insert(entry.first);
  runs.erase(0);
  return runs;
}

void add_to_count(const SnapshotVerdict& verdict, SnapshotCount& count) {
  if (!verdict.is_short_of_copies) return;
  ++count.short_of_copies;
  for (const ListedFile& file : verdict.files_to_copy) count.bytes_to_copy += file.bytes();
}

}  // namespace

SnapshotSurvey::Findings SnapshotSurvey::take(const PoolView& view, const Visitor& visit) {
  Findings all{.noted = SnapshotCatalogue::noted_in(*view.config)};
  for (const RunId run : runs_to_list(pool_.engine, view, all.noted, all.silent)) {
    const PoolView of_run = view.for_run(run);
    const bool exists = of_run.run().id() != 0;
    SnapshotListing listing =
        ask_for_files(pool_.engine, of_run, Audience::everyone, std::nullopt, ListingPurpose::look, all.silent);
    std::erase_if(listing.files,
                  [&](const auto& entry) { return exists && writer_of(of_run, entry.first).id() != run; });
    all.silent = listing.silent;
    listing.awaited = with_their_givers(awaited(all.silent), heirs_in(*view.config), members_of(view));

    Verdicts verdicts = judge_snapshots(of_run, listing, all.noted);
    for (const auto& [step, verdict] : verdicts) {
      if (verdict.has_leftovers)
        ask_for_files(pool_.engine, of_run, Audience::everyone, step, ListingPurpose::tidy, all.silent);
      // Without a schedule, nothing would miss it.
      if (!exists && verdict.fate == SnapshotFate::taken_away && verdict.gone_files.empty()) continue;
      all.found.runs[run][step] = verdict;
      add_to_count(verdict, all.found.count);
      if (verdict.fate == SnapshotFate::to_be_written && all.noted.obstacles.contains(run))
        all.found.obstacles[run] = all.noted.obstacles.at(run);
    }
    add_marks(run, listing, all.found.marks);
    visit(of_run, listing, verdicts);
  }

  std::erase_if(silent_since_, [&](const auto& entry) { return !all.silent.contains(entry.first); });
  for (const ServerId server : all.silent) silent_since_.try_emplace(server, pool_.watch.now());
  all.awaited = awaited(all.silent);
  all.are_copies_away = are_other_copies_on(all.awaited, all.found.marks, all.noted.marks);
  for (const auto& [server, mark] : all.noted.marks) {
    if (all.silent.contains(server)) all.found.marks.try_emplace(server, mark);
  }
  all.found.is_complete = all.noted.is_complete || all.silent.empty();
  if (!all.found.runs.empty() || !all.found.is_complete) all.found.count.servers = roll_of_servers(view);
  return all;
}

bool SnapshotSurvey::commit(const SnapshotCatalogue& noted, const SnapshotCatalogue& found) {
  const ViewPtr view = pool_.watch.view();
  // A pool that has never had a snapshot needs no catalogue.
  const bool is_overdue =
      !has_note(*view->config, kSnapshotCatalogueNote) && has_note(*view->config, kNextSnapshotNote);
  if (found != noted || is_overdue) {
    if (SnapshotCatalogue::noted_in(*view->config) != noted) return false;
    commit_note(pool_, kSnapshotCatalogueNote, found.note());
  }
  for (const char* key : kNotesBeforeTheCatalogue) {
    if (found.count.servers != 0 && found.is_complete && has_note(*view->config, key)) commit_note(pool_, key, {});
  }
  return true;
}

void SnapshotSurvey::add_whole(const PoolView& view, Step step, const SnapshotListing& listing) {
  const ViewPtr now = pool_.watch.view();
  SnapshotCatalogue catalogue = SnapshotCatalogue::noted_in(*now->config);
  if (catalogue.count.servers == 0)
    catalogue.count.servers = are_snapshots_unchecked(*now) ? kNoRoll : roll_of_servers(view);
  if (catalogue.find(view.selected, step) != nullptr) return;
  catalogue.runs[view.selected][step] = {SnapshotFate::whole};
  add_marks(view.selected, listing, catalogue.marks);
  add_to_count(judge_new_snapshot(view, listing, step), catalogue.count);
  commit_note(pool_, kSnapshotCatalogueNote, catalogue.note());
}

std::set<ServerId> SnapshotSurvey::awaited(std::set<ServerId> silent) const {
  for (const auto& [server, since] : silent_since_) {
    if (pool_.watch.now() - since >= kLongAbsence) silent.erase(server);
  }
  return silent;
}

}  // namespace driftwell
