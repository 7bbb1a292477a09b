// The leader's answers to operators and researchers. A change is confirmed only once it is committed, and is made again
// if its epoch ends before that.
#include <fmt/format.h>

#include <algorithm>

#include "cluster/leader/leader.h"
#include "dynamics/model.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kMaxRequests = 256;
constexpr size_t kResponsesKept = 256;
constexpr size_t kMaxConfigBytes = 4 << 20;

// Why the run is senseless, or nothing.
std::string flaw(const pb::Run& run) {
  try {
    if (from_wire(run.physics()).version != kPhysicsVersion) return "the run is for another version of the physics";
    if (!run.model().empty()) Model::parse(run.model());
  } catch (const Error& error) {
    return error.what();
  }
  if (run.id() == 0 || run.model().empty() == !run.has_initial())
    return "a run needs an ID, and a model or uploaded slices";
  return "";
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

void Leader::take(const pb::Request& request) {
  const auto is_answer = [&](const pb::Response& response) { return response.id() == request.id(); };
  if (const auto old = std::find_if(responses_.begin(), responses_.end(), is_answer); old != responses_.end()) {
    return respond(request, old->reply());
  }
  const bool in_leader_epoch = !ending_ && leader_epoch_->replicator;
  if (request.command().has_status()) {
    if (in_leader_epoch && leader_epoch_->replicator->committed_plan() && has_time_for_status())
      respond(request, status());
  } else if (requests_.size() < kMaxRequests && requests_.try_emplace(request.id(), request).second &&
             in_leader_epoch) {
    carry_out(request);
  }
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

void Leader::carry_out(const pb::Request& request) {
  const std::string why_not = amend(request.command());
  if (why_not.empty()) {
    if (!request.command().has_drain() && !request.command().has_remove()) {
      leader_epoch_->replicator->when_committed([this, request] { confirm(request); });
    }
    return;
  }
  pb::Reply reply;
  reply.set_outcome(pb::Reply::REFUSED);
  reply.set_message(why_not);
  respond(request, std::move(reply));
}

void Leader::confirm(const pb::Request& request) {
  const pb::Command& command = request.command();
  const bool departure = command.has_drain() || command.has_remove();
  if (departure && departing_.contains(server_id(command.has_drain() ? command.drain() : command.remove()))) return;
  respond(request, {});
}

void Leader::respond(const pb::Request& request, pb::Reply reply) {
  pb::Datagram datagram;
  datagram.mutable_response()->set_id(request.id());
  *datagram.mutable_response()->mutable_reply() = std::move(reply);
  const ServerId asker = request.from().server();
  context_.notify(asker, datagram);
  if (requests_.erase(request.id()) == 0) return;
  responses_.push_back(datagram.response());
  if (responses_.size() > kResponsesKept) responses_.pop_front();
}

// Returns why not, or nothing.
std::string Leader::amend(const pb::Command& command) {
  LogReplicator& replicator = *leader_epoch_->replicator;
  const bool needs_run = command.has_pin() || command.has_set_state() || command.has_set_last_step();
  if (needs_run && !config().has_run()) return "the pool has no run";
  switch (command.kind_case()) {
    case pb::Command::kPin:
      return retention_policy_.pin(replicator, {command.pin().step()}, command.pin().seconds());
    case pb::Command::kExpectRun:
      replicator.amend().set_incoming_run(command.expect_run());
      return "";
    case pb::Command::kSubmit:
      return submit(command.submit());
    case pb::Command::kSetState:
      if (command.set_state() > pb::Run::STOPPED) return "a run can only be resumed, paused or stopped";
      leader_epoch_->winding_down |= config().run().state() == pb::Run::FAILED;  // The failed step is still under way.
      replicator.amend().mutable_run()->set_state(command.set_state());
      replicator.amend().mutable_run()->clear_failure();
      return "";
    case pb::Command::kSetLastStep:
      replicator.amend().mutable_run()->set_last_step(command.set_last_step());
      return "";
    case pb::Command::kDrain:
      return send_away(command.drain(), false);
    case pb::Command::kRemove:
      return send_away(command.remove(), true);
    case pb::Command::kNote:
      if (!command.note().has_value()) {
        replicator.amend().mutable_notes()->erase(command.note().key());
      } else if (config().ByteSizeLong() + command.ByteSizeLong() > kMaxConfigBytes) {
        return "the cluster configuration is full";
      } else {
        (*replicator.amend().mutable_notes())[command.note().key()] = command.note().value();
      }
      return "";
    case pb::Command::kPardon:
      if (!find_member(config(), server_id(command.pardon())))
        return fmt::format("no server is named {}", command.pardon());
      find_member(replicator.amend(), server_id(command.pardon()))->clear_barred();
      return "";
    default:
      return "the leader does not know this command";
  }
}

std::string Leader::submit(const pb::Command::Submit& submit) {
  const pb::Run& old = config().run();
  if (std::string why = flaw(submit.run()); !why.empty()) return why;
  if (old.id() == submit.run().id()) return "";
  if (old.id() != 0) {
    const bool ended = old.has_last_step() && parts_.metadata.history().end() > Step{old.last_step()};
    if (!ended && old.state() != pb::Run::STOPPED && old.state() != pb::Run::FAILED)
      return "a run is under way; stop it first";
    if (!submit.replace()) return "the pool still holds a run; export what you need, then ask to replace it";
    // The stores keep the slices of one incoming run only, so the old run would be given up for nothing.
    if (submit.run().has_initial() && config().incoming_run() != submit.run().id())
      return "another submission has displaced this one's particles; submit again";
  }
  pb::ClusterConfig& config = leader_epoch_->replicator->amend();
  *config.mutable_run() = submit.run();
  config.clear_incoming_run();
  config.clear_checkpoint();
  config.clear_next_checkpoint();
  config.clear_kept();
  config.clear_pins();
  return "";
}

std::string Leader::send_away(const std::string& name, bool for_good) {
  const ServerId id = server_id(name);
  const auto present = leader_epoch_->participants.find(id);
  if (present == leader_epoch_->participants.end()) {
    if (!find_member(config(), id) && !departing_.contains(id)) return fmt::format("no server is named {}", name);
    departing_[id].for_good |= for_good;
    return "";
  }
  Participants staying = leader_epoch_->participants;
  for (const auto& entry : departing_) staying.erase(entry.first);
  if (!can_spare(staying, id)) {
    departing_.erase(id);  // It may have been granted in an epoch that had more servers.
    return fmt::format("without {} the pool would lack a majority, or a second machine", name);
  }
  departing_[id].incarnation = present->second.incarnation();
  departing_[id].for_good |= for_good;
  return "";
}

pb::Reply Leader::status() const {
  std::map<ServerId, pb::ServerStatus> servers;
  if (leader_epoch_->coordinator) describe_work(leader_epoch_->coordinator->latest(), servers);

  pb::Reply reply;
  if (const std::optional<Step> shown = leader_epoch_->replicator->newest_shown()) reply.set_step(shown->value);
  for (const pb::MemberEntry& member : config().members()) {
    const ServerId id = id_of(member.server());
    pb::ServerStatus& status = *reply.add_servers() = servers[id];
    status.set_name(member.server().name());
    status.set_voter(is_voter(config().etcd_cluster(), id));
    status.set_why(unfit_.contains(id) ? unfit_.at(id) : member.barred());
    if (!leader_epoch_->participants.contains(id)) {
      status.set_state(pending_joins_.contains(id) ? pb::ServerStatus::CATCHING_UP : pb::ServerStatus::DOWN);
      if (benched(id)) status.set_why("its links keep failing, so it is left out for a while");
    } else if (!leader_epoch_->replicator->committed_plan()->parents.contains(id)) {
      status.set_state(pb::ServerStatus::CATCHING_UP);
    } else if (!member.barred().empty()) {
      status.set_state(pb::ServerStatus::BARRED);
    } else if (departing_.contains(id)) {
      status.set_state(pb::ServerStatus::DRAINING);
    } else {
      status.set_state(status.owned() + status.followed() > 0 ? pb::ServerStatus::WORKING : pb::ServerStatus::IDLE);
    }
  }
  return reply;
}

}  // namespace driftwell
