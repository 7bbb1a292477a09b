#include "query/answers/snapshots.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>

#include "cluster/catalog/replays.h"
#include "cluster/catalog/snapshot_schedule.h"
#include "cluster/consensus/quorum.h"
#include "formats/destination.h"
#include "query/answers/answers.h"
#include "query/answers/files.h"
#include "query/engine/step_map.h"
#include "query/json.h"
#include "query/params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

// The pool's own name, which no token can have. Its brief pins are limited as a token's are, so `latest` keeps its
// room.
constexpr const char* kUser = "@pool";
// Has a line "RUN STEP" for each run, which says that all snapshots before that step have been dealt with.
constexpr const char* kNextNote = "snapshot_next";
// Has a line "RUN ALERT" for each run of which a snapshot has lost a file.
constexpr const char* kLostNote = "snapshot_lost";
// A run has this label if its snapshots before that step had another period.
constexpr const char* kPeriodBeginsLabel = "snapshot_period_begins";
constexpr std::string_view kPrefix = "snapshot_", kSuffix = ".hdf5", kReceiptSuffix = ".receipt";
constexpr std::string_view kLastSkipped = " have been skipped, most recently that of step ";
constexpr auto kWritingTime = 10min;
constexpr auto kReplayedStepStays = 60s;  // Writing it keeps it longer. The next replay starts from it.
constexpr auto kListingTime = 5s;
constexpr auto kCheckingTime = 500ms;  // A listing reads files for this long, so in time it finds rot in any of them.
// The leader looks for lost files this often, and whenever a member has gone. It rests longer after a slow look.
constexpr Duration kLookEvery = 10s;
constexpr int kTimeOverLooking = 20;
constexpr Duration kLongestRest = 60s;
constexpr Duration kMendingPoll = 500ms;
constexpr Duration kAfterVainMending = 10min;
constexpr auto kAfterFailure = 2s;
constexpr int kRounds = 4;
constexpr uint64_t kMaxPinnedAhead = 16;
constexpr size_t kMaxMissingListed = 1000;
constexpr uint64_t kBytesPerParticle = 80;
constexpr uint64_t kDiskShare = 4;  // A file may take one part in so many of the free disk; the run needs the rest.

// The run's snapshots before this step have been dealt with.
uint64_t noted_end(const pb::ClusterConfig& config, const pb::Run& run) {
  uint64_t next = run.first_step();
  if (const auto note = config.notes().find(kNextNote); note != config.notes().end()) {
    const std::string start = run_id_text(run.id()) + " ";
    const size_t line = note->second.find(start);
    if (line != std::string::npos) next = std::strtoull(note->second.c_str() + line + start.size(), nullptr, 10);
  }
  return next;
}

Step first_due_from(const pb::Run& run, uint64_t step) {
  const uint64_t period = std::max<uint64_t>(snapshot_period(run), 1);
  return Step{(step + period - 1) / period * period};
}

uint64_t start_of_period(const pb::Run& run) {
  const auto label = run.labels().find(kPeriodBeginsLabel);
  const uint64_t noted = label == run.labels().end() ? 0 : std::strtoull(label->second.c_str(), nullptr, 10);
  return std::max(noted, run.first_step());
}

Step next_due(const pb::ClusterConfig& config, const pb::Run& run) {
  return first_due_from(run, noted_end(config, run));
}

// No honest note goes beyond this, since the snapshot of this step cannot have been written yet.
Step first_uncommitted_snapshot(const PoolView& view, const pb::Run& run) {
  return first_due_from(run, std::max(history_of(view.histories, run.id()).end().value, run.first_step()));
}

bool is_note_false(const PoolView& view, const pb::Run& run) {
  return view.caught_up && snapshot_period(run) > 0 &&
         Step{noted_end(*view.config, run)} > first_uncommitted_snapshot(view, run);
}

// The note, with the line of one run changed.
std::string note_with(const pb::ClusterConfig& config, RunId changed, Step end) {
  std::string note;
  for (const pb::Run& run : config.runs()) {
    const Step next = run.id() == changed ? end : Step{noted_end(config, run)};
    if (snapshot_period(run) > 0 || next.value > run.first_step())
      note += fmt::format("{} {}\n", run_id_text(run.id()), next.value);
  }
  return note;
}

// For the runs that still exist.
std::map<RunId, std::string> alerts_by_run(const pb::ClusterConfig& config, const char* key) {
  std::map<RunId, std::string> alerts;
  const auto note = config.notes().find(key);
  std::istringstream lines(note == config.notes().end() ? "" : note->second);
  RunId id = 0;
  for (std::string alert; lines >> id >> std::ws && std::getline(lines, alert);) {
    const pb::Run* run = find_run(config, id);
    // A branch may list a deleted run's snapshot of the parting step, even if it shares no step with that run.
    const bool may_be_listed = std::string_view(key) == kLostNote && shared_ends(config).contains(id);
    if (run && (may_be_listed || is_in_use(config, *run, {run->first_step()}))) alerts[id] = alert;
  }
  return alerts;
}

const pb::Run& writer_of(const PoolView& view, Step step) {
  return driftwell::writer_of(*view.config, view.run(), step);
}

// A hidden run needs only the snapshots that its branches list. That may include the step at which they part from it.
Step end_of_snapshots(const PoolView& view, const pb::Run& run) {
  const Step end = history_of(view.histories, run.id()).end();
  if (!run.hidden()) return end;
  const Step parting = shared_ends(*view.config)[run.id()];
  const bool is_due =
      snapshot_period(run) > 0 && (parting.value % snapshot_period(run) == 0 || parting.value < start_of_period(run));
  return std::min(end, is_due && is_writer_for_a_living_run(*view.config, run, parting) ? parting + 1 : parting);
}

bool is_pending(const PoolView& view, const pb::Run& run) {
  return snapshot_period(run) > 0 && next_due(*view.config, run) < end_of_snapshots(view, run);
}

// The runs take turns, so that one with a long backlog, or with a step that cannot be read, holds up no other.
const pb::Run& next_pending_run(const PoolView& view, RunId last) {
  std::map<RunId, const pb::Run*> pending;
  for (const pb::Run& run : view.config->runs()) {
    if (is_pending(view, run)) pending[run.id()] = &run;
  }
  DW_CHECK(!pending.empty());
  const auto next = pending.upper_bound(last);
  return *(next == pending.end() ? pending.begin() : next)->second;
}

const pb::Run* run_with_false_note(const PoolView& view) {
  const auto found = std::ranges::find_if(view.config->runs(), std::bind_front(is_note_false, std::cref(view)));
  return found == view.config->runs().end() ? nullptr : &*found;
}

bool is_own_duty(const PoolView& view) {
  return view.leader == view.self && (any_snapshots_pending(view) || run_with_false_note(view) != nullptr);
}

bool has_runs_with_snapshots(const PoolView& view) {
  const auto has_snapshots = [](const pb::Run& run) { return snapshot_period(run) > 0; };
  return std::ranges::any_of(view.config->runs(), has_snapshots);
}

bool leads_runs_with_snapshots(const PoolView& view) {
  return view.leader == view.self && has_runs_with_snapshots(view);
}

// Whether the run's schedule has dealt with a snapshot of that step, which is still of use. An earlier period may have
// had any step.
bool was_scheduled(const PoolView& view, const pb::Run& run, Step step) {
  return snapshot_period(run) > 0 && step.value >= run.first_step() &&
         (step.value % snapshot_period(run) == 0 || step.value < start_of_period(run)) &&
         step < std::min(next_due(*view.config, run), end_of_snapshots(view, run));
}

Step step_of_snapshot(const std::string& name) { return {std::strtoull(name.c_str() + kPrefix.size(), nullptr, 10)}; }

std::map<std::string, ListedFile> whole_files(const PoolView& view, Step step, std::span<const ListedFile> files) {
  const pb::Commit* commit = history_of(view.histories, writer_of(view, step).id()).find(step);
  return whole_snapshot(files, commit != nullptr ? &commit->tally() : nullptr);
}

std::set<ServerId> members_of(const PoolView& view) {
  std::set<ServerId> members;
  for (const pb::MemberEntry& member : view.config->members()) {
    if (!member.server().is_guest()) members.insert(server_id(member.server().name()));  // A guest has no files.
  }
  return members;
}

std::set<ServerId> possible_writers(const PoolView& view) {
  std::set<ServerId> writers = members_of(view);
  std::erase_if(writers, [&](ServerId server) { return !view.plan->parents.contains(server); });
  for (const ServerId server : departing_members(*view.config)) writers.erase(server);
  return writers;
}

// The shares of departing servers go to one that stays, or their handover would miss the new files.
std::map<ServerId, pb::Share> shares_of_writers(const PoolView& view, const pb::StepMap& map) {
  std::map<ServerId, pb::Share> shares = first_holders(map);
  const std::set<ServerId> staying = possible_writers(view);
  for (const ServerId server : departing_members(*view.config)) {
    if (staying.empty() || !shares.contains(server)) continue;
    const auto next = staying.upper_bound(server);
    const pb::Share share = std::move(shares.extract(server).mapped());
    shares[next == staying.end() ? *staying.begin() : *next].MergeFrom(share);
  }
  return shares;
}

// It is part of a file's URL, so that a client never gets files of two writings under the names of one.
std::string layout_text(const ListedFile& file) { return fmt::format("{:016x}", file.receipt().layout()); }

// The first steps of the selected run whose snapshots have been dealt with, and are not among `whole`.
std::vector<uint64_t> missing_steps(const PoolView& view, const std::set<Step>& whole) {
  std::vector<uint64_t> missing;
  for (const pb::Run* run : lineage_of(*view.config, view.run())) {
    const uint64_t period = snapshot_period(*run);
    if (period == 0) continue;
    const Step end = std::min(next_due(*view.config, *run), end_of_snapshots(view, *run));
    Step step = first_due_from(*run, start_of_period(*run));
    for (; step < end && &writer_of(view, step) == run && missing.size() < kMaxMissingListed; step = step + period) {
      if (!whole.contains(step)) missing.push_back(step.value);
    }
  }
  return missing;
}

bool is_snapshot_name(const std::string& name) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '.' || letter == '_';
  };
  return name.starts_with(kPrefix) && name.ends_with(kSuffix) && name.size() <= NAME_MAX &&
         std::ranges::all_of(name, is_plain);
}

// The name of the file that a receipt of this name describes. It is empty for any other name.
std::string name_on_receipt(const std::string& name) {
  if (!name.starts_with('.') || !name.ends_with(kReceiptSuffix) || name == kReceiptSuffix) return {};
  return name.substr(1, name.size() - 1 - kReceiptSuffix.size()).append(kSuffix);
}

// No snapshot of the run has been skipped from this step on.
Step end_of_skipped(const pb::ClusterConfig& config, const pb::Run& run) {
  const std::string alert = alerts_by_run(config, kSkippedSnapshotsNote)[run.id()];
  const size_t at = alert.find(kLastSkipped);
  if (at == std::string::npos) return {run.first_step()};
  return {std::strtoull(alert.c_str() + at + kLastSkipped.size(), nullptr, 10) + 1};
}

}  // namespace

bool snapshots_pending(const PoolView& view) {
  return std::ranges::any_of(lineage_of(*view.config, view.run()), [&](const pb::Run* run) {
    const bool is_shared = run == &view.run() || &writer_of(view, next_due(*view.config, *run)) == run;
    return is_shared && is_pending(view, *run);
  });
}

bool any_snapshots_pending(const PoolView& view) {
  return std::ranges::any_of(view.config->runs(), [&](const pb::Run& run) { return is_pending(view, run); });
}

std::vector<std::string> skipped_snapshot_alerts(const pb::ClusterConfig& config) {
  std::vector<std::string> alerts;
  for (auto& [run, alert] : alerts_by_run(config, kSkippedSnapshotsNote)) alerts.push_back(std::move(alert));
  return alerts;
}

std::vector<std::string> snapshot_alerts(const pb::ClusterConfig& config) {
  std::vector<std::string> alerts = skipped_snapshot_alerts(config);
  for (auto& [run, alert] : alerts_by_run(config, kLostNote)) alerts.push_back(std::move(alert));
  return alerts;
}

void forget_earlier_snapshot_periods(pb::Run& branch) {
  for (const char* label : {kPeriodBeginsLabel, kFirstStepLabel}) branch.mutable_labels()->erase(label);
}

void forget_skipped_snapshots(pb::ClusterConfig& config, RunId run) {
  std::map<RunId, std::string> alerts = alerts_by_run(config, kSkippedSnapshotsNote);
  if (alerts.erase(run) == 0) return;
  std::string& note = (*config.mutable_notes())[kSkippedSnapshotsNote] = "";
  for (const auto& [id, alert] : alerts) note += fmt::format("{} {}\n", id, alert);
}

void begin_new_snapshot_period(pb::ClusterConfig& config, const pb::Run& before, pb::Run& run) {
  forget_skipped_snapshots(config, run.id());
  if (noted_end(config, run) > run.first_step()) {
    (*run.mutable_labels())[kFirstStepLabel] = writes_first_step(before) ? "yes" : "no";
  }
  (*run.mutable_labels())[kPeriodBeginsLabel] = std::to_string(noted_end(config, run));
}

Snapshots::Snapshots(const PoolAccess& pool, DigestLog& digests, net::TreeReduce& tree, fs::path folder,
                     DiskQuota* quota)
    : pool_(pool),
      digests_(digests),
      folder_(std::move(folder)),
      quota_(quota),
      handover_(pool, [this](const PoolView& view) {
        return ask_for_files(view, Audience::everyone, std::nullopt, Purpose::look);
      }) {
  tree.serve(pb::METHOD_SNAPSHOT, appending_service(std::bind_front(&Snapshots::take_task, this)));
}

void Snapshots::join() {
  const std::lock_guard lock(mutex_);
  if (leading_.joinable()) leading_.join();
  tasks_.clear();
}

void Snapshots::notice(const PoolView& view) {
  for (const pb::Run& run : view.config->runs()) {
    if (snapshot_period(run) == 0) continue;
    const std::lock_guard lock(finished_mutex_);
    const Step limit = first_uncommitted_snapshot(view, run);
    const Step noted{noted_end(*view.config, run)};
    // If the first note that this server sees is false, it cannot tell which snapshots are missing.
    Step& end = finished_end_.try_emplace(run.id(), noted).first->second;
    end = std::min(noted <= limit ? std::max(end, noted) : end, limit);
  }
  handover_.notice(view);
  if (!leads_runs_with_snapshots(view)) return;
  const std::lock_guard lock(mutex_);
  if (!leading_.joinable()) leading_ = std::thread([this] { lead(); });
}

std::optional<std::string> Snapshots::handover_of(ServerId server) const {
  return has_runs_with_snapshots(*pool_.watch.view()) ? handover_.outcome(server) : std::string();
}

void Snapshots::lead() {
  for (Duration pause{}; !pool_.watch.stopped();) {
    try {
      pool_.watch.sleep(std::exchange(pause, {}));
      if (!leads_runs_with_snapshots(*pool_.watch.view())) {
        mending_.clear();
        pool_.watch.wait(1h, leads_runs_with_snapshots);
        continue;
      }
      const ViewPtr view = pool_.watch.wait(kMendingPoll, is_own_duty);
      if (view->leader != view->self) continue;
      const bool has_member_gone = !std::ranges::includes(members_of(*view), members_at_last_look_);
      if (has_member_gone || pool_.watch.now() >= next_look_) look_for_losses(*view);
      handover_.advance();
      for (auto& [id, mending] : mending_) {
        if (const pb::Run* run = find_run(*view->config, id)) mend_next(*view, *run, mending);
      }
      if (!is_own_duty(*view)) continue;
      if (const pb::Run* run = run_with_false_note(*view)) {
        correct_note(*view, *run);
        continue;
      }
      pin_due_steps(*view);
      write_due(*view, next_pending_run(*view, last_served_));
    } catch (const std::exception& error) {
      if (!pool_.watch.stopped()) spdlog::warn("a scheduled snapshot will be tried again: {}", error.what());
      pause = kAfterFailure;
    }
  }
}

// Steps that wait for their turn must not expire while another is being written. The pins are renewed in good time.
void Snapshots::pin_due_steps(const PoolView& view) {
  for (const pb::Run& run : view.config->runs()) {
    if (!is_pending(view, run)) continue;
    const PoolView of_run = view.for_run(run.id());
    Step step = next_due(*view.config, run);
    for (uint64_t i = 0; i <= kMaxPinnedAhead && step < end_of_snapshots(view, run); ++i) {
      try {
        const bool is_safe = of_run.available_for(step, pool_.watch.now()) > kWritingTime / 2;
        if (!is_safe && of_run.is_held(step)) pool_.commands.pin_briefly({run.id(), step}, kWritingTime, kUser);
      } catch (const HttpError& error) {
        if (error.status == 503) throw;
        spdlog::warn("the snapshot of step {} of run {} may be missed: {}", step.value, run.name(), error.what());
      }
      step = step + snapshot_period(run);
    }
  }
}

void Snapshots::write_due(const PoolView& view, const pb::Run& run) {
  const Step due = next_due(*view.config, run);
  last_served_ = run.id();
  try {
    write_step({run.id(), due}, false, failures_in_a_row_);
    lacks_room_ = false;
    // Another member may have had some files replaced. A server that does not answer is no reason to write them again.
    const PoolView now = pool_.watch.view()->for_run(run.id());
    Listing written = ask_for_files(now, Audience::working, due);
    if (now.run().id() == 0 || !written.silent.empty() || !whole_files(now, due, written.files[due]).empty()) {
      if (handover_.add_copies(run.id(), files_in_one_lab(written.files[due], *now.config))) next_look_ = {};
      spdlog::info("wrote the snapshot of step {} of run {}", due.value, run.name());
    } else if (++failures_in_a_row_ < kRounds) {
      throw Error("the files of step {} do not add up to its commit", due.value);
    } else {
      spdlog::error("the snapshot of step {} of run {} is skipped: its files do not add up", due.value, run.name());
      report_skipped(run, due, "its files do not add up to the step's commit");
    }
  } catch (const HttpError& error) {
    if (error.status != 410 && error.status != 503 && error.status != 507) throw;
    lacks_room_ = error.status == 507 || (lacks_room_ && error.status == 410);
    const std::optional<std::string> why = lacks_room_           ? error.what()
                                           : error.status == 410 ? ask_to_replay(run, due)
                                                                 : ask_to_restore(view, run, due);
    if (!why) throw;
    spdlog::error("the snapshot of step {} of run {} is skipped: {}", due.value, run.name(), *why);
    report_skipped(run, due, *why);
  }
  failures_in_a_row_ = 0;
  move_note(view, run, due + 1);
}

void Snapshots::look_for_losses(const PoolView& view) {
  const Instant began = pool_.watch.now();
  next_look_ = began + kLookEvery;
  members_at_last_look_ = members_of(view);
  bool has_more_to_copy = false;
  std::erase_if(mending_, [&](const auto& entry) { return find_run(*view.config, entry.first) == nullptr; });
  for (const pb::Run& run : view.config->runs()) {
    if (snapshot_period(run) == 0) continue;
    const PoolView of_run = view.for_run(run.id());
    const Listing listing = ask_for_files(of_run, Audience::everyone, std::nullopt);
    std::set<Step> lost;
    std::vector<ListedFile> to_copy;
    for (const auto& [step, files] : listing.files) {
      if (!was_scheduled(view, run, step)) continue;
      const std::map<std::string, ListedFile> whole = whole_files(of_run, step, files);
      if (whole.empty() && has_lost_a_file(files, listing.excused)) lost.insert(step);
      if (std::ranges::any_of(files, [&whole](const ListedFile& file) { return is_replaced(file, whole); })) {
        ask_for_files(of_run, Audience::everyone, step, Purpose::tidy);
      }
      if (whole.empty() || listing.taken_away.contains(step)) continue;
      std::ranges::move(files_in_one_lab(files, *view.config), std::back_inserter(to_copy));
    }
    const std::set<ServerId> waiting = handover_.partners_of_absent(listing.silent);
    std::erase_if(to_copy, [&](const ListedFile& file) { return waiting.contains(file.server()); });
    has_more_to_copy |= handover_.add_copies(run.id(), to_copy);
    // A small snapshot may have had all of its files on the servers that have gone.
    if (listing.silent.empty() && !is_note_false(view, run)) {
      Step step = first_due_from(run, std::max(start_of_period(run), end_of_skipped(*view.config, run).value));
      for (; was_scheduled(view, run, step); step = step + snapshot_period(run)) {
        if (!listing.files.contains(step) && !listing.taken_away.contains(step)) lost.insert(step);
      }
    }
    mending_[run.id()].steps = std::move(lost);
  }
  const Instant ended = pool_.watch.now();
  next_look_ = std::max(next_look_, ended + std::min<Duration>(kTimeOverLooking * (ended - began), kLongestRest));
  if (has_more_to_copy) next_look_ = ended + kAfterFailure;
  report_losses(view);
}

// The whole snapshot is written again, since a replay divides the particles in another way.
void Snapshots::mend_next(const PoolView& view, const pb::Run& run, Mending& mending) {
  if (mending.steps.empty() || pool_.watch.now() < mending.next_try) return;
  const Step step = *mending.steps.begin();
  mending.next_try = pool_.watch.now() + kAfterFailure;  // Unless it turns out better or worse.
  try {
    write_step({run.id(), step}, true, mending.failures_in_a_row);
    ask_for_files(view.for_run(run.id()), Audience::everyone, step, Purpose::tidy);
    spdlog::info("wrote the snapshot of step {} of run {} again", step.value, run.name());
    mending = {.steps = std::move(mending.steps)};
  } catch (const HttpError& error) {
    const std::optional<std::string> why = error.status == 410   ? ask_to_replay(run, step)
                                           : error.status == 503 ? ask_to_restore(view, run, step)
                                                                 : error.what();
    mending.next_try = pool_.watch.now() + (error.status == 507 ? kAfterVainMending : kMendingPoll);
    if (!why) return;
    mending.obstacle = *why;
    mending.failures_in_a_row = 0;
  } catch (const Error& error) {
    return spdlog::warn("a snapshot that has lost a file will be tried again: {}", error.what());
  }
  mending.steps.erase(step);  // The next look finds it again, if it is still not whole.
}

void Snapshots::report_losses(const PoolView& view) {
  std::map<RunId, std::string> alerts;
  for (const auto& [id, mending] : mending_) {
    const pb::Run& run = *find_run(*view.config, id);
    if (mending.steps.empty()) continue;
    alerts[id] =
        fmt::format("The snapshot of step {} of run {} has lost a file{}. {}", mending.steps.begin()->value, run.name(),
                    mending.steps.size() > 1 ? fmt::format(", like {} more", mending.steps.size() - 1) : "",
                    mending.obstacle.empty() ? "It is being written again."
                                             : "The last try to write one again failed: " + mending.obstacle);
  }
  if (alerts == alerts_by_run(*view.config, kLostNote)) return;
  pb::Command command;
  command.mutable_note()->set_key(kLostNote);
  for (const auto& [id, alert] : alerts) *command.mutable_note()->mutable_value() += fmt::format("{} {}\n", id, alert);
  if (pool_.commands.send(command).outcome() != pb::Reply::DONE) throw Error("the pool has no leader");
}

// A hostile leader can move the note far ahead, which would stop all snapshots. It goes back to where it last was.
void Snapshots::correct_note(const PoolView& view, const pb::Run& run) {
  Step end = first_uncommitted_snapshot(view, run);
  if (const std::lock_guard lock(finished_mutex_); finished_end_.contains(run.id())) {
    end = std::min(end, finished_end_.at(run.id()));
  }
  spdlog::warn("a leader has claimed snapshots of run {} that are not due yet; they go on from step {}", run.name(),
               end.value);
  move_note(view, run, end);
}

void Snapshots::move_note(const PoolView& view, const pb::Run& run, Step end) {
  pb::Command command;
  command.mutable_note()->set_key(kNextNote);
  command.mutable_note()->set_value(note_with(*pool_.watch.view()->config, run.id(), end));
  if (pool_.commands.send(command).outcome() != pb::Reply::DONE) throw Error("the pool has no leader");
  pool_.watch.wait(kAfterFailure, [&](const PoolView& now) {
    return !is_own_duty(now) || noted_end(*now.config, run) != noted_end(*view.config, run);
  });
}

// Has the pool recompute a step that was no longer kept when its turn came. Returns why that cannot be done.
std::optional<std::string> Snapshots::ask_to_replay(const pb::Run& run, Step due) {
  const ViewPtr view = pool_.watch.view();
  if (const pb::Run* replay = find_replay(*view->config, run.id(), due); replay && !replay->failure().empty()) {
    return "it is no longer kept, and its replay failed: " + replay->failure();
  }
  const std::optional<Digest> recorded = digests_.find(run.id(), due, 1).front();
  if (!recorded) return "it is no longer kept, and no server has its digest";
  pb::Command command;
  command.set_run(run.id());
  pb::Command::ReplayStep& replay = *command.mutable_replay();
  *replay.mutable_expected() = to_wire(Tally{.state = *recorded});
  replay.mutable_pin()->set_step(due.value);
  replay.mutable_pin()->set_charged_to(kUser);
  replay.mutable_pin()->set_seconds(kReplayedStepStays.count());
  const pb::Reply reply = pool_.commands.send(command);
  if (reply.outcome() != pb::Reply::REFUSED) return {};
  return "it is no longer kept, and " + reply.message();
}

// Has the pool recompute the step if it is lost, with the lost ones that are due next. Returns why that can never work.
std::optional<std::string> Snapshots::ask_to_restore(const PoolView& view, const pb::Run& run, Step due) {
  Cancellation never;
  if (is_being_restored(*view.config, run.id(), due) || !is_held_but_unreadable(pool_, run.id(), due, never)) return {};
  pb::Command command;
  command.set_run(run.id());
  pb::Command::ReplayStep& replay = *command.mutable_replay();
  replay.mutable_pin()->set_step(due.value);
  replay.mutable_pin()->set_charged_to(kUser);
  replay.mutable_pin()->set_seconds(std::chrono::seconds(kWritingTime).count());
  replay.set_is_unreadable(true);
  for (uint64_t i = 1; i <= kMaxPinnedAhead; ++i) {
    const Step step = due + i * snapshot_period(run);
    if (step >= end_of_snapshots(view, run) || !is_held_but_unreadable(pool_, run.id(), step, never)) break;
    replay.add_also_unreadable(step.value);
  }
  const pb::Reply reply = pool_.commands.send(command);
  return reply.outcome() == pb::Reply::REFUSED ? std::optional("it is lost, and " + reply.message()) : std::nullopt;
}

// The schedule goes on only once the alert is committed.
void Snapshots::report_skipped(const pb::Run& run, Step step, const std::string& why) {
  std::map<RunId, std::string> alerts = alerts_by_run(*pool_.watch.view()->config, kSkippedSnapshotsNote);
  alerts[run.id()] = fmt::format("Snapshots of the run {}{}{}: {}", run.name(), kLastSkipped, step.value, why);
  pb::Command command;
  command.mutable_note()->set_key(kSkippedSnapshotsNote);
  for (const auto& [id, alert] : alerts) *command.mutable_note()->mutable_value() += fmt::format("{} {}\n", id, alert);
  if (pool_.commands.send(command).outcome() != pb::Reply::DONE) throw Error("the pool has no leader");
}

// A file whose writer fails goes to any other server, which fetches the slices from whoever holds them.
void Snapshots::write_step(const StepKey& step, bool is_mending, int& failures_in_a_row) {
  StepReader reader(pool_, step.run, std::to_string(step.step.value), {kUser});
  reader.set_urgency(pb::QueryTask::BULK);
  const std::array<uint64_t, kTypes> type_counts = reader.count_types();
  std::vector<pb::Share> files;
  std::map<ServerId, uint32_t> writers;
  for (const auto& [server, share] : shares_of_writers(*pool_.watch.view(), reader.map())) {
    writers[server] = files.size();
    files.push_back(share);
  }

  std::set<ServerId> failed;
  for (int round = 0; round < kRounds; ++round) {
    pb::SnapshotTask task;
    *task.mutable_version() = reader.map().version();
    task.mutable_type_counts()->Assign(type_counts.begin(), type_counts.end());
    task.set_run(step.run);
    task.set_is_mending(is_mending);
    task.set_files(files.size());
    task.mutable_shares()->Add(files.begin(), files.end());
    task.mutable_file_of_server()->insert(writers.begin(), writers.end());
    net::TreeTargets targets;
    for (const auto& [server, file] : writers) targets[server] = {};

    const net::TreeResult result =
        pool_.engine.ask(pb::METHOD_SNAPSHOT, task.SerializeAsString(), targets, kWritingTime);
    std::vector<uint32_t> unwritten;
    for (const ServerId server : result.failed) unwritten.push_back(writers.at(server));
    for (const ServerId server : result.unasked) unwritten.push_back(writers.at(server));
    if (unwritten.empty()) return;
    failed.insert(result.failed.begin(), result.failed.end());
    writers.clear();
    for (const ServerId server : possible_writers(*pool_.watch.view())) {
      if (writers.size() < unwritten.size() && !failed.contains(server))
        writers.emplace(server, unwritten[writers.size()]);
    }
    if (writers.size() < unwritten.size()) break;
  }
  if (++failures_in_a_row == kRounds)
    throw HttpError(507, "its files cannot be written, probably for lack of room; see the servers' logs");
  throw Error("some files of step {} could not be written", step.step.value);
}

void Snapshots::take_task(const net::TreeTask& request, const net::Responder& responder) {
  tasks_.remove_if([](const std::future<void>& task) { return task.wait_for(0s) == std::future_status::ready; });
  const auto work = [this, task = parse<pb::SnapshotTask>(*request.question + request.task), responder] {
    try {
      if (task.list() && task.tidies()) remove_replaced_files(task.version().run(), {task.version().step()});
      pb::SnapshotFiles files;
      run_serially([&] {
        if (task.list()) {
          files = list_files(task);
        } else if (!task.piece_of().empty()) {
          files.set_piece(give_piece(task));
        } else if (!task.inherit().empty()) {
          for (const ListedFile& file : task.inherit()) inherit(task.run(), file);
        } else {
          write_file(task);
        }
      });
      responder.respond(share(files.SerializeAsString()));
    } catch (const std::exception& error) {
      spdlog::info("cannot do its part for a snapshot of step {}: {}", task.version().step(), error.what());
      responder.refuse(error.what());
    }
  };
  tasks_.push_back(std::async(std::launch::async, work));
}

pb::SnapshotFiles Snapshots::list_files(const pb::SnapshotTask& task) {
  const auto deadline = std::chrono::steady_clock::now() + kCheckingTime;
  const PoolView view = pool_.watch.view()->for_run(task.version().run());
  if (view.run().id() == 0) throw DataError("this server does not know that run");
  pb::SnapshotFiles files;
  for (const pb::Run* run : lineage_of(*view.config, view.run())) {
    std::error_code missing;
    for (const fs::directory_entry& entry : fs::directory_iterator(folder_of(run->id()), missing)) {
      const std::string described = name_on_receipt(entry.path().filename());
      const std::string name = described.empty() ? entry.path().filename().string() : described;
      if (!is_snapshot_name(name) || &writer_of(view, step_of_snapshot(name)) != run) continue;
      if (task.lists_one_step() && step_of_snapshot(name).value != task.version().step()) continue;
      std::error_code replaced;
      if (!described.empty()) {  // A receipt is listed only if its file has gone.
        if (!fs::exists(folder_of(run->id()) / name, replaced)) files.add_files()->set_name(entry.path().filename());
        continue;
      }
      std::optional<ListedFile> file = checker_.glance_at(entry.path(), *run, step_of_snapshot(name), deadline);
      if (!file) continue;
      file->set_server(view.self);
      file->set_has_layout_route(true);
      *files.add_files() = std::move(*file);
    }
  }
  return files;
}

// Any member may ask for this, so this server sees for itself that the snapshot is whole without those files.
void Snapshots::remove_replaced_files(RunId run, Step step) {
  const PoolView view = pool_.watch.view()->for_run(run);
  if (view.run().id() == 0 || !was_scheduled(view, view.run(), step)) return;
  Listing listing = ask_for_files(view, Audience::everyone, step);
  const std::map<std::string, ListedFile> whole = whole_files(view, step, listing.files[step]);
  for (const ListedFile& file : listing.files[step]) {
    if (file.server() != view.self || !is_replaced(file, whole)) continue;
    const fs::path path = folder_of(run) / file.name();
    const std::lock_guard lock(publishing_mutex_);
    // The listing came through other servers, and may be old.
    std::optional<ListedFile> now = checker_.glance_at(path, view.run(), step, {});
    const bool is_being_finished = now && now->receipt().has_file_bytes() && now->receipt().file_bytes() == 0;
    if (is_being_finished) now->set_is_damaged(false);
    if (now && is_replaced(*now, whole)) remove_with_receipt(path);
  }
}

// The same goes for this. A finished file is replaced only if its snapshot has lost another.
bool Snapshots::is_to_be_mended(RunId run, Step step, uint64_t new_layout) {
  const PoolView view = pool_.watch.view()->for_run(run);
  if (view.run().id() == 0 || !was_scheduled(view, view.run(), step)) throw DataError("that snapshot is not finished");
  Listing listing = ask_for_files(view, Audience::everyone, step);
  const std::vector<ListedFile>& files = listing.files[step];
  return whole_files(view, step, files).empty() &&
         (files.empty() || has_lost_a_file(files, listing.excused, new_layout));
}

// Any member may lead, and a leader can turn the note back. So this server also goes by what it has seen of the note
// before, and by its own later files.
bool Snapshots::is_finished(RunId run, Step step) const {
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_of(run), missing)) {
    const std::string name = entry.path().filename();
    if (is_snapshot_name(name) && step_of_snapshot(name) > step) return true;
  }
  const std::lock_guard lock(finished_mutex_);
  return finished_end_.contains(run) && step < finished_end_.at(run);
}

// A snapshot that was interrupted is written again. One that is finished never is, and none is written before its turn.
bool Snapshots::is_to_be_written(RunId id, Step step) const {
  const auto has_come_to_it = [&](const PoolView& view) {
    const pb::Run* run = find_run(*view.config, id);
    return run && snapshot_period(*run) > 0 && step <= next_due(*view.config, *run);
  };
  const ViewPtr view = pool_.watch.wait(kListingTime, has_come_to_it);
  if (!has_come_to_it(*view)) throw DataError("that snapshot is not due");
  return step == next_due(*view->config, *find_run(*view->config, id)) && !is_finished(id, step);
}

void Snapshots::write_file(const pb::SnapshotTask& task) {
  const auto number = task.file_of_server().find(pool_.watch.view()->self);
  if (number == task.file_of_server().end() || number->second >= static_cast<uint32_t>(task.shares_size()))
    throw DataError("a bad snapshot task");
  const RunId run = task.run() != 0 ? task.run() : task.version().run();
  const Step step{task.version().step()};
  if (task.is_mending() ? !is_to_be_mended(run, step, begin_receipt(task, 0, {}).layout())
                        : !is_to_be_written(run, step))
    return;
  const fs::path folder = folder_of(run);
  StepReader reader(pool_, run, std::to_string(task.version().step()), {kUser});
  reader.set_urgency(pb::QueryTask::BULK);
  reader.restrict_to(task.version(), task.shares(static_cast<int>(number->second)));
  check_snapshot_task(task, reader.map());
  pb::SnapshotReceipt receipt = begin_receipt(task, number->second, reader.commit().tally());
  SnapshotOptions options = snapshot_options(reader);
  options.whole = {.files = task.files(), .digest = from_wire(reader.commit().tally()).state};
  std::copy(task.type_counts().begin(), task.type_counts().end(), options.whole->totals.begin());
  for (const pb::StepMap::Slice& slice : reader.map().slices()) {
    for (int at = 0; at + 2 < slice.box_size(); at += 3)
      options.whole->corners.push_back({slice.box(at), slice.box(at + 1), slice.box(at + 2)});
  }

  fs::create_directories(folder);
  const fs::path path = folder / fmt::format("{}{:06}.{}{}", kPrefix, reader.step().value, number->second, kSuffix);
  SnapshotWriter writer(path, options);
  DiskQuota::Reservation reservation;
  const auto check_room = [&](uint64_t count) { reservation = reserve_room(folder, count * kBytesPerParticle); };
  reader.pick({}, {}, check_room, [&](std::span<const Bytes> batch) {
    reader.compute(query_params::kParticlesInLaterScan, [&] {
      for (const Bytes& packed : batch) {
        const Particles particles = unpack(packed);
        writer.append(particles);
        add_to_receipt(particles, receipt);
      }
    });
  });
  const std::lock_guard lock(publishing_mutex_);
  // Another member's task may have been slow on purpose, and must not replace a finished file.
  if (task.is_mending() ? !is_to_be_mended(run, step, receipt.layout()) : is_finished(run, step)) return;
  write_receipt(path, receipt);
  writer.finish();
  seal_receipt(path, std::move(receipt));
}

DiskQuota::Reservation Snapshots::reserve_room(const fs::path& folder, uint64_t bytes) {
  const uint64_t cached = quota_ != nullptr ? quota_->cached_bytes(DiskQuota::Use::snapshot) : 0;
  if (bytes > (fs::space(folder).available + cached) / kDiskShare) throw DiskError("{} is too full", folder.string());
  return quota_ != nullptr ? quota_->reserve(DiskQuota::Use::snapshot, bytes) : nullptr;
}

// Any member may ask for this. So it takes only files of servers whose heir it is, and replaces no sound file.
void Snapshots::inherit(RunId run, const ListedFile& file) {
  const auto is_heir = [&](const PoolView& view) {
    return heirs_in(*view.config).contains({file.server(), view.self});
  };
  const PoolView view = pool_.watch.wait(kListingTime, is_heir)->for_run(run);
  if (!is_heir(view) || view.run().id() != run || !is_snapshot_name(file.name())) {
    throw DataError("this server is no heir to that file");
  }
  const fs::path path = folder_of(run) / file.name();
  const auto is_here = [&] {
    const std::optional<ListedFile> own = checker_.glance_at(path, view.run(), step_of_snapshot(file.name()), {});
    if (!own || own->is_damaged()) return false;
    if (own->receipt().layout() != file.receipt().layout()) throw DataError("it has another {}", file.name());
    return true;
  };
  if (is_here()) return;
  fs::create_directories(folder_of(run));
  const DiskQuota::Reservation reservation = reserve_room(folder_of(run), file.bytes());
  Draft draft(path);
  fetch_snapshot_file(pool_.engine, run, file, draft.path());
  draft.sync();
  const std::lock_guard lock(publishing_mutex_);
  if (is_here()) return;
  file.has_receipt() ? write_receipt(path, file.receipt()) : remove_with_receipt(path);
  draft.publish();
  draft.sync_folder();
}

Bytes Snapshots::give_piece(const pb::SnapshotTask& task) {
  const ViewPtr view = pool_.watch.view();
  const pb::Run* run = find_run(*view->config, task.run());
  if (!run || !is_snapshot_name(task.piece_of())) throw DataError("this server has no such file");
  const fs::path path = folder_of(run->id()) / task.piece_of();
  // The next listing then shows the damage, and the handover goes on without this file.
  if (task.offset() == 0 &&
      checker_.check(path, OpenFile(path), *run, step_of_snapshot(task.piece_of())).is_damaged()) {
    throw DataError("{} is damaged", path.string());
  }
  return read_snapshot_piece(path, task.offset());
}

fs::path Snapshots::folder_of(RunId run) const { return folder_ / fmt::format("run-{:016x}", run); }

Snapshots::Listing Snapshots::ask_for_files(const PoolView& view, Audience audience, std::optional<Step> only_step,
                                            Purpose purpose) {
  pb::SnapshotTask task;
  task.mutable_version()->set_run(view.selected);
  task.mutable_version()->set_step(only_step.value_or(Step{}).value);
  task.set_list(true);
  task.set_tidies(purpose == Purpose::tidy);
  task.set_lists_one_step(only_step.has_value());
  const net::TreeResult result = pool_.engine.ask(
      pb::METHOD_SNAPSHOT, task.SerializeAsString(), targets_of(view, audience), kListingTime,
      purpose == Purpose::look ? query_params::kMaxSilenceOfDoubtful : net::CallOptions{}.max_silence_unconnected);
  auto listed = parse<pb::SnapshotFiles>(result.answer ? *result.answer : Bytes());
  Listing listing;
  listing.silent.insert(result.failed.begin(), result.failed.end());
  listing.silent.insert(result.unasked.begin(), result.unasked.end());
  listing.excused = with_their_givers(listing.silent, heirs_in(*view.config), members_of(view));
  // Of two copies of a file, clients are sent to the later one.
  const std::set<ServerId> departing = departing_members(*view.config);
  std::stable_partition(listed.mutable_files()->begin(), listed.mutable_files()->end(),
                        [&](const ListedFile& file) { return departing.contains(file.server()); });
  for (ListedFile& file : *listed.mutable_files()) {
    if (const std::string gone = name_on_receipt(file.name()); is_snapshot_name(gone)) {
      listing.taken_away.insert(step_of_snapshot(gone));
    }
    if (!is_snapshot_name(file.name()) || find_member(*view.config, file.server()) == nullptr) continue;
    const Step step = step_of_snapshot(file.name());
    listing.files[step].push_back(std::move(file));
  }
  return listing;
}

// The servers that are left out of the work are probably down, so they are waited for only if something is lacking.
Snapshots::Listing Snapshots::list_for_client(const PoolView& view) {
  std::set<ServerId> left_out = members_of(view);
  std::erase_if(left_out, [&](ServerId server) { return is_working(view, server); });
  Listing listing = ask_for_files(view, Audience::working, std::nullopt);
  if (left_out.empty()) return listing;
  std::set<Step> whole;
  bool lacks_a_file = false;
  for (const auto& [step, files] : listing.files) {
    if (!whole_files(view, step, files).empty()) whole.insert(step);
    lacks_a_file |= !whole.contains(step) && was_scheduled(view, writer_of(view, step), step);
  }
  if (lacks_a_file || !missing_steps(view, whole).empty()) {
    return ask_for_files(view, Audience::everyone, std::nullopt, Purpose::look);
  }
  listing.silent.merge(left_out);
  return listing;
}

HttpResponse Snapshots::answer_list(const PoolView& view, const HttpRequest& request) {
  Parameters(request).finish();
  const bool has_run = view.selected != 0;
  const Listing listing = has_run ? list_for_client(view) : Listing();
  Json whole_list = Json::array(), incomplete_list = Json::array();
  std::set<Step> whole_steps;
  for (const auto& [step, files] : listing.files) {
    std::map<std::string, ListedFile> by_name = whole_files(view, step, files);
    const bool is_whole = !by_name.empty();
    if (is_whole) {
      whole_steps.insert(step);
    } else {
      for (const ListedFile& file : files) by_name[file.name()] = file;
    }
    const pb::Standing standing = standing_of(*view.config, view.run(), step);
    for (const auto& [name, file] : by_name) {
      const std::string url =
          fmt::format("{}/v1/runs/{}/snapshots/{}{}", find_member(*view.config, file.server())->server().url(),
                      run_id_text(view.selected), file.has_layout_route() ? layout_text(file) + "/" : "", name);
      (is_whole ? whole_list : incomplete_list)
          .push_back(marked({{"name", name}, {"bytes", file.bytes()}, {"url", url}}, standing));
    }
  }
  return json_response({{"pending", has_run && snapshots_pending(view)},
                        {"silent_servers", listing.silent.size()},
                        {"files", std::move(whole_list)},
                        {"incomplete_files", std::move(incomplete_list)},
                        {"missing_steps", has_run ? missing_steps(view, whole_steps) : std::vector<uint64_t>()}});
}

HttpResponse Snapshots::answer_file(const PoolView& view, const HttpRequest& request) {
  const std::string& name = request.captures.at("name");
  const fs::path path =
      is_snapshot_name(name) ? folder_of(writer_of(view, step_of_snapshot(name)).id()) / name : fs::path();
  if (!fs::is_regular_file(path)) {
    throw HttpError(404, "this server has no such file; /v1/snapshots says where each is");
  }
  auto opened = std::make_shared<const OpenFile>(path);
  const Step step = step_of_snapshot(name);
  const pb::Standing standing = standing_of(*view.config, view.run(), step);
  require_exportable(standing, Parameters(request).choice("allow_wrong", {"false", "true"}) == "true");
  ListedFile file;
  run_serially([&] { file = checker_.check(path, *opened, writer_of(view, step), step); });
  if (file.is_damaged()) {
    throw HttpError(503,
                    "this file is damaged or unfinished; /v1/snapshots lists its step once it has been written again");
  }
  if (const auto layout = request.captures.find("layout");
      layout != request.captures.end() && layout->second != layout_text(file)) {
    throw HttpError(410, "this snapshot has been written again; /v1/snapshots lists its new files");
  }
  if (!file.has_receipt()) {
    const std::map<std::string, ListedFile> whole =
        whole_files(view, step, ask_for_files(view, Audience::everyone, step).files[step]);
    const auto was_read = [](const auto& entry) { return entry.second.has_contents(); };
    if (!whole.contains(name) || !std::ranges::all_of(whole, was_read) ||
        from_wire(whole.at(name).contents().tally()) != from_wire(file.contents().tally())) {
      throw HttpError(503, "this file has no receipt, and cannot be checked until all files of its step add up");
    }
  }
  HttpResponse response = stream_file(std::move(opened), "application/x-hdf5");
  mark(response, standing);
  return response;
}

}  // namespace driftwell
