#include "cluster/driver/status_reporter.h"

#include <algorithm>

#include "cluster/consensus/succession.h"

namespace driftwell {
namespace {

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

std::set<ServerId> holders_in(const StepCoordinator* coordinator) {
  std::set<ServerId> holders;
  if (!coordinator) return holders;
  for (const SlicePlan& slice : coordinator->latest().plan->slices) {
    holders.insert(slice.owner);
    holders.insert(slice.backups.begin(), slice.backups.end());
  }
  return holders;
}

}  // namespace

void StatusReporter::answer(RunId run, const net::Responder& responder) {
  const bool can_answer = lead_.is_running() && lead_.replicator().committed_plan() && has_time_for_status();
  can_answer ? responder.respond(share(status(run).SerializeAsString())) : responder.refuse("it is busy");
}

// Each status describes every server. When 600 servers asked at once, the leader fell silent and was replaced.
bool StatusReporter::has_time_for_status() {
  constexpr int kMaxInASecond = 128;
  if (context_.now() - statuses_since_ >= std::chrono::seconds(1)) {
    statuses_since_ = context_.now();
    statuses_ = 0;
  }
  return ++statuses_ <= kMaxInASecond;
}

pb::Reply StatusReporter::status(RunId run) const {
  std::map<ServerId, pb::ServerStatus> servers;
  if (run == 0) run = lead_.epoch()->run;
  const StepCoordinator* coordinator = lead_.coordinator_of(run);
  if (coordinator) describe_work(coordinator->latest(), servers);
  const std::set<ServerId> workers = holders_in(lead_.coordinator());

  const std::set<ServerId> slow_links = slow_links_.spared(context_.now());
  pb::Reply reply;
  *reply.mutable_usage() = usage_.totals(lead_.config());
  reply.set_described_run(run);
  // Only the leader knows of this wait. Most checks are over before anybody would notice one.
  if (coordinator && coordinator->holds_commits() &&
      context_.now() - coordinator->last_progress() > context_.suspicion_timeout) {
    reply.set_message("the pool is checking that no two particles of its first step share an ID");
  }
  reply.set_run(lead_.replicator().opening_run());
  if (const std::optional<Step> shown = lead_.replicator().newest_shown()) reply.set_step(shown->value);
  for (const pb::MemberEntry& member : lead_.config().members()) {
    const ServerId id = id_of(member.server());
    pb::ServerStatus& status = *reply.add_servers() = servers[id];
    status.set_name(member.server().name());
    status.set_voter(is_voter(lead_.config(), id));
    status.set_process(lead_.participants().contains(id)
                           ? lead_.participants().at(id).incarnation()
                           : departures_.process_outside(id, context_.now(), context_.suspicion_timeout));
    status.set_why(member.barred());
    if (const pb::DiskReport* disk = disks_.report_of(id)) *status.mutable_disk() = *disk;
    if (slow_links.contains(id)) status.set_why("its link is slow, so it works only if it is needed");
    if (lead_.participants().contains(id) && lead_.participants().at(id).has_old_cpu()) {
      status.set_why("its CPU lacks AVX2 or FMA, so it works only if it is needed");
    }
    if (disks_.is_slow(id)) status.set_why("its disk is slow, so it stores less");
    if (disks_.full_servers().contains(id)) status.set_why("its disk is full");
    if (!member.failed_audit().empty()) status.set_why("it has failed an audit: " + member.failed_audit());
    if (!lead_.participants().contains(id)) {
      status.set_state(joins_.pending().contains(id) ? pb::ServerStatus::CATCHING_UP : pb::ServerStatus::DOWN);
      if (!health_.eligibility().may_work(id)) status.set_why(health_.eligibility().explain(id, context_.now()));
    } else if (!lead_.replicator().committed_plan()->parents.contains(id)) {
      status.set_state(pb::ServerStatus::CATCHING_UP);
    } else if (!member.barred().empty()) {
      status.set_state(pb::ServerStatus::BARRED);
    } else if (departures_.contains(id)) {
      status.set_state(pb::ServerStatus::DRAINING);
    } else {
      const bool works = workers.contains(id) || lead_.has_side_work(id);
      status.set_state(works ? pb::ServerStatus::WORKING : pb::ServerStatus::IDLE);
    }
  }
  return reply;
}

}  // namespace driftwell
