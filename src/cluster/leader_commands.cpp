// The leader's answers to operators and researchers. A change is confirmed only once it is committed, and is made again
// if its epoch ends before that.
#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/accuracy_marks.h"
#include "cluster/catalog/alert_text.h"
#include "cluster/catalog/bars.h"
#include "cluster/catalog/config_check.h"
#include "cluster/catalog/former_members.h"
#include "cluster/catalog/physics_support.h"
#include "cluster/catalog/replies.h"
#include "cluster/catalog/run_list.h"
#include "cluster/consensus/revocations.h"
#include "cluster/leader.h"
#include "cluster/repair/config_rebuild.h"
#include "cluster/repair/recheck.h"
#include "cluster/repair/replay_list.h"
#include "cluster/retention/submission.h"

namespace driftwell {
namespace {

constexpr Duration kTimeToCutLinks = std::chrono::seconds(2);  // To a server that has been revoked.
constexpr size_t kMaxRequests = 256;
constexpr size_t kMaxReadBarriers = 4096;  // An honest server waits for one at a time.
// Each costs every server a small write, so clients that ask for missing steps must not be able to cause many.
constexpr std::chrono::milliseconds kReadBarrierEvery(250);
constexpr size_t kMaxConfigBytes = 4 << 20;

// Removals and revocations are not among these, since they may be the only way to get a second machine back.
bool is_order_about_a_run(const pb::Command& command) {
  return command.has_submit() || command.has_delete_run() || command.has_set_state() || command.has_set_last_step();
}

// Whether a deletion was meant for a replaced run that the operator has brought back since.
bool has_come_back(const pb::ClusterConfig& config, const pb::Command& deletion) {
  const RunId replacement = deletion.expected_settings().replaced_by();
  const pb::Run* run = find_run(config, deletion.run());
  return replacement != 0 && run && (!run->hidden() || (is_recoverable(*run) && run->replaced_by() != replacement));
}

// Whether the participants share one machine, although the pool has another.
bool lacks_second_machine(const pb::ClusterConfig& config, const Participants& participants) {
  const std::string& machine = participants.begin()->second.server().machine();
  const auto is_here = [&](const auto& entry) { return entry.second.server().machine() == machine; };
  const auto is_away = [&](const pb::MemberEntry& member) {
    return !participants.contains(id_of(member.server())) && member.server().machine() != machine;
  };
  return std::ranges::all_of(participants, is_here) && std::ranges::any_of(config.members(), is_away);
}

// A forced revocation enters the servers' configurations before any leader has carried it out.
bool repeats_a_revocation(const pb::ClusterConfig& config, const pb::Command::Note& note,
                          const pb::AccessRecord& record, Signatures& signatures) {
  const auto listed = config.notes().find(note.key());
  const auto earlier = listed == config.notes().end() ? std::nullopt : signatures.read_note(note.key(), listed->second);
  return earlier && earlier->revoked() && !may_have_dropped_members(config, record) &&
         revoked_members(config, signatures).empty();
}

std::map<RunId, uint64_t> newest_steps(const pb::ClusterConfig& config, const Histories& histories) {
  std::map<RunId, uint64_t> steps;
  for (const auto& entry : ends_of_use(config)) {
    const pb::Run* run = find_run(config, entry.first);
    if (run) steps[run->id()] = newest_or_first(*run, history_of(histories, run->id())).value;
  }
  return steps;
}

void describe_work(const Planned& planned, std::map<ServerId, pb::ServerStatus>& servers) {
  const auto count_of = [&](SliceId id) { return planned.counts.contains(id) ? planned.counts.at(id) : 0; };
  double total = 0;
  for (const SlicePlan& slice : planned.plan->slices) total += static_cast<double>(count_of(slice.id));
  total = std::max(total, 1.0);

  double before = 0;
  ServerId last_owner = 0;
  for (const SlicePlan& slice : planned.plan->slices) {
    pb::ServerStatus& owner = servers[slice.owner];
    owner.set_owned(owner.owned() + 1);
    owner.set_particles(owner.particles() + count_of(slice.id));
    if (std::exchange(last_owner, slice.owner) != slice.owner) owner.add_ranges()->set_from(before / total);
    before += static_cast<double>(count_of(slice.id));
    owner.mutable_ranges()->rbegin()->set_to(before / total);
    for (const ServerId backup : slice.backups) servers[backup].set_followed(servers[backup].followed() + 1);
  }
  for (const auto& entry : planned.plan->parents) servers[entry.second].set_relay(true);
  for (const auto& [id, workload] : planned.workloads) {
    servers[id].set_busy_s(workload.busy_s);
    servers[id].set_speed(workload.speed);
  }
}

}  // namespace

void Leader::take(const pb::Request& request, const net::Responder& responder, net::Cancellation& cancellation) {
  const bool is_running = stage_ == Stage::running;
  if (request.command().has_status()) {
    const bool can_answer = is_running && leader_epoch_->replicator->committed_plan() && has_time_for_status();
    return can_answer ? responder.respond(share(status().SerializeAsString())) : responder.refuse("it is busy");
  }
  if (request.command().has_read_barrier()) {
    if (read_barriers_.size() >= kMaxReadBarriers) return responder.refuse("it is busy");
    read_barriers_[request.id()] = responder;
    return issue_read_barrier();
  }
  if (!has_place_for(request.command())) return responder.refuse("it has too many commands to carry out");
  responders_[request.id()] = responder;
  if (requests_.try_emplace(request.id(), request).second && is_running) carry_out(request);
  // The order stands in the configuration, so the request is kept only for as long as somebody waits for its answer.
  if (is_departure(request.command()))
    cancellation.on_cancel(lifetime_.guard([this, id = request.id()] { forget_request(id); }));
}

// Other commands end with the next append. Departures can take hours, so they have places of their own.
bool Leader::has_place_for(const pb::Command& command) const {
  const auto is_alike = [&](const auto& entry) {
    return is_departure(entry.second.command()) == is_departure(command);
  };
  const size_t places = kMaxRequests + (is_departure(command) ? config().members().size() : 0);
  return std::cmp_less(std::ranges::count_if(requests_, is_alike), places);
}

// One append serves all who are waiting. Only a majority can commit it, so a leader that has been replaced without
// knowing it cannot vouch for its old state. If the epoch ends first, the next one issues another.
void Leader::issue_read_barrier() {
  if (stage_ != Stage::running || read_barriers_.empty() || context_.now() < next_read_barrier_) return;
  next_read_barrier_ = context_.now() + kReadBarrierEvery;
  std::vector<uint64_t> ids;
  for (const auto& entry : read_barriers_) ids.push_back(entry.first);
  const auto answer = [this, ids = std::move(ids)] {
    pb::Reply reply;
    reply.set_epoch(epoch_.value);
    reply.set_append(leader_epoch_->replicator->committed_number());
    const SharedBytes body = share(reply.SerializeAsString());
    for (const uint64_t id : ids) {
      if (const auto waiting = read_barriers_.extract(id)) waiting.mapped().respond(body);
    }
  };
  leader_epoch_->replicator->when_committed(answer);
}

// Each status describes every server. When 600 servers asked at once, the leader fell silent and was replaced.
bool Leader::has_time_for_status() {
  constexpr int kMaxInASecond = 128;
  if (context_.now() - statuses_since_ >= std::chrono::seconds(1)) {
    statuses_since_ = context_.now();
    statuses_ = 0;
  }
  return ++statuses_ <= kMaxInASecond;
}

// Answers the request if it is not allowed. The verdict is kept, because a signature can be used only once, and the
// request may have to be carried out again in the next epoch.
bool Leader::authorize(const pb::Request& request) {
  if (!context_.options.authorize) return true;
  if (!verdicts_.contains(request.id())) {
    verdicts_[request.id()] = context_.options.authorize(request.command(), request.from().server(), config());
  }
  const CommandVerdict& verdict = verdicts_.at(request.id());
  if (verdict.outcome == pb::Reply::DONE) {
    if (verdict.amend) verdict.amend(leader_epoch_->replicator->amend());
    return true;
  }
  pb::Reply reply;
  reply.set_outcome(verdict.outcome);
  reply.set_message(verdict.why);
  respond(request, std::move(reply));
  return false;
}

// Forged messages can leave an epoch stuck, or make servers ignore its changes, in ways that none of them notices. So
// the revocation of a lab or a server is carried out in a new epoch, which opens once the links to it have been cut.
bool Leader::awaits_new_epoch(const pb::Command& command) {
  if (!command.has_note()) return false;
  const auto record = context_.signatures.read_note(command.note().key(), command.note().value());
  if (!record || !record->revoked() || record->kind() == pb::AccessRecord::TOKEN) return false;
  const auto [entry, is_new] = has_reopened_for_.try_emplace({command.note().key(), record->serial()}, false);
  if (is_new) {
    context_.clock.after(kTimeToCutLinks, lifetime_.guard([this, entry = entry] {
      entry->second = true;
      parts_.metadata.forget_finished();
      reopen("a lab or a server was revoked");
    }));
  }
  return !entry->second;
}

void Leader::carry_out(const pb::Request& request, bool has_fresh_disk_reports) {
  if (is_order_about_a_run(request.command()) && lacks_second_machine(config(), leader_epoch_->participants)) {
    pb::Reply wait;
    wait.set_outcome(pb::Reply::UNAVAILABLE);
    wait.set_message("an order must be stored on two machines, and only one is here");
    return respond(request, std::move(wait));
  }
  if (!authorize(request) || awaits_new_epoch(request.command())) return;
  pb::Command command = request.command();
  if (command.has_signed_request() && verdicts_.contains(request.id())) {
    command.mutable_signed_request()->set_signer_record(verdicts_.at(request.id()).signer_record);
  }
  pb::Reply reply = amend_as_others_allow(command);
  if (reply.outcome() == pb::Reply::REFUSED) {
    const bool needs_room = command.has_submit() || command.has_expect_run();
    if (!needs_room || has_fresh_disk_reports) return respond(request, std::move(reply));
    // The operator may just have made room. Every server reports its disk when it acknowledges an append.
    return leader_epoch_->replicator->when_committed([this, request] {
      if (!in_epoch()) return;  // The next epoch carries it out.
      review_disks(leader_epoch_->participants);
      carry_out(request, true);
    });
  }
  if (is_departure(request.command())) return;  // `confirm` answers these.
  leader_epoch_->replicator->when_committed([this, request, reply] { respond(request, reply); });
}

void Leader::respond(const pb::Request& request, pb::Reply reply) {
  const auto responder = responders_.find(request.id());
  if (responder != responders_.end()) responder->second.respond(share(reply.SerializeAsString()));
  forget_request(request.id());
}

void Leader::forget_request(uint64_t id) {
  responders_.erase(id);
  verdicts_.erase(id);
  requests_.erase(id);
}

// A command that is valid by itself may have been overtaken, by a later one or by the revocation of its signer.
pb::Reply Leader::amend_as_others_allow(const pb::Command& command) {
  const bool is_checked = command.has_submit() || command.has_delete_run() || command.has_set_state() ||
                          command.has_set_last_step() || command.has_note();
  if (!is_checked) return amend(command);
  pb::ClusterConfig before = config();
  pb::Reply reply = amend(command);
  const std::string why = check_config(before, config(), context_.signatures);
  if (why.empty()) return reply;
  leader_epoch_->replicator->amend() = std::move(before);
  return refuse(why);
}

pb::Reply Leader::write_note(const pb::Command::Note& note) {
  LogReplicator& replicator = *leader_epoch_->replicator;
  if (!note.has_value()) {
    replicator.amend().mutable_notes()->erase(note.key());
    return accept();
  }
  const std::optional<pb::AccessRecord> record = context_.signatures.read_note(note.key(), note.value());
  const bool is_revocation = record && record->revoked();  // Filling the configuration must not prevent one.
  size_t bytes = config().ByteSizeLong() + note.ByteSizeLong();
  for (const auto& deletion : config().deletions()) bytes -= deletion.second.ByteSizeLong();  // Nobody can remove them.
  if (!is_revocation && bytes > kMaxConfigBytes) {
    return refuse("the cluster configuration is full");
  }
  const bool is_repeated = is_revocation && repeats_a_revocation(config(), note, *record, context_.signatures);
  (*replicator.amend().mutable_notes())[note.key()] = note.value();
  if (!is_revocation || record->kind() == pb::AccessRecord::TOKEN) return accept();

  const bool ends_a_membership =
      record->kind() != pb::AccessRecord::ALERT && !is_repeated && may_have_been_member(config(), *record);
  const std::string message = rebuild_config();
  if (ends_a_membership)
    note_unconfirmed_steps(replicator.amend(), newest_steps(config(), parts_.metadata.histories()));
  return accept(message);
}

std::string Leader::rebuild_config() {
  context_.event("configuration rebuilt");
  const bool had_failed = active_run(config()).state() == pb::Run::FAILED;
  std::string message = driftwell::rebuild_config(leader_epoch_->replicator->amend(), leader_epoch_->storage->inputs(),
                                                  parts_.metadata.floor(), context_.signatures);
  forget_unawaited_drains();
  // The epoch chose where to start by the holds that it found, and a step that has failed is still under way.
  const bool was_blocked = !leader_epoch_->recovery_point.blocked_reason.why.empty() && !stepping();
  leader_epoch_->winding_down |= was_blocked || (had_failed && active_run(config()).state() != pb::Run::FAILED);
  return message;
}

pb::Reply Leader::amend(const pb::Command& command) {
  LogReplicator& replicator = *leader_epoch_->replicator;
  const RetentionInputs inputs = leader_epoch_->storage->inputs();
  pb::Retention retention = config().retention();
  switch (command.kind_case()) {
    case pb::Command::kPin:
    case pb::Command::kSetState:
    case pb::Command::kSetLastStep:
      return amend_run(command);
    case pb::Command::kUnpin:
      if (is_late_release(config(), command)) return refuse("the step has been pinned again since");
      remove_pins(retention, inputs, command.run(), command.unpin());
      replicator.set_retention(std::move(retention));
      if (waits_for_replay(config(), command)) stop_waiting_for_replay(replicator.amend(), command);
      return accept();
    case pb::Command::kReplay:
      return request_replay(replicator.amend(), inputs, command);
    case pb::Command::kRecheck:
      return command.recheck() ? begin_recheck(replicator.amend(), inputs, command.run())
                               : call_off_recheck(replicator.amend(), command.run());
    case pb::Command::kExpectRun: {
      if (find_run(config(), command.expect_run())) return accept();
      const std::string why = expect_upload(retention, inputs, command);
      replicator.set_retention(std::move(retention));
      return why.empty() ? accept() : refuse(why);
    }
    case pb::Command::kSubmit: {
      const std::string lack = lack_of_version(leader_epoch_->participants, command.submit().run().physics().version());
      return lack.empty() ? submit_run(replicator.amend(), inputs, command) : refuse(lack);
    }
    case pb::Command::kDeleteRun:
      if (command.run() == 0) return refuse("name the run to delete");
      if (has_come_back(config(), command)) return refuse("the run has been brought back meanwhile");
      return delete_run(replicator.amend(), inputs.histories, command.run(), command.signed_request());
    case pb::Command::kDrain:
    case pb::Command::kRemove:
      return send_away(command);
    case pb::Command::kNote:
      return write_note(command.note());
    case pb::Command::kPardon:
      if (!find_member(config(), server_id(command.pardon()))) {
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

pb::Reply Leader::amend_run(const pb::Command& command) {
  LogReplicator& replicator = *leader_epoch_->replicator;
  const RunId id = command.run() != 0 ? command.run() : default_run(config(), parts_.metadata.histories()).id();
  const pb::Run* found = find_run(config(), id);
  if (!found) return refuse(command.run() != 0 ? "the run has been deleted" : "the pool has no run");
  if (command.has_pin()) {
    pb::Retention retention = config().retention();
    const pb::Run& source = run_with_step(config(), *found, {command.pin().step()});
    pb::Reply reply = reply_to_pin(retention, leader_epoch_->storage->inputs(), source, command.pin());
    replicator.set_retention(std::move(retention));
    return reply;
  }

  const bool recovers = is_recoverable(*found) && command.has_set_state();
  if (found->hidden() && !recovers) return refuse("the run has been deleted");
  if (command.set_state() > pb::Run::STOPPED) return refuse("a run can only be resumed, paused or stopped");
  // Steps that are under way will be committed, so the run could not stop before them. One more may be in planning.
  if (command.has_set_last_step() && (!found->has_last_step() || command.set_last_step() < found->last_step())) {
    Step begun = newest_or_first(*found, parts_.metadata.history(id));
    const StepCoordinator* coordinator = id == replicator.opening_run() ? leader_epoch_->coordinator.get() : nullptr;
    if (coordinator) begun = std::max(begun, coordinator->planned() + (coordinator->quiet() ? 0 : 1));
    if (command.set_last_step() < begun.value) {
      return refuse(fmt::format("the run cannot end at step {}, since the steps up to {} are done or under way",
                                command.set_last_step(), begun.value));
    }
  }
  pb::Run& run = *find_run(replicator.amend(), id);
  if (command.has_set_last_step()) {
    run.set_last_step(command.set_last_step());
    *run.mutable_last_step_order() = command.signed_request();
    return accept();
  }
  if (recovers) {
    recover_run(replicator.amend(), leader_epoch_->storage->inputs(), run);
    leader_epoch_->storage->take_inventory_soon();
  }
  // The failed step is still under way.
  leader_epoch_->winding_down |= run.state() == pb::Run::FAILED && id == replicator.opening_run();
  set_ordered_state(run, command.set_state());
  *run.mutable_state_order() = command.signed_request();
  run.clear_failure();
  for (pb::Run& other : *replicator.amend().mutable_runs()) {
    if (other.replaces() == id) other.clear_replaces();  // The operator's later word counts.
  }
  replicator.set_alert(failure_alert(id), "");
  return accept();
}

pb::Reply Leader::status() const {
  std::map<ServerId, pb::ServerStatus> servers;
  if (leader_epoch_->coordinator) describe_work(leader_epoch_->coordinator->latest(), servers);

  const std::set<ServerId> slow_links = slow_links_.spared(context_.now());
  pb::Reply reply;
  reply.set_run(leader_epoch_->replicator->opening_run());
  if (const std::optional<Step> shown = leader_epoch_->replicator->newest_shown()) reply.set_step(shown->value);
  for (const pb::MemberEntry& member : config().members()) {
    const ServerId id = id_of(member.server());
    pb::ServerStatus& status = *reply.add_servers() = servers[id];
    status.set_name(member.server().name());
    status.set_voter(is_voter(config(), id));
    status.set_why(member.barred());
    if (const pb::DiskReport* disk = disks_.report_of(id)) *status.mutable_disk() = *disk;
    if (slow_links.contains(id)) status.set_why("its link is slow, so it works only if it is needed");
    if (disks_.is_slow(id)) status.set_why("its disk is slow, so it stores less");
    if (disks_.full_servers().contains(id)) status.set_why("its disk is full");
    if (!member.failed_audit().empty()) status.set_why("it has failed an audit: " + member.failed_audit());
    if (!leader_epoch_->participants.contains(id)) {
      status.set_state(pending_joins_.contains(id) ? pb::ServerStatus::CATCHING_UP : pb::ServerStatus::DOWN);
      if (!health_.eligibility().may_work(id)) status.set_why(health_.eligibility().explain(id, context_.now()));
    } else if (!leader_epoch_->replicator->committed_plan()->parents.contains(id)) {
      status.set_state(pb::ServerStatus::CATCHING_UP);
    } else if (!member.barred().empty()) {
      status.set_state(pb::ServerStatus::BARRED);
    } else if (departures_.contains(id)) {
      status.set_state(pb::ServerStatus::DRAINING);
    } else {
      status.set_state(status.owned() + status.followed() > 0 ? pb::ServerStatus::WORKING : pb::ServerStatus::IDLE);
    }
  }
  return reply;
}

}  // namespace driftwell
