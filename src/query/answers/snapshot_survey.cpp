#include "query/answers/snapshot_survey.h"

#include <algorithm>

#include "cluster/consensus/caps.h"
#include "query/answers/snapshot_handover.h"
#include "query/answers/snapshot_listing.h"
#include "query/answers/snapshot_notes.h"
#include "query/shortage.h"

namespace driftwell {
namespace {

// A time that is further ahead of the pool's clock is forged, or from before that clock started again.
constexpr uint64_t kClockSlackMs = 60'000;
constexpr uint64_t kReadingsInAnAbsence = 12;
// One listing takes a round trip, however many runs it is about. This many runs or files take a server under a second.
constexpr size_t kRunsOfAListing = 256, kFilesOfAListing = 8192;

// The pool's own, which goes on under a new leader.
uint64_t clock_ms(const PoolView& view, Instant now) {
  return view.config->retention().clock_ms() +
         std::chrono::duration_cast<std::chrono::milliseconds>(std::max(now - view.config_received, Duration()))
             .count();
}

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

// Takes as many off `runs` as one listing should have.
std::set<RunId> next_runs(const PoolView& view, const SnapshotCatalogue& noted, std::set<RunId>& runs) {
  const size_t copies_of_a_snapshot = 2 * view.config->members_size();
  // After an upgrade, a run of which the catalogue has nothing may have any number.
  const bool is_counted = noted.is_complete && !noted.runs.empty();
  std::set<RunId> chosen;
  for (size_t files = 0; !runs.empty() && chosen.size() < kRunsOfAListing;) {
    const auto records = noted.runs.find(*runs.begin());
    files += records != noted.runs.end() ? records->second.size() * copies_of_a_snapshot
             : is_counted                ? 0
                                         : kFilesOfAListing / 16;
    if (files > kFilesOfAListing && !chosen.empty()) break;
    chosen.insert(runs.extract(runs.begin()));
  }
  return chosen;
}

void add_to_count(const SnapshotVerdict& verdict, SnapshotCount& count) {
  if (!verdict.is_short_of_copies) return;
  ++count.short_of_copies;
  for (const ListedFile& file : verdict.files_to_copy) count.bytes_to_copy += file.bytes();
}

}  // namespace

SnapshotSurvey::Findings SnapshotSurvey::take(const PoolView& view, const Visitor& visit) {
  Findings all{.noted = SnapshotCatalogue::noted_in(*view.config)};
  const uint64_t now_ms = clock_ms(view, pool_.watch.now());
  long_absent_.clear();
  for (const auto& [server, since_ms] : all.noted.silent_since_ms) {
    if ((now_ms - std::min(now_ms, since_ms)) / 1000 >= caps.seconds_of_a_long_absence) long_absent_.insert(server);
  }
  for (std::set<RunId> runs = runs_to_list(pool_.engine, view, all.noted, all.silent); !runs.empty();) {
    auto listings = ask_for_files_of_runs(pool_.engine, view, next_runs(view, all.noted, runs), all.silent);
    const std::set<ServerId> givers = with_their_givers(awaited(all.silent), heirs_in(*view.config), members_of(view));
    for (auto& [run, listing] : listings) {
      listing.awaited = givers;
      take_run(view.for_run(run), listing, visit, all);
    }
  }

  for (const ServerId server : all.found.runs.empty() ? std::set<ServerId>() : all.silent) {
    const auto noted = all.noted.silent_since_ms.find(server);
    all.found.silent_since_ms[server] =
        noted == all.noted.silent_since_ms.end() || noted->second > now_ms + kClockSlackMs ? now_ms : noted->second;
  }
  all.awaited = awaited(all.silent);
  all.are_copies_away = are_other_copies_on(all.awaited, all.found.marks, all.noted.marks);
  for (const auto& [server, mark] : all.noted.marks) {
    if (all.silent.contains(server)) all.found.marks.try_emplace(server, mark);
  }
  all.found.is_complete = all.noted.is_complete || all.silent.empty();
  if (!all.found.runs.empty() || !all.found.is_complete) all.found.count.servers = roll_of_servers(view);
  return all;
}

void SnapshotSurvey::take_run(const PoolView& view, const SnapshotListing& listing, const Visitor& visit,
                              Findings& all) {
  const RunId run = view.selected;
  Verdicts verdicts = judge_snapshots(view, listing, all.noted);
  for (const auto& [step, verdict] : verdicts) {
    if (verdict.has_leftovers)
      ask_for_files(pool_.engine, view, Audience::everyone, step, ListingPurpose::tidy, all.silent);
    // Without a schedule, nothing would miss it.
    if (view.run().id() == 0 && verdict.fate == SnapshotFate::taken_away && verdict.gone_files.empty()) continue;
    all.found.runs[run][step] = verdict;
    add_to_count(verdict, all.found.count);
    if (verdict.fate == SnapshotFate::to_be_written && all.noted.obstacles.contains(run))
      all.found.obstacles[run] = all.noted.obstacles.at(run);
  }
  add_marks(run, listing, all.found.marks);
  visit(view, listing, verdicts);
}

bool SnapshotSurvey::commit(const SnapshotCatalogue& noted, const SnapshotCatalogue& found) {
  const ViewPtr view = pool_.watch.view();
  // A pool that has never had a snapshot needs no catalogue.
  const bool is_overdue =
      !has_note(*view->config, kSnapshotCatalogueNote) && has_note(*view->config, kNextSnapshotNote);
  // The pool's clock is stored only with a change, so a leader that starts again would forget how long it has waited.
  const auto is_awaited = [&](const auto& entry) { return !long_absent_.contains(entry.first); };
  const std::chrono::seconds between_readings(caps.seconds_of_a_long_absence / kReadingsInAnAbsence);
  const bool is_clock_due = std::ranges::any_of(found.silent_since_ms, is_awaited) &&
                            pool_.watch.now() - view->config_received >= between_readings;
  if (found != noted || is_overdue || is_clock_due) {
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
  for (const ServerId server : long_absent_) silent.erase(server);
  return silent;
}

}  // namespace driftwell
