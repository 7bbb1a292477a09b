#include "cluster/commit_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/catalog/config_check.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/member_key.h"
#include "cluster/retention/floor.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// An election takes the longest history, so a member that is away may bring back a commit that no other has.
bool has_every_member(const Plan& plan, const pb::ClusterConfig& config) {
  return std::ranges::all_of(
      config.members(), [&](const pb::MemberEntry& member) { return plan.parents.contains(id_of(member.server())); });
}

// For a run of which this epoch takes no steps. Its holds reach beyond its history, for the sake of steps under way.
// What earlier epochs have stored there is not committed, and may fill the very room for which the run waits.
void let_uncommitted_steps_go(Retention& retention, const pb::Run& run, Step end) {
  const Step last = end.value > run.first_step() ? end - 1 : Step{run.first_step()};
  for (StepRange& held : retention.runs.at(run.id()).held) held.last = std::min(held.last, last);
}

}  // namespace

void CommitFollower::accepted() {
  // The view must have the new commits' numbers before this server acknowledges them. LatestRegister relies on that.
  if (parts_.publisher.has_new_commits()) publish();
}

void CommitFollower::committed(const pb::Append& append) {
  const pb::ClusterConfig& config = *metadata_.config();
  const std::map<RunId, Step> ends = history_ends(append, config);
  // Every epoch begins with a new configuration, and only a new one raises the floor.
  const bool is_new = std::exchange(retained_, metadata_.config()) != metadata_.config();
  parts_.publisher.take_commit(append.number(), ends);
  parts_.retention_window.keep_only(ends, context_.now());
  for (const auto& [run, end] : ends)
    parts_.retention_window.shown(run, history_of(parts_.publisher.draft().histories, run), context_.now());
  const Version stored = from_wire(append.stored());
  if (is_new) {
    Retention retention = retention_for(config, stored);
    const pb::Run& run = active_run(config);
    if (run.id() != 0 && run.id() == session()->blocked_run() && has_every_member(*session()->plan(), config))
      let_uncommitted_steps_go(retention, run, ends.at(run.id()));
    parts_.store_worker.retain(std::move(retention));
  } else {
    parts_.store_worker.retain_with(stored);
  }
  if (append.has_stored() && append.stored().step() + 1 >= append.history_end()) session()->clear_blocked_reason();
  publish();
}

// The store keeps the holds of a committed configuration, and this server's floor.
Retention CommitFollower::retention_for(const pb::ClusterConfig& committed, const Version& stored) const {
  Retention retention = store_retention(committed, stored);
  add_floors(retention, metadata_.floor(), committed, metadata_.histories());
  return retention;
}

void CommitFollower::make_room(ServerId from, const pb::ClusterConfig& config) {
  const std::string why = check_runs(metadata_.committed_config(), config, context_.signatures);
  if (why.empty()) return parts_.store_worker.retain(retention_for(config, {}));
  spdlog::warn("Refused the cluster configuration in a redirect from {}: {}", name_and_lab(*metadata_.config(), from),
               why);
  context_.event("configuration refused");
}

void CommitFollower::publish() {
  parts_.heartbeats.review();
  ViewPublisher::Status status{.leader = parts_.voter.leader(),
                               .last_heard = parts_.heartbeats.current_at(),
                               .blocked_reason = parts_.search.blocked_reason()};
  if (roles_.in_open_epoch()) {
    status.plan = session()->plan();
    status.blocked_reason = session()->blocked_reason();
  }
  if (!parts_.disk.is_fit()) {
    status.blocked_reason.why = "this server has given up its work, as " + parts_.disk.why_unfit();
  } else if (const Disk::Space space = context_.disk.space(); space.used > space.usable()) {
    if (status.blocked_reason.why.empty())
      status.blocked_reason.why = "this server's disk is full, so it can store no steps";
  }
  if (status.last_heard > parts_.publisher.draft().last_heard && !parts_.forks.is_in_fork())
    metadata_.note_up_to_date(status.last_heard);
  // It may have learned of members in an election, and must link to them before anything can be committed.
  if (metadata_.config() != parts_.publisher.draft().config && !roles_.in_open_epoch() &&
      context_.options.on_member_keys) {
    context_.options.on_member_keys(keys_of(*metadata_.config()), {});
  }
  parts_.publisher.publish(std::move(status));
}

}  // namespace driftwell
