#include "cluster/driver/command_runner.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/accuracy_marks.h"
#include "cluster/catalog/alert_text.h"
#include "cluster/catalog/bars.h"
#include "cluster/catalog/capacity.h"
#include "cluster/catalog/config_check.h"
#include "cluster/catalog/deletions.h"
#include "cluster/catalog/former_members.h"
#include "cluster/catalog/guests.h"
#include "cluster/catalog/physics_support.h"
#include "cluster/catalog/run_list.h"
#include "cluster/catalog/snapshot_catalogue.h"
#include "cluster/catalog/snapshot_debts.h"
#include "cluster/catalog/spent_ids.h"
#include "cluster/catalog/submitters.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/replies.h"
#include "cluster/consensus/revocations.h"
#include "cluster/driver/order_outcomes.h"
#include "cluster/repair/config_rebuild.h"
#include "cluster/repair/recheck.h"
#include "cluster/repair/replay_requests.h"
#include "cluster/retention/admission.h"
#include "cluster/retention/hold_restoration.h"
#include "cluster/retention/pins.h"
#include "cluster/retention/submission.h"

namespace driftwell {
namespace {

constexpr Duration kTimeToCutLinks = std::chrono::seconds(2);  // To a server that has been revoked.
constexpr size_t kMaxConfigBytes = 4 << 20;

// Whether a deletion was meant for a replaced run that the operator has brought back since.
bool has_come_back(const pb::ClusterConfig& config, const pb::Command& deletion) {
  const RunId replacement = deletion.expected_settings().replaced_by();
  const pb::Run* run = find_run(config, deletion.run());
  return replacement != 0 && run && (!run->hidden() || (is_recoverable(*run) && run->replaced_by() != replacement));
}

// The living run that the command deletes, unless it also gives up the run's snapshots.
const pb::Run* run_to_lose(const pb::ClusterConfig& config, const pb::Command& command) {
  if (!command.has_delete_run() || command.force() || has_come_back(config, command)) return nullptr;
  const pb::Run* run = find_run(config, command.run());
  return run && !run->hidden() ? run : nullptr;
}

std::string describe_debt(const pb::Run& run, SnapshotDebt debt) {
  if (debt == SnapshotDebt::due)
    return fmt::format("run {} {}; wait for them, or give them up with --force", run.name(), kSnapshotsAreDue);
  return fmt::format(
      "a snapshot of run {} has yet to be written again. Bring absent servers back or remove them, see the alerts of "
      "`driftwell status`, and try again; or give the snapshot up with --force",
      run.name());
}

// Whether the participants share one machine, although the pool has another.
bool lacks_second_machine(const pb::ClusterConfig& config, const Participants& participants) {
  const std::set<std::string_view> here = permanent_machines(participants);
  const auto is_away = [&](const pb::MemberEntry& member) {
    return has_vote(member) && !participants.contains(id_of(member.server())) &&
           !here.contains(member.server().machine());
  };
  return here.size() < 2 && std::ranges::any_of(config.members(), is_away);
}

// A forced revocation enters the servers' configurations before any leader has carried it out.
bool has_been_carried_out(const pb::ClusterConfig& config, const pb::AccessRecord& record, Signatures& signatures) {
  return !may_have_dropped_members(config, record) && revoked_members(config, signatures).empty();
}

std::map<RunId, uint64_t> newest_steps(const pb::ClusterConfig& config, const Histories& histories) {
  std::map<RunId, uint64_t> steps;
  for (const auto& entry : ends_of_use(config)) {
    const pb::Run* run = find_run(config, entry.first);
    if (run == nullptr) continue;
    const History& history = history_of(histories, run->id());
    if (!history.empty() || run->first_step() > 0) steps[run->id()] = newest_or_first(*run, history).value;
  }
  return steps;
}

// A run that is stopped or has failed leaves its room to others. Unless one has asked for room since, it is no worse
// off than if it had gone on, so it is resumed even if `submit` would no longer accept it.
bool may_have_lost_its_room(const pb::ClusterConfig& config, const pb::Run& run, Signatures& signatures) {
  if (run.state() != pb::Run::STOPPED && run.state() != pb::Run::FAILED) return false;
  const auto read = [&](const pb::Command::SignedRequest& request) {
    return request.authorization().empty() ? Order{} : signatures.read_order(request);
  };
  const Order last = read(run.has_state_order() ? run.state_order() : run.submission());
  if (last.command.has_expected_settings()) return true;  // It has been brought back, and its replacement has the room.
  return std::ranges::any_of(config.runs(), [&](const pb::Run& other) {
    if (other.id() == run.id() || other.hidden()) return false;
    const int64_t resumed = other.state() == pb::Run::STOPPED ? 0 : read(other.state_order()).serial;
    return std::max({read(other.submission()).serial, read(other.last_step_order()).serial, resumed}) >= last.serial;
  });
}

}  // namespace

void CommandRunner::take(const pb::Request& request, const net::Responder& responder, net::Cancellation& cancellation) {
  if (!pending_.has_place_for(request.command(), lead_.config().members().size()))
    return responder.refuse("it has too many commands to carry out");
  if (pending_.add(request, responder) && lead_.is_running()) {
    const pb::Command& command = request.command();
    const bool is_researchers = command.has_pin() || command.has_unpin() || command.has_replay();
    // Every append costs every server a sync, so the renewals that come during a step share one.
    const bool waits_for_step = command.pin().can_wait() && lead_.coordinator() && !lead_.coordinator()->quiet();
    const bool waits = is_researchers && (lead_.replicator().is_appending() || waits_for_step);
    waits ? put_off_.push_back(request) : carry_out_in_turn(request, {});
  }
  // The order stands in the configuration, so the request is kept only for as long as somebody waits for its answer.
  if (is_departure(request.command()))
    cancellation.on_cancel(lifetime_.guard([this, id = request.id()] { pending_.forget(id); }));
}

void CommandRunner::resume() {
  for (const pb::Request& request : std::exchange(put_off_, {})) carry_out(request, {});
}

void CommandRunner::begin_epoch() {
  put_off_.clear();
  orders_.clear();
  for (const auto& entry : pending_.all()) carry_out_in_turn(entry.second, {});
}

// An order about a run takes time in proportion to the pool's runs, and hundreds can come at once.
void CommandRunner::carry_out_in_turn(const pb::Request& request, Findings findings) {
  const pb::Command& command = request.command();
  if (!is_order_about_a_run(command) && !command.has_expect_run()) return carry_out(request, findings);
  orders_.add([this, request, findings] {
    if (lead_.is_running()) carry_out(request, findings);  // Otherwise the next epoch does.
  });
}

// Forged messages can leave an epoch stuck, or make servers ignore its changes, in ways that none of them notices. So
// the revocation of a lab or a server is carried out in a new epoch, which opens once the links to it have been cut.
bool CommandRunner::awaits_new_epoch(const pb::Command& command) {
  if (!command.has_note()) return false;
  const auto record = context_.signatures.read_note(command.note().key(), command.note().value());
  if (!record || !record->revoked() || record->kind() == pb::AccessRecord::TOKEN) return false;
  const auto [entry, is_new] = has_reopened_for_.try_emplace({command.note().key(), record->serial()}, false);
  if (is_new) {
    context_.clock.after(kTimeToCutLinks, lifetime_.guard([this, entry = entry] {
      entry->second = true;
      metadata_.forget_finished();
      lead_.reopen("a lab or a server was revoked");
    }));
  }
  return !entry->second;
}

void CommandRunner::carry_out(const pb::Request& request, Findings findings) {
  // Removals and revocations may be the only way to get a second machine back.
  if (is_order_about_a_run(request.command()) && lacks_second_machine(lead_.config(), lead_.participants())) {
    return pending_.respond(
        request, reply_of(pb::Reply::UNAVAILABLE, "an order must be stored on two machines, and only one is here"));
  }
  const CommandVerdict& verdict = pending_.verdict_on(request, lead_.config());
  if (verdict.outcome != pb::Reply::DONE) return pending_.respond(request, reply_of(verdict.outcome, verdict.why));
  if (verdict.amend) verdict.amend(lead_.replicator().amend());
  if (const auto earlier = outcome_of(lead_.config(), verdict.order)) return conclude(request, verdict, *earlier);
  if (!verdict.objection.empty()) return conclude(request, verdict, refuse(verdict.objection));
  if (awaits_new_epoch(request.command())) return;
  pb::Command command = request.command();
  if (command.has_signed_request() && context_.options.authorize) {
    command.mutable_signed_request()->set_signer_record(verdict.signer_record);
  }
  if (const std::string why = hold_to_limits(command); !why.empty()) return conclude(request, verdict, refuse(why));
  if (const pb::Run* run = run_to_lose(lead_.config(), command)) {
    const SnapshotDebt debt = debt_of(lead_.config(), metadata_.histories(), *run, findings.snapshots);
    if (debt == SnapshotDebt::unknown) return list_snapshots_for(request);
    if (debt != SnapshotDebt::none) return conclude(request, verdict, refuse(describe_debt(*run, debt)));
  }
  const CommandVerdict kept = verdict;  // A departure that is called off answers its requests, and forgets them.
  const pb::Reply reply = amend_as_others_allow(command);
  if (command.has_submit() && reply.outcome() == pb::Reply::DONE && command.expected_settings().number() == 0)
    note_free_id(lead_.replicator().amend(), command.submit().run().id());
  const bool needs_room = command.has_submit() || command.has_expect_run();
  if (reply.outcome() == pb::Reply::REFUSED && needs_room && !findings.has_fresh_disk_reports) {
    // The operator may just have made room. Every server reports its disk when it acknowledges an append.
    return lead_.replicator().when_committed([this, request] {
      if (!lead_.in_epoch()) return;  // The next epoch carries it out.
      workers_.review_disks(lead_.participants());
      carry_out_in_turn(request, {.has_fresh_disk_reports = true});
    });
  }
  if (!is_departure(command) || reply.outcome() == pb::Reply::REFUSED) return conclude(request, kept, reply);
  // `Dismissals` answers these.
  if (kept.order == 0) return;
  record_outcome(lead_.replicator().amend(), kept.order, kept.expires, reply, server_id(name_to_depart(command)));
}

// If the epoch ends meanwhile, the next one begins anew.
void CommandRunner::list_snapshots_for(const pb::Request& request) {
  const auto go_on = [this, request](ListedSnapshots listed) { carry_out_in_turn(request, {.snapshots = listed}); };
  context_.options.list_snapshots(request.command().run(), lead_.epoch()->lifetime.guard(go_on));
}

// The refusal of an order is committed too, or a late attempt could do what its sender was told has not been done.
void CommandRunner::conclude(const pb::Request& request, const CommandVerdict& verdict, pb::Reply reply) {
  if (verdict.order == 0 && reply.outcome() == pb::Reply::REFUSED) return pending_.respond(request, reply);
  if (verdict.order != 0 && reply.outcome() != pb::Reply::UNAVAILABLE)
    record_outcome(lead_.replicator().amend(), verdict.order, verdict.expires, reply);
  lead_.replicator().when_committed([this, request, reply]() mutable {
    if (request.command().has_note()) describe_absence(reply);
    pending_.respond(request, reply);
  });
}

// A server drops out of the tree only when an epoch opens, or when it departs.
void CommandRunner::describe_absence(pb::Reply& reply) const {
  const auto is_absent = [&](ServerId id) { return !lead_.replicator().committed_plan()->parents.contains(id); };
  if (names_of_members(lead_.config(), is_absent).empty()) return;
  const Instant since = std::max(lead_.epoch()->opened, dismissals_.last_departure());
  reply.set_others_absent_ms(milliseconds_in(context_.now() - since));
}

// Makes a submitter's order say whose run it adds. Returns why the order is refused, or nothing.
std::string CommandRunner::hold_to_limits(pb::Command& command) const try {
  if (!command.has_signed_request() || !(is_order_about_a_run(command) || command.has_expect_run())) return "";
  const std::string submitter = context_.signatures.read_order(command.signed_request()).submitter();
  if (submitter.empty()) return "";
  std::string why = objection_to_order(lead_.config(), metadata_.histories(), submitter, command);
  // Only an operator can make a submission void before it has come.
  if (command.has_delete_run() && !find_run(lead_.config(), command.run())) command.clear_signed_request();
  if (!why.empty() || !(command.has_submit() || command.has_expect_run())) return why;
  assign_to(submitter,
            command.has_submit() ? *command.mutable_submit()->mutable_run() : *command.mutable_expected_settings());
  return lack_of_memory(particles_submitted(lead_.config(), metadata_.histories(), command), lead_.participants(), {});
} catch (const Error& error) {
  return error.what();
}

// A command that is valid by itself may have been overtaken, by a later one or by the revocation of its signer.
pb::Reply CommandRunner::amend_as_others_allow(const pb::Command& command) {
  if (!is_order_about_a_run(command) && !command.has_note()) return amend(command);
  if (command.has_submit() && !command.submit().replace()) return add_as_others_allow(command);
  const SharedConfig& known = metadata_.config();
  const SharedConfig before = unabridged(abridged(lead_.config(), blocks_of(known)), known);
  pb::Reply reply = amend(command);
  const SharedConfig after = unabridged(abridged(lead_.config(), blocks_of(before)), before);
  const std::string why = check_config(*before, *after, context_.signatures);
  if (why.empty()) return reply;
  lead_.replicator().amend() = *before;
  return refuse(why);
}

// Such orders come by the thousand. They only append a run to the list, so the rest of it need not be compared.
pb::Reply CommandRunner::add_as_others_allow(const pb::Command& submission) {
  pb::ClusterConfig& draft = lead_.replicator().amend();
  pb::Retention retention = draft.retention();
  const int runs = draft.runs_size();
  const uint64_t submitted = draft.runs_submitted();
  pb::Reply reply = amend(submission);
  if (draft.runs_size() == runs) return reply;
  std::unique_ptr<pb::Run> added(draft.mutable_runs()->ReleaseLast());
  DW_CHECK(draft.runs_size() == runs && added->replaces() == 0);
  if (const std::string why = check_added_run(draft, *added, context_.signatures); !why.empty()) {
    *draft.mutable_retention() = std::move(retention);
    draft.set_runs_submitted(submitted);
    return refuse(why);
  }
  draft.mutable_runs()->AddAllocated(added.release());
  return reply;
}

pb::Reply CommandRunner::write_note(const pb::Command::Note& note) {
  LogReplicator& replicator = lead_.replicator();
  if (!note.has_value()) {
    replicator.amend().mutable_notes()->erase(note.key());
    return accept();
  }
  const std::optional<pb::AccessRecord> record = context_.signatures.read_note(note.key(), note.value());
  const bool is_revocation = record && record->revoked();  // Filling the configuration must not prevent one.
  size_t bytes = lead_.config().ByteSizeLong() + note.ByteSizeLong();
  for (const auto& deletion : lead_.config().deletions())
    bytes -= deletion.second.ByteSizeLong();                                     // Nobody can remove them.
  for (const pb::Run& run : lead_.config().runs()) bytes -= run.ByteSizeLong();  // These have limits of their own.
  if (!is_revocation && bytes > kMaxConfigBytes) {
    return refuse("the cluster configuration is full");
  }
  const auto listed = lead_.config().notes().find(note.key());
  const std::optional<pb::AccessRecord> earlier =
      listed == lead_.config().notes().end() ? std::nullopt : context_.signatures.read_note(note.key(), listed->second);
  const bool was_revoked = earlier && earlier->revoked();
  const bool is_repeated =
      is_revocation && was_revoked && has_been_carried_out(lead_.config(), *record, context_.signatures);
  if (was_revoked && record && !is_revocation) note_undone_revocation(replicator.amend(), *earlier);
  const bool rebuilds = is_revocation && record->kind() != pb::AccessRecord::TOKEN;
  const auto is_of_a_token = [](const auto& entry) { return entry.first.first == pb::AccessRecord::TOKEN; };
  if (rebuilds && std::ranges::all_of(records_in(lead_.config(), context_.signatures), is_of_a_token))
    end_older_checkpoints(*replicator.amend().mutable_retention(), lead_.epoch()->storage->inputs());
  if (is_revocation && record->kind() == pb::AccessRecord::TOKEN) {
    pb::Command release;
    release.mutable_unpin()->set_owner(record->name());
    amend(release);
  }
  (*replicator.amend().mutable_notes())[note.key()] = note.value();
  if (!rebuilds) return accept();

  AccessRecords others = records_in(lead_.config(), context_.signatures);
  others.erase({record->kind(), record->name()});
  if (earlier && !was_revoked) others[{record->kind(), record->name()}] = *earlier;
  const bool ends_a_membership = record->kind() != pb::AccessRecord::ALERT && !is_repeated &&
                                 may_have_been_member(lead_.config(), *record, others);
  const std::string message = rebuild_config();
  if (ends_a_membership)
    note_unconfirmed_steps(replicator.amend(), newest_steps(lead_.config(), metadata_.histories()));
  return accept(message);
}

std::string CommandRunner::rebuild_config() {
  context_.event("configuration rebuilt");
  metadata_.restart_impossible_clock();
  const bool had_failed = active_run(lead_.config()).state() == pb::Run::FAILED;
  std::string message = driftwell::rebuild_config(lead_.replicator().amend(), lead_.epoch()->storage->inputs(),
                                                  metadata_.floor(), context_.signatures);
  dismissals_.forget_unawaited_drains();
  // The epoch chose where to start by the holds that it found, and a step that has failed is still under way.
  const bool was_blocked = !lead_.epoch()->recovery_point.blocked_reason.why.empty() && !lead_.stepping();
  lead_.epoch()->winding_down |= was_blocked || (had_failed && active_run(lead_.config()).state() != pb::Run::FAILED);
  return message;
}

pb::Reply CommandRunner::amend(const pb::Command& command) {
  LogReplicator& replicator = lead_.replicator();
  const RetentionInputs inputs = lead_.epoch()->storage->inputs();
  pb::Retention retention;
  if (command.has_unpin() || command.has_replay() || command.has_expect_run()) retention = lead_.config().retention();
  switch (command.kind_case()) {
    case pb::Command::kPin:
    case pb::Command::kSetState:
    case pb::Command::kSetLastStep:
      return amend_run(command);
    case pb::Command::kUnpin:
      if (is_late_release(lead_.config(), command)) return refuse("the step has been pinned again since");
      remove_pins(retention, inputs, command.run(), command.unpin());
      replicator.set_retention(std::move(retention));
      if (waits_for_replay(lead_.config(), command)) stop_waiting_for_replay(replicator.amend(), command);
      return accept();
    case pb::Command::kUnvouched:
      mark_unvouched(*replicator.amend().mutable_retention(), command.unvouched());
      return accept();
    case pb::Command::kReplay:
      if (const std::optional<pb::Reply> reply = wait_for_owed_step(retention, inputs, command)) {
        replicator.set_retention(std::move(retention));
        return *reply;
      }
      return request_replay(replicator.amend(), inputs, command);
    case pb::Command::kRecheck:
      return command.recheck() ? begin_recheck(replicator.amend(), inputs, command.run())
                               : call_off_recheck(replicator.amend(), command.run());
    case pb::Command::kExpectRun: {
      if (find_run(lead_.config(), command.expect_run())) return accept();
      const std::string why = expect_upload(retention, inputs, command);
      replicator.set_retention(std::move(retention));
      return why.empty() ? accept() : refuse(why);
    }
    case pb::Command::kSubmit: {
      const std::string lack = lack_of_physics(lead_.participants(), command.submit().run());
      Deletions(lead_.config(), context_.signatures).skip_taken_numbers(replicator.amend(), command.submit().run());
      return lack.empty() ? submit_run(replicator.amend(), inputs, command) : refuse(lack);
    }
    case pb::Command::kDeleteRun: {
      if (command.run() == 0) return refuse("name the run to delete");
      if (has_come_back(lead_.config(), command)) return refuse("the run has been brought back meanwhile");
      // Once the order is forgotten, only that number tells an absent server that the run may go.
      const pb::Run* run = find_run(lead_.config(), command.run());
      if (run && command.has_gone() && !has_number(command.gone(), run->number()))
        return refuse("the order does not name the run's number");
      pb::Reply reply = delete_run(replicator.amend(), inputs.histories, command.run(), command.signed_request());
      Deletions(lead_.config(), context_.signatures).forget_in(replicator.amend());
      return reply;
    }
    case pb::Command::kDrain:
    case pb::Command::kRemove:
      return dismissals_.send_away(command);
    case pb::Command::kNote:
      return write_note(command.note());
    case pb::Command::kPardon:
      if (!find_member(lead_.config(), server_id(command.pardon()))) {
        if (replicator.amend().mutable_notes()->erase(kBarNote + command.pardon()) > 0) return accept();
        return refuse(fmt::format("no server is named {}", command.pardon()));
      }
      pardon(*find_member(replicator.amend(), server_id(command.pardon())));
      return accept();
    case pb::Command::kPardonAll:
      return pardon_all();
    default:
      return refuse("the leader does not know this command");
  }
}

// Of two runs with one name, the older one has it. That is right only if the other is its own replacement.
std::string CommandRunner::objection_to_recovery(const pb::Run& run, const pb::Command& command) const {
  if (command.expected_settings().replaced_by() != run.replaced_by())
    return "the run has been replaced; `driftwell resume --run ID` of release 0.7 or later brings it back";
  const std::string submitter =
      command.has_signed_request() ? context_.signatures.read_order(command.signed_request()).submitter() : "";
  return clash_of_names(lead_.config(), run, submitter);
}

pb::Reply CommandRunner::amend_run(const pb::Command& command) {
  LogReplicator& replicator = lead_.replicator();
  const RunId id = command.run() != 0 ? command.run() : default_run(lead_.config(), metadata_.histories()).id();
  const pb::Run* found = find_run(lead_.config(), id);
  if (!found) return refuse(command.run() != 0 ? "the run has been deleted" : "the pool has no run");
  if (command.has_pin()) {
    pb::Retention retention = lead_.config().retention();
    const pb::Run& source = run_with_step(lead_.config(), *found, {command.pin().step()});
    pb::Reply reply = reply_to_pin(retention, lead_.epoch()->storage->inputs(), source, command.pin());
    replicator.set_retention(std::move(retention));
    return reply;
  }

  const bool recovers = is_recoverable(*found) && command.has_set_state();
  if (found->hidden() && !recovers) return refuse("the run has been deleted");
  if (const std::string why = recovers ? objection_to_recovery(*found, command) : ""; !why.empty()) return refuse(why);
  if (!recovers && command.has_expected_settings()) return refuse("the run has been brought back meanwhile");
  if (command.set_state() > pb::Run::STOPPED) return refuse("a run can only be resumed, paused or stopped");
  // Steps that are under way will be committed, so the run could not stop before them. One more may be in planning.
  if (command.has_set_last_step() && (!found->has_last_step() || command.set_last_step() < found->last_step())) {
    Step begun = newest_or_first(*found, metadata_.history(id));
    const StepCoordinator* coordinator = lead_.coordinator_of(id);
    if (coordinator) begun = std::max(begun, coordinator->planned() + (coordinator->quiet() ? 0 : 1));
    if (command.set_last_step() < begun.value) {
      return refuse(fmt::format("the run cannot end at step {}, since the steps up to {} are done or under way",
                                command.set_last_step(), begun.value));
    }
  }
  if (command.has_set_last_step()) {
    const std::string why = admit_longer_run(lead_.epoch()->storage->inputs(), *found, command.set_last_step());
    if (!why.empty()) return refuse(why);
  }
  // `resume --steps` sends the last step first, and must be refused before it has changed that.
  const bool resumes = !recovers && (command.has_set_last_step() || command.set_state() != pb::Run::STOPPED);
  if (resumes && may_have_lost_its_room(lead_.config(), *found, context_.signatures)) {
    pb::Run settings = *found;
    if (command.has_set_last_step()) settings.set_last_step(command.set_last_step());
    const std::string why = admit_resumed_run(lead_.epoch()->storage->inputs(), settings);
    if (!why.empty()) return refuse(why);
  }
  pb::Run& run = *find_run(replicator.amend(), id);
  if (command.has_set_last_step()) {
    run.set_last_step(command.set_last_step());
    *run.mutable_last_step_order() = command.signed_request();
    return accept();
  }
  if (recovers) {
    recover_run(replicator.amend(), lead_.epoch()->storage->inputs(), run);
    lead_.epoch()->storage->take_inventory_soon();
  }
  // The failed step is still under way.
  lead_.epoch()->winding_down |=
      run.state() == pb::Run::FAILED && (id == replicator.opening_run() || lead_.coordinator_of(id));
  set_ordered_state(run, command.set_state());
  *run.mutable_state_order() = command.signed_request();
  run.clear_failure();
  for (pb::Run& other : *replicator.amend().mutable_runs()) {
    if (other.replaces() == id) other.clear_replaces();  // The operator's later word counts.
  }
  replicator.set_alert(failure_alert(id), "");
  return accept();
}

// The steps that were in doubt stay so.
void CommandRunner::pardon(pb::MemberEntry& member) {
  lead_.epoch()->winding_down |= !member.failed_audit().empty();  // The epoch may be waiting for that reason.
  member.clear_barred();
  member.clear_failed_audit();
}

// A hostile leader can bar any server and raise any alert, and the next leader cannot tell those from true ones.
pb::Reply CommandRunner::pardon_all() {
  pb::ClusterConfig& draft = lead_.replicator().amend();
  pb::Reply reply;
  std::string& withdrawn = *reply.mutable_message();
  for (pb::MemberEntry& member : *draft.mutable_members()) {
    if (member.barred().empty() && member.failed_audit().empty()) continue;
    withdrawn += fmt::format("Pardoned {}.\n", member.server().name());
    pardon(member);
  }
  auto& notes = *draft.mutable_notes();
  for (auto note = notes.begin(); note != notes.end();) {
    note = note->first.starts_with(kBarNote) ? notes.erase(note) : std::next(note);
  }
  for (const pb::Alert& alert : draft.alerts()) withdrawn += fmt::format("Withdrew {}\n", quote_briefly(alert.text()));
  draft.clear_alerts();
  if (const uint64_t lost = forget_lost_snapshots(draft); lost > 0)
    withdrawn += fmt::format("Withdrew the reports of {} lost snapshots.\n", lost);
  return reply;
}

}  // namespace driftwell
