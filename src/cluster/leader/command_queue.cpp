#include "cluster/leader/command_queue.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/common/log_text.h"
#include "cluster/leader/alert_text.h"
#include "cluster/leader/disk_budget.h"
#include "cluster/leader/physics_support.h"
#include "cluster/leader/pool_status.h"
#include "cluster/leader/replay_list.h"
#include "cluster/leader/run_list.h"
#include "cluster/state/config_check.h"

namespace driftwell {
namespace {

constexpr Duration kTimeToCutLinks = std::chrono::seconds(2);  // To a server that has been revoked.
constexpr size_t kMaxRequests = 256;
constexpr size_t kMaxReadBarriers = 4096;  // An honest server waits for one at a time.
// Each costs every server a small write, so clients that ask for missing steps must not be able to cause many.
constexpr std::chrono::milliseconds kReadBarrierEvery(250);
constexpr size_t kMaxConfigBytes = 4 << 20;

}  // namespace

void CommandQueue::begin_term(const Log& log, Draft& draft) {
  log_ = &log;
  draft_ = &draft;
  carried_out_.clear();
}

void CommandQueue::begin_epoch(RunDriver& driver) {
  driver_ = &driver;
  tick();
  for (const auto& entry : std::map(requests_)) carry_out(entry.second);
}

void CommandQueue::tick() {
  issue_read_barrier();
  for (const uint64_t id : std::set(departures_)) {
    const pb::Request request = requests_.at(id);
    if (std::optional<pb::Reply> reply = roster_.departures().outcome(request.command()))
      respond(request, std::move(*reply));
  }
}

void CommandQueue::stop() {
  for (const auto& [id, responder] : std::exchange(responders_, {})) responder.refuse("it no longer leads");
  for (const auto& [id, responder] : std::exchange(read_barriers_, {})) responder.refuse("it no longer leads");
}

void CommandQueue::take(const pb::Request& request, const net::Responder& responder) {
  if (request.command().has_status()) {
    const bool can_answer = is_running() && draft_->committed_plan() && has_time_for_status();
    return can_answer
               ? responder.respond(
                     share(pool_status(*draft_, *driver_, roster_, log_->voters(), context_.now()).SerializeAsString()))
               : responder.refuse("it is busy");
  }
  if (request.command().has_read_barrier()) {
    if (read_barriers_.size() >= kMaxReadBarriers) return responder.refuse("it is busy");
    read_barriers_[request.id()] = responder;
    return issue_read_barrier();
  }
  // A revocation renews the generation at any stage, since the attack may be what keeps an epoch from opening.
  awaits_new_generation(request.command());
  if (requests_.size() >= kMaxRequests) return responder.refuse("it has too many commands to carry out");
  responders_[request.id()] = responder;
  if (requests_.try_emplace(request.id(), request).second && is_running()) carry_out(request);
}

// One entry serves all who are waiting. It takes etcd and a quorum to show it, so a leader that has been replaced
// without knowing it cannot vouch for its old state.
void CommandQueue::issue_read_barrier() {
  if (!is_running() || read_barriers_.empty() || context_.now() < next_read_barrier_) return;
  next_read_barrier_ = context_.now() + kReadBarrierEvery;
  std::vector<uint64_t> ids;
  for (const auto& entry : read_barriers_) ids.push_back(entry.first);
  const auto answer = [this, ids = std::move(ids)] {
    pb::Reply reply;
    reply.set_generation(log_->head().generation());
    reply.set_index(log_->shown());
    const SharedBytes body = share(reply.SerializeAsString());
    for (const uint64_t id : ids) {
      if (const auto waiting = read_barriers_.extract(id)) waiting.mapped().respond(body);
    }
  };
  draft_->when_committed(answer);
}

// Each status describes every server. When 600 servers asked at once, the leader fell silent and was replaced.
bool CommandQueue::has_time_for_status() {
  constexpr int kMaxInASecond = 128;
  if (context_.now() - statuses_since_ >= std::chrono::seconds(1)) {
    statuses_since_ = context_.now();
    statuses_ = 0;
  }
  return ++statuses_ <= kMaxInASecond;
}

// Answers the request if it is not allowed. The verdict is kept, because a signature can be used only once, and the
// request may have to be carried out again in the next generation.
bool CommandQueue::authorize(const pb::Request& request) {
  if (!context_.options.authorize) return true;
  if (!verdicts_.contains(request.id())) {
    verdicts_[request.id()] = context_.options.authorize(request.command(), request.from().server(), config());
  }
  const CommandVerdict& verdict = verdicts_.at(request.id());
  if (verdict.outcome == pb::Reply::DONE) {
    if (verdict.amend) verdict.amend(draft_->amend());
    return true;
  }
  pb::Reply reply;
  reply.set_outcome(verdict.outcome);
  reply.set_message(verdict.why);
  respond(request, std::move(reply));
  return false;
}

// Forged messages can spoil etcd or the servers' copies of the log, in ways that none of them notices. So
// the revocation of a lab or a server is carried out in a new generation, which begins once the links to it have been
// cut.
bool CommandQueue::awaits_new_generation(const pb::Command& command) {
  if (!command.has_note()) return false;
  const auto record = context_.signatures.read_note(command.note().key(), command.note().value());
  if (!record || !record->revoked() || record->kind() == pb::AccessRecord::TOKEN) return false;
  if (has_renewed_for_.try_emplace({command.note().key(), record->serial()}, false).first->second) return false;
  // One renewal serves all that have come so far. The later ones wait for the next, or no epoch would ever open.
  if (std::exchange(is_renewal_due_, true)) return true;
  context_.clock.after(kTimeToCutLinks, lifetime_.guard([this, served = has_renewed_for_] {
    for (const auto& entry : served) has_renewed_for_[entry.first] = true;
    is_renewal_due_ = false;
    metadata_.forget_finished();
    renew_();
  }));
  return true;
}

void CommandQueue::carry_out(const pb::Request& request, bool has_fresh_disk_reports) {
  if (carried_out_.contains(request.id()) || !authorize(request) || awaits_new_generation(request.command())) return;
  pb::Command command = request.command();
  if (command.has_signed_request() && verdicts_.contains(request.id())) {
    command.mutable_signed_request()->set_signer_record(verdicts_.at(request.id()).signer_record);
  }
  pb::Reply reply = amend_as_others_allow(command);
  if (reply.outcome() == pb::Reply::REFUSED) {
    const bool needs_room = command.has_submit() || command.has_expect_run();
    if (!needs_room || has_fresh_disk_reports) return respond(request, std::move(reply));
    // The operator may just have made room. Every server reports its disk when it acknowledges an entry.
    return draft_->when_committed([this, request] {
      if (!is_running() || !requests_.contains(request.id())) return;  // The next epoch carries it out.
      roster_.review_disks(config(), driver_->participants());
      carry_out(request, true);
    });
  }
  if (request.command().has_drain() || request.command().has_remove()) return void(departures_.insert(request.id()));
  carried_out_.insert(request.id());
  draft_->when_committed([this, request, reply] { respond(request, reply); });
}

void CommandQueue::respond(const pb::Request& request, pb::Reply reply) {
  const uint64_t id = request.id();
  if (const auto responder = responders_.extract(id)) responder.mapped().respond(share(reply.SerializeAsString()));
  verdicts_.erase(id);
  carried_out_.erase(id);
  departures_.erase(id);
  requests_.erase(id);
}

// A command that is valid by itself may have been overtaken, by a later one or by the revocation of its signer.
pb::Reply CommandQueue::amend_as_others_allow(const pb::Command& command) {
  const bool is_checked = command.has_submit() || command.has_delete_run() || command.has_set_state() ||
                          command.has_set_last_step() || command.has_note();
  if (!is_checked) return amend(command);
  pb::ClusterConfig before = config();
  pb::Reply reply = amend(command);
  const std::string why = check_config(before, config(), context_.signatures);
  if (why.empty()) return reply;
  draft_->amend() = std::move(before);
  return refuse(why);
}

pb::Reply CommandQueue::write_note(const pb::Command::Note& note) {
  Draft& draft = *draft_;
  if (!note.has_value()) {
    draft.amend().mutable_notes()->erase(note.key());
    return accept();
  }
  const std::optional<pb::AccessRecord> record = context_.signatures.read_note(note.key(), note.value());
  const bool is_revocation = record && record->revoked();  // Filling the configuration must not prevent one.
  if (!is_revocation && config().ByteSizeLong() + note.ByteSizeLong() > kMaxConfigBytes) {
    return refuse("the cluster configuration is full");
  }
  (*draft.amend().mutable_notes())[note.key()] = note.value();
  if (!is_revocation || record->kind() == pb::AccessRecord::TOKEN) return accept();

  return accept(driver_->rebuild_config());
}

pb::Reply CommandQueue::amend(const pb::Command& command) {
  Draft& draft = *draft_;
  const RetentionInputs inputs = driver_->storage()->inputs();
  pb::Retention retention = config().retention();
  switch (command.kind_case()) {
    case pb::Command::kPin:
    case pb::Command::kSetState:
    case pb::Command::kSetLastStep:
      return amend_run(command);
    case pb::Command::kUnpin:
      remove_pins(retention, inputs, command.run(), command.unpin());
      draft.set_retention(std::move(retention));
      if (waits_for_replay(config(), command)) stop_waiting_for_replay(draft.amend(), command);
      return accept();
    case pb::Command::kReplay:
      return request_replay(draft.amend(), inputs, command);
    case pb::Command::kExpectRun:
      if (std::string why = why_run_cannot_fit(retention, inputs, command.particles(), 0); !why.empty()) {
        return refuse(why);
      }
      if (!find_run(config(), command.expect_run())) expect_upload(retention, inputs, command.expect_run());
      draft.set_retention(std::move(retention));
      return accept();
    case pb::Command::kSubmit: {
      const std::string lack = lack_of_version(driver_->participants(), command.submit().run().physics().version());
      return lack.empty() ? submit_run(draft.amend(), inputs, command) : refuse(lack);
    }
    case pb::Command::kDeleteRun:
      if (command.run() == 0) return refuse("name the run to delete");
      return delete_run(draft.amend(), inputs.histories, command.run(), command.signed_request());
    case pb::Command::kDrain:
    case pb::Command::kRemove:
      return roster_.departures().begin(command, config(), driver_->participants());
    case pb::Command::kNote:
      return write_note(command.note());
    case pb::Command::kPardon:
      if (!find_member(config(), server_id(command.pardon()))) {
        return refuse(fmt::format("no server is named {}", command.pardon()));
      }
      find_member(draft.amend(), server_id(command.pardon()))->clear_barred();
      return accept();
    case pb::Command::kPardonAll:
      return pardon_all();
    default:
      return refuse("the leader does not know this command");
  }
}

pb::Reply CommandQueue::amend_run(const pb::Command& command) {
  Draft& draft = *draft_;
  const RunId id = command.run() != 0 ? command.run() : default_run(config(), metadata_.histories()).id();
  const pb::Run* found = find_run(config(), id);
  if (!found) return refuse(command.run() != 0 ? "the run has been deleted" : "the pool has no run");
  if (command.has_pin()) {
    pb::Retention retention = config().retention();
    const pb::Run& source = run_with_step(config(), *found, {command.pin().step()});
    pb::Reply reply = reply_to_pin(retention, driver_->storage()->inputs(), source, command.pin());
    draft.set_retention(std::move(retention));
    return reply;
  }

  if (found->hidden()) return refuse("the run has been deleted");
  if (command.set_state() > pb::Run::STOPPED) return refuse("a run can only be resumed, paused or stopped");
  pb::Run& run = *find_run(draft.amend(), id);
  if (command.has_set_last_step()) {
    run.set_last_step(command.set_last_step());
    *run.mutable_last_step_order() = command.signed_request();
    return accept();
  }
  // The failed step is still under way.
  if (run.state() == pb::Run::FAILED && id == draft.opening_run()) driver_->wind_down();
  run.set_state(command.set_state());
  *run.mutable_state_order() = command.signed_request();
  run.clear_failure();
  draft.set_alert(failure_alert(id), "");
  return accept();
}

// A hostile leader can bar any server and raise any alert, and the next leader cannot tell those from true ones.
pb::Reply CommandQueue::pardon_all() {
  pb::ClusterConfig& draft = draft_->amend();
  pb::Reply reply;
  std::string& withdrawn = *reply.mutable_message();
  for (pb::MemberEntry& member : *draft.mutable_members()) {
    if (!member.barred().empty()) withdrawn += fmt::format("Pardoned {}.\n", member.server().name());
    member.clear_barred();
  }
  for (const pb::Alert& alert : draft.alerts()) withdrawn += fmt::format("Withdrew {}\n", quote_briefly(alert.text()));
  draft.clear_alerts();
  return reply;
}

}  // namespace driftwell
