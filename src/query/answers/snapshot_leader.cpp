#include "query/answers/snapshot_leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "cluster/catalog/bars.h"
#include "cluster/catalog/replays.h"
#include "cluster/catalog/snapshot_debts.h"
#include "cluster/consensus/caps.h"
#include "query/answers/answers.h"
#include "query/answers/snapshot_listing.h"
#include "query/answers/snapshot_notes.h"
#include "query/engine/step_map.h"
#include "query/shortage.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr auto kWritingTime = kLongestStoring;
constexpr auto kReplayedStepStays = 60s;  // Writing it keeps it longer. The next replay starts from it.
// The leader looks for lost files this often, and whenever the servers have changed. It rests longer after a slow look.
constexpr Duration kLookEvery = 10s;
constexpr int kTimeOverLooking = 20;
constexpr Duration kLongestRest = 60s;
constexpr Duration kMendingPoll = 500ms;
constexpr Duration kAfterVainMending = 10min;
constexpr auto kAfterFailure = 2s;
constexpr int kRounds = 4;
// Beside this much computing, the time to begin a replay hardly counts.
constexpr std::chrono::duration<double> kLongestStretch = 4 * kTimeToBeginAReplay;
constexpr int kMostSnapshotsOfAStretch = 16;

// A stretch that runs backward numbers its steps otherwise, and the writers could not name their files.
bool is_only_in_a_stretch(const PoolView& view, Step step) {
  if (view.is_held(step) || find_replay(*view.config, view.selected, step)) return false;
  const pb::Run* stretch = find_stretch(*view.config, view.selected, step);
  return stretch && stretch->replay().stage() == pb::Replay::FINISHED && step_in_replay(*stretch, step) == step;
}

// The last of the overdue steps that one replay should pass after this one.
Step end_of_stretch(const PoolView& view, Step due) {
  Step last = due;
  for (int count = 1; count < kMostSnapshotsOfAStretch; ++count) {
    const Step next = first_due_from(view.run(), last.value + 1);
    if (next >= end_of_snapshots(view, view.run()) || view.is_held(next) ||
        find_replay(*view.config, view.selected, next))
      break;
    if (static_cast<double>(steps_between(due, next)) * seconds_a_step(view.history()) > kLongestStretch.count()) break;
    last = next;
  }
  return last;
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
  const auto has_one_due = [&](const pb::Run& run) { return is_pending(view, run); };
  return view.leader == view.self &&
         (std::ranges::any_of(view.config->runs(), has_one_due) || run_with_false_note(view) != nullptr);
}

bool leads(const PoolView& view) { return view.leader != 0 && view.leader == view.self; }

std::set<ServerId> possible_writers(const PoolView& view) {
  std::set<ServerId> writers = members_of(view);
  std::erase_if(writers, [&](ServerId server) { return !view.plan->parents.contains(server); });
  for (const ServerId server : departing_members(*view.config)) writers.erase(server);
  std::set<ServerId> sound = writers;
  for (const ServerId server : faulty_servers(*view.config)) sound.erase(server);
  return sound.empty() ? writers : sound;
}

// The shares of departing servers go to one that stays, or their handover would miss the new files. So do those of
// stalled servers.
std::map<ServerId, pb::Share> shares_of_writers(const PoolView& view, const pb::StepMap& map,
                                                const std::map<ServerId, Instant>& stalled) {
  std::map<ServerId, pb::Share> shares = first_holders(map);
  std::set<ServerId> staying = possible_writers(view), spared = departing_members(*view.config);
  for (const auto& [server, since] : stalled) {
    staying.erase(server);
    spared.insert(server);
  }
  for (const ServerId server : spared) {
    if (staying.empty() || !shares.contains(server)) continue;
    const auto next = staying.upper_bound(server);
    const pb::Share share = std::move(shares.extract(server).mapped());
    shares[next == staying.end() ? *staying.begin() : *next].MergeFrom(share);
  }
  return shares;
}

}  // namespace

void SnapshotLeader::lead() {
  for (Duration pause{}; !pool_.watch.stopped();) {
    try {
      pool_.watch.sleep(std::exchange(pause, {}));
      if (!leads(*pool_.watch.view())) {
        mending_.clear();
        last_seen_.clear();
        next_look_ = {};
        pool_.watch.wait(1h, leads);
        continue;
      }
      const ViewPtr view = pool_.watch.wait(kMendingPoll, is_own_duty);
      if (!leads(*view)) continue;
      if (is_time_to_look(*view)) look_for_losses(*view);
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
void SnapshotLeader::pin_due_steps(const PoolView& view) {
  for (const pb::Run& run : view.config->runs()) {
    if (!is_pending(view, run)) continue;
    const PoolView of_run = view.for_run(run.id());
    Step step = next_due(*view.config, run);
    for (uint64_t i = 0; i <= caps.snapshots_pinned_ahead && step < end_of_snapshots(view, run); ++i) {
      try {
        const bool is_safe = of_run.available_for(step, pool_.watch.now()) > kWritingTime / 2;
        if (!is_safe && of_run.is_held(step)) pool_.commands.pin_briefly({run.id(), step}, kWritingTime, kSnapshotUser);
      } catch (const HttpError& error) {
        if (error.status == 503) throw;
        spdlog::warn("the snapshot of step {} of run {} may be missed: {}", step.value, run.name(), error.what());
      }
      step = first_due_from(run, step.value + 1);
    }
  }
}

void SnapshotLeader::write_due(const PoolView& view, const pb::Run& run) {
  const Step due = next_due(*view.config, run);
  last_served_ = run.id();
  Writing& writing = writing_[run.id()];
  const bool reads_frame =
      is_only_in_a_stretch(view.for_run(run.id()), due) && std::exchange(writing.last_frame, due) != due;
  try {
    write_step({run.id(), due}, reads_frame ? StepReader::Purpose::passing : StepReader::Purpose::reading, false,
               writing.failures_in_a_row);
    writing.lacks_room = false;
    // Another member may have had some files replaced, and a writer may die before its file has been copied.
    const PoolView now = pool_.watch.view()->for_run(run.id());
    SnapshotListing written = ask_for_files(pool_.engine, now, Audience::working, due);
    const SnapshotVerdict first = judge_new_snapshot(now, written, due);
    // An interrupted writing may have left files, and `run` may end as soon as this one is confirmed.
    if (first.has_leftovers) written = ask_for_files(pool_.engine, now, Audience::working, due, ListingPurpose::tidy);
    if (!first.files_to_copy.empty()) written = copy_step(run.id(), due, std::move(written));
    if (judge_new_snapshot(now, written, due).fate == SnapshotFate::whole) {
      // From when it is confirmed, its run may be deleted, and then only the catalogue would miss it.
      survey_.add_whole(now, due, written);
      spdlog::info("wrote the snapshot of step {} of run {}", due.value, run.name());
    } else if (now.run().id() == 0) {
      return;
    } else if (!written.silent.empty()) {
      throw Error("a writer of step {} has fallen silent before its file was copied", due.value);
    } else if (++writing.failures_in_a_row < kRounds) {
      throw Error("the files of step {} do not add up to its commit", due.value);
    } else {
      spdlog::error("the snapshot of step {} of run {} is skipped: its files do not add up", due.value, run.name());
      report_skipped(run, due, "its files do not add up to the step's commit");
    }
  } catch (const HttpError& error) {
    if (error.status != 410 && error.status != 503 && error.status != 507) throw;
    writing.lacks_room = error.status == 507 || (writing.lacks_room && error.status == 410);
    if (error.status == 410 && !writing.lacks_room && writing.last_frame != due &&
        awaits_stretch(pool_.watch.view()->for_run(run.id()), due))
      return;
    const std::optional<std::string> why = writing.lacks_room    ? error.what()
                                           : error.status == 410 ? ask_to_replay(run, due)
                                                                 : ask_to_restore(view, run, due);
    if (!why && (error.status == 410 || find_replay(*pool_.watch.view()->config, run.id(), due) != nullptr))
      return await_replay(run.id(), due);
    if (!why) throw;
    spdlog::error("the snapshot of step {} of run {} is skipped: {}", due.value, run.name(), *why);
    report_skipped(run, due, *why);
  }
  writing.failures_in_a_row = 0;
  move_note(view, run, due + 1);
}

// A snapshot is pending until this has been tried. What fails here is left to the next look. Returns the last listing.
SnapshotListing SnapshotLeader::copy_step(RunId run, Step step, SnapshotListing listing) {
  for (int round = 0; round < kRounds; ++round) {
    const PoolView view = pool_.watch.view()->for_run(run);
    std::vector<ListedFile> files = judge_new_snapshot(view, listing, step).files_to_copy;
    std::erase_if(files, [&](const ListedFile& file) { return file.run() != run; });  // A member may have made it up.
    const SnapshotHandover::Copying done = handover_.add_copies({{run, listing}}, files);
    if (!done.has_copied && !done.has_more) return listing;
    listing = ask_for_files(pool_.engine, view, Audience::working, step);
  }
  next_look_ = {};
  return listing;
}

bool SnapshotLeader::is_time_to_look(const PoolView& view) {
  const Instant now = pool_.watch.now();
  return is_asked_to_look_.exchange(false) || now >= next_look_ ||
         (now >= earliest_look_ && are_snapshots_unchecked(view));
}

void SnapshotLeader::look_for_losses(const PoolView& view) {
  const Instant began = pool_.watch.now();
  next_look_ = began + kLookEvery;
  std::erase_if(writing_, [&](const auto& entry) { return find_run(*view.config, entry.first) == nullptr; });
  std::map<RunId, SnapshotListing> listings;
  std::map<RunId, std::vector<ListedFile>> short_of_copies;
  const auto visit = [&](const PoolView& of_run, const SnapshotListing& listing, SnapshotSurvey::Verdicts& verdicts) {
    std::vector<ListedFile> files;
    for (auto& [step, verdict] : verdicts) std::ranges::move(verdict.files_to_copy, std::back_inserter(files));
    last_seen_[of_run.selected].keep_only_lost(listing, survey_.awaited(listing.silent), files);
    if (files.empty()) return;
    listings[of_run.selected] = listing;
    short_of_copies[of_run.selected] = std::move(files);
  };
  SnapshotSurvey::Findings all = survey_.take(view, visit);
  earliest_look_ = pool_.watch.now() + (pool_.watch.now() - began);
  plan_mending(all.found);
  // The copying can take minutes, and the status must tell the truth meanwhile.
  const bool is_noted = survey_.commit(all.noted, all.found);

  std::vector<ListedFile> to_copy;
  for (auto& [run, files] : short_of_copies) {
    if (all.are_copies_away) last_seen_[run].excuse_lone_copies(listings.at(run), all.awaited, files);
    std::ranges::move(files, std::back_inserter(to_copy));
  }
  const SnapshotHandover::Copying done = handover_.add_copies(listings, to_copy);
  const bool is_unfinished = !is_noted || done.has_more || done.has_copied;  // Only a listing ends the count.
  const Instant ended = pool_.watch.now();
  next_look_ = std::max(next_look_, ended + std::min<Duration>(kTimeOverLooking * (ended - began), kLongestRest));
  if (is_unfinished) next_look_ = ended + kAfterFailure;
  const bool are_copies_refused = handover_.take_refusals();
  if (!is_unfinished && are_copies_refused != has_refused_copies(*view.config))
    write_note(kRefusedCopiesNote, are_copies_refused ? "1" : "");
}

// Takes the steps that are to be written again, and gives the catalogue the obstacles that this leader has met.
void SnapshotLeader::plan_mending(SnapshotCatalogue& found) {
  std::map<RunId, Mending> before = std::exchange(mending_, {});
  found.obstacles.clear();
  for (const auto& [run, records] : found.runs) {
    std::set<Step> steps;
    for (const auto& [step, record] : records) {
      if (record.fate == SnapshotFate::to_be_written) steps.insert(step);
    }
    if (steps.empty()) continue;
    Mending& mending = mending_[run] = std::move(before[run]);
    mending.steps = std::move(steps);
    if (!mending.obstacle.empty()) found.obstacles[run] = mending.obstacle;
  }
}

// The whole snapshot is written again, since a replay divides the particles in another way.
void SnapshotLeader::mend_next(const PoolView& view, const pb::Run& run, Mending& mending) {
  if (mending.steps.empty() || pool_.watch.now() < mending.next_try) return;
  const auto next = mending.steps.lower_bound(mending.turn);
  const Step step = mending.turn = next == mending.steps.end() ? *mending.steps.begin() : *next;
  mending.next_try = pool_.watch.now() + kAfterFailure;  // Unless it turns out better or worse.
  try {
    write_step({run.id(), step}, StepReader::Purpose::reading, true, mending.failures_in_a_row);
    const PoolView of_run = view.for_run(run.id());
    ask_for_files(pool_.engine, of_run, Audience::everyone, step, ListingPurpose::tidy);
    copy_step(run.id(), step, ask_for_files(pool_.engine, of_run, Audience::working, step));
    spdlog::info("wrote the snapshot of step {} of run {} again", step.value, run.name());
    mending = {.steps = std::move(mending.steps)};
  } catch (const HttpError& error) {
    const std::optional<std::string> why = error.status == 410   ? ask_to_replay(run, step)
                                           : error.status == 503 ? ask_to_restore(view, run, step)
                                                                 : error.what();
    mending.next_try = pool_.watch.now() + (error.status == 507 ? kAfterVainMending : kMendingPoll);
    if (!why) return;
    mending.obstacle = *why + withdraw_replacements(*pool_.watch.view()->config, run.id());
    mending.failures_in_a_row = 0;
  } catch (const Error& error) {
    return spdlog::warn("a snapshot that has lost a file will be tried again: {}", error.what());
  }
  mending.turn = step + 1;
  mending.steps.erase(step);  // The next look finds it again, if it is still not whole.
  if (mending.steps.empty()) next_look_ = std::min(next_look_, pool_.watch.now() + kAfterFailure);
}

void SnapshotLeader::write_note(const char* key, const std::string& value) {
  pb::Command command;
  command.mutable_note()->set_key(key);
  command.mutable_note()->set_value(value);
  if (pool_.commands.send(command).outcome() != pb::Reply::DONE) throw Error("the pool has no leader");
}

// A hostile leader can move the note far ahead, which would stop all snapshots. It goes back to where it last was.
void SnapshotLeader::correct_note(const PoolView& view, const pb::Run& run) {
  const Step limit = first_uncommitted_snapshot(view, run);
  const Step end = std::min(limit, own_files_.finished_end(run.id()).value_or(limit));
  spdlog::warn("a leader has claimed snapshots of run {} that are not due yet; they go on from step {}", run.name(),
               end.value);
  move_note(view, run, end);
}

void SnapshotLeader::move_note(const PoolView& view, const pb::Run& run, Step end) {
  write_note(kNextSnapshotNote, note_with(*pool_.watch.view()->config, run.id(), end));
  pool_.watch.wait(kAfterFailure, [&](const PoolView& now) {
    return !is_own_duty(now) || noted_end(*now.config, run) != noted_end(*view.config, run);
  });
}

// A replay for each overdue snapshot of a fast run would never catch up with it. Returns whether one is on its way
// through several of them.
bool SnapshotLeader::awaits_stretch(const PoolView& view, Step due) {
  const pb::Run* begun = find_stretch(*view.config, view.selected, due);
  const bool is_own = begun && begun->replay().stage() == pb::Replay::COMPUTING && is_awaited_by(begun->replay(), "");
  if ((begun && !is_own) || find_replay(*view.config, view.selected, due)) return false;
  const Step last = begun ? Step{begun->last_step()} : end_of_stretch(view, due);
  if (last == due || ask_to_replay(view.run(), last, due).has_value()) return false;
  await_replay(view.selected, last);
  return true;
}

// Has the pool recompute a step that was no longer kept when its turn came. Returns why that cannot be done.
std::optional<std::string> SnapshotLeader::ask_to_replay(const pb::Run& run, Step due,
                                                         std::optional<Step> first_frame) {
  const ViewPtr view = pool_.watch.view();
  if (const pb::Run* replay = find_replay(*view->config, run.id(), due); replay && !replay->failure().empty()) {
    return "it is no longer kept, and its replay failed: " + replay->failure();
  }
  std::optional<Digest> recorded;
  try {
    recorded = pool_.digests.find_for_sure(run.id(), due);
  } catch (const HttpError& error) {
    spdlog::info("the snapshot of step {} of run {} waits: {}", due.value, run.name(), error.what());
    return {};
  }
  if (!recorded) return "it is no longer kept, and no server has its digest";
  pb::Command command;
  command.set_run(run.id());
  pb::Command::ReplayStep& replay = *command.mutable_replay();
  *replay.mutable_expected() = to_wire(Tally{.state = *recorded});
  replay.mutable_pin()->set_step(due.value);
  replay.mutable_pin()->set_charged_to(kSnapshotUser);
  replay.mutable_pin()->set_seconds(kReplayedStepStays.count());
  if (first_frame) replay.set_first_frame(first_frame->value);
  const pb::Reply reply = pool_.commands.send(command);
  if (reply.outcome() != pb::Reply::REFUSED) return {};
  return "it is no longer kept, and " + reply.message();
}

// A short replay is over in a moment, and a run may have hundreds of overdue snapshots.
void SnapshotLeader::await_replay(RunId run, Step step) {
  const auto is_back = [&](const PoolView& view) {
    const pb::Run* original = find_run(*view.config, run);
    return original != nullptr && run_storing(*view.config, *original, step).id() != run;
  };
  if (is_back(*pool_.watch.view())) return pool_.watch.sleep(kMendingPoll);  // It may have been refused all the same.
  pool_.watch.wait(kAfterFailure, is_back);
}

// Has the pool recompute the step if it is lost, with the lost ones that are due next. Returns why that can never work.
std::optional<std::string> SnapshotLeader::ask_to_restore(const PoolView& view, const pb::Run& run, Step due) {
  Cancellation never;
  if (is_being_restored(*view.config, run.id(), due) || !is_held_but_unreadable(pool_, run.id(), due, never)) return {};
  pb::Command command;
  command.set_run(run.id());
  pb::Command::ReplayStep& replay = *command.mutable_replay();
  replay.mutable_pin()->set_step(due.value);
  replay.mutable_pin()->set_charged_to(kSnapshotUser);
  replay.mutable_pin()->set_seconds(std::chrono::seconds(kWritingTime).count());
  replay.set_is_unreadable(true);
  Step step = due;
  for (uint64_t i = 1; i <= caps.snapshots_pinned_ahead; ++i) {
    step = first_due_from(run, step.value + 1);
    if (step >= end_of_snapshots(view, run) || !is_held_but_unreadable(pool_, run.id(), step, never)) break;
    replay.add_also_unreadable(step.value);
  }
  const pb::Reply reply = pool_.commands.send(command);
  return reply.outcome() == pb::Reply::REFUSED ? std::optional("it is lost, and " + reply.message()) : std::nullopt;
}

// Whoever replaces a run counts on its due snapshots, also on those of its deleted ancestors. Returns what the alert
// about them must add.
std::string SnapshotLeader::withdraw_replacements(const pb::ClusterConfig& config, RunId writer) {
  const std::set<RunId> noted = ids_in_note(config, kWithdrawnReplacementsNote);
  std::set<RunId> withdrawn;
  RunId old = 0;
  for (const pb::Run& run : config.runs()) {
    const pb::Run* replaced = run.replaces() != 0 ? find_run(config, run.replaces()) : nullptr;
    const bool loses_it =
        replaced && std::ranges::count(writers_that_go_with(config, *replaced), writer, &pb::Run::id) > 0;
    if (loses_it) old = replaced->id();
    if (loses_it || (run.replaces() != 0 && noted.contains(run.id()))) withdrawn.insert(run.id());
  }
  if (withdrawn != noted) write_note(kWithdrawnReplacementsNote, note_of_ids(withdrawn));
  if (old == 0) return "";
  return fmt::format(". So it is not replaced. Export the steps that you need, and then give `driftwell delete {}`.",
                     run_id_text(old));
}

// The schedule goes on only once the alert is committed.
void SnapshotLeader::report_skipped(const pb::Run& run, Step step, const std::string& why) {
  const ViewPtr view = pool_.watch.view();
  std::map<RunId, std::string> alerts = alerts_by_run(*view->config, kSkippedSnapshotsNote);
  alerts[run.id()] = fmt::format("Snapshots of the run {} have been skipped, most recently that of step {}: {}",
                                 run.name(), step.value, why);
  alerts[run.id()] += withdraw_replacements(*view->config, run.id());
  write_note(kSkippedSnapshotsNote, note_of_alerts(alerts));
  write_note(kSkippedStepsNote, note_with_skipped_step(*view->config, run, step));
}

// A file whose writer fails goes to any other server, which fetches the slices from whoever holds them.
void SnapshotLeader::write_step(const StepKey& step, StepReader::Purpose purpose, bool is_mending,
                                int& failures_in_a_row) {
  StepReader reader(pool_, step.run, std::to_string(step.step.value), {kSnapshotUser}, purpose);
  reader.set_urgency(pb::QueryTask::BULK);
  const std::array<uint64_t, kTypes> type_counts = reader.count_types();
  std::erase_if(stalled_at_, [&](const auto& entry) {
    return failures_in_a_row > 0 || pool_.watch.now() > entry.second + kWritingTime;
  });
  std::vector<pb::Share> files;
  std::map<ServerId, uint32_t> writers;
  for (const auto& [server, share] : shares_of_writers(*pool_.watch.view(), reader.map(), stalled_at_)) {
    writers[server] = files.size();
    files.push_back(share);
  }

  // A snapshot is skipped only after its writers have had all the time, since all of them may be slow.
  const uint64_t bytes = std::reduce(type_counts.begin(), type_counts.end()) * kSnapshotBytesPerParticle;
  const Duration patience = failures_in_a_row == 0 ? time_to_store(bytes) : kWritingTime;
  std::set<ServerId> failed;
  std::vector<uint32_t> unwritten;
  for (int vain_rounds = 0; vain_rounds < kRounds;) {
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

    const Instant began = pool_.watch.now();
    const net::TreeResult result = pool_.engine.ask(pb::METHOD_SNAPSHOT, task.SerializeAsString(), targets, patience);
    if (pool_.watch.now() - began > patience / 2) {
      for (const ServerId server : result.failed) stalled_at_[server] = pool_.watch.now();
    }
    if (result.failed.size() + result.unasked.size() == writers.size()) ++vain_rounds;
    for (const ServerId server : result.failed) unwritten.push_back(writers.at(server));
    for (const ServerId server : result.unasked) unwritten.push_back(writers.at(server));
    if (unwritten.empty()) return;
    failed.insert(result.failed.begin(), result.failed.end());
    writers.clear();
    for (const ServerId server : possible_writers(*pool_.watch.view())) {
      if (unwritten.empty() || failed.contains(server)) continue;
      writers.emplace(server, unwritten.back());
      unwritten.pop_back();
    }
    if (writers.empty()) break;
  }
  if (++failures_in_a_row == kRounds)
    throw HttpError(507, "its files cannot be written, probably for lack of room; see the servers' logs");
  throw Error("some files of step {} could not be written", step.step.value);
}

}  // namespace driftwell
