#include "cluster/leader/pool_status.h"

#include <algorithm>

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

}  // namespace

pb::Reply pool_status(const Draft& draft, const RunDriver& driver, const Roster& roster, const Voters& voters,
                      Instant now) {
  std::map<ServerId, pb::ServerStatus> servers;
  if (driver.coordinator()) describe_work(driver.coordinator()->latest(), servers);
  const std::set<ServerId> with_slow_links = roster.eligibility().with_slow_links(now);

  pb::Reply reply;
  reply.set_run(draft.opening_run());
  if (const std::optional<Step> shown = draft.newest_shown()) reply.set_step(shown->value);
  for (const pb::MemberEntry& member : draft.config().members()) {
    const ServerId id = id_of(member.server());
    pb::ServerStatus& status = *reply.add_servers() = servers[id];
    status.set_name(member.server().name());
    status.set_voter(voters.has_vote(id));
    status.set_why(member.barred());
    if (const pb::DiskReport* disk = roster.disks().report_of(id)) *status.mutable_disk() = *disk;
    if (with_slow_links.contains(id)) status.set_why("its links are slow, so it gets no slices unless it is needed");
    if (roster.disks().is_slow(id)) status.set_why("its disk is slow, so it stores less");
    if (roster.disks().full_servers().contains(id)) status.set_why("its disk is full");
    if (!driver.participants().contains(id)) {
      status.set_state(roster.pending_joins().contains(id) ? pb::ServerStatus::CATCHING_UP : pb::ServerStatus::DOWN);
      if (!roster.eligibility().may_work(id)) status.set_why(roster.eligibility().explain(id, now));
    } else if (!draft.committed_plan()->parents.contains(id)) {
      status.set_state(pb::ServerStatus::CATCHING_UP);
    } else if (!member.barred().empty()) {
      status.set_state(pb::ServerStatus::BARRED);
    } else if (roster.departures().contains(id)) {
      status.set_state(pb::ServerStatus::DRAINING);
    } else {
      status.set_state(status.owned() + status.followed() > 0 ? pb::ServerStatus::WORKING : pb::ServerStatus::IDLE);
    }
  }
  return reply;
}

}  // namespace driftwell
