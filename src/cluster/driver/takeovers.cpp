#include "cluster/driver/takeovers.h"

#include <algorithm>

#include "cluster/catalog/capacity.h"

namespace driftwell {

std::map<RunId, StepCoordinator::Mending> Takeovers::mend(const std::set<ServerId>& servers) const {
  const LeaderEpoch& epoch = *lead_.epoch();
  if (!lead_.is_running() || epoch.winding_down || !lead_.coordinator()) throw Error("no run is under way");
  if (servers.contains(context_.self)) throw Error("the leader is among them");
  if (!are_enough(lead_.config(), epoch.participants, servers) || !lead_.replicator().may_drop(servers))
    throw Error("the others are too few");
  std::set<ServerId> idle = workers_.draining_among(epoch.participants);
  idle.insert(servers.begin(), servers.end());
  if (!lack_of_memory(epoch.recovery_point.particles, epoch.participants, idle).empty())
    throw Error("the others lack the memory");

  std::map<RunId, StepCoordinator::Mending> mendings;
  for (const auto& [id, stint] : epoch.stints) {
    const auto has_a_part = [&](ServerId server) { return stint.servers.contains(server); };
    if (id != epoch.run && std::ranges::none_of(servers, has_a_part)) continue;
    if (!stint.number) continue;  // Its poll for a start fails, and is repeated.
    const pb::Run* run = find_run(lead_.config(), id);
    if (!stint.coordinator || !run) throw Error("a side run is beginning or ending");
    if (stint.has_false_slices && !stint.coordinator->has_gained_a_step()) throw Error("some hold false slices");
    mendings.emplace(id, stint.coordinator->mend(PlanMender(servers, workers_.worker_set(*run))));
  }
  return mendings;
}

std::string Takeovers::drop(const std::set<ServerId>& servers, const std::string& why) {
  std::map<RunId, StepCoordinator::Mending> mendings;
  try {
    mendings = mend(servers);
  } catch (const Error& error) {
    return error.what();
  }
  LeaderEpoch& epoch = *lead_.epoch();
  std::vector<std::string> names;
  for (const ServerId server : servers) {
    if (const pb::NodeStatus* status = lead_.participant(server)) names.push_back(status->server().name());
    epoch.participants.erase(server);
    epoch.released.erase(server);
    epoch.seen.erase(server);
    epoch.terms.erase(server);
    epoch.dropped_at[server] = lead_.coordinator()->stored();
    for (auto& [id, stint] : epoch.stints) {
      for (std::set<ServerId>* part : {&stint.servers, &stint.workers, &stint.owners}) part->erase(server);
      stint.next_choice = {};
    }
  }
  ++epoch.take;
  epoch.opened = context_.now();
  spdlog::info("Epoch {:x} goes on without {}: {}", lead_.number().value, list_some(names), why);
  context_.event("servers dropped inside the epoch");
  health_.begin_take();
  for (const auto& [id, mending] : mendings) epoch.stints.at(id).coordinator->take_over(epoch.take, mending);
  lead_.replicator().drop(servers, mendings.at(epoch.run).plans);
  return "";
}

}  // namespace driftwell
