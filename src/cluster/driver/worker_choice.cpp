#include "cluster/driver/worker_choice.h"

#include <algorithm>

#include "cluster/catalog/bars.h"
#include "cluster/catalog/capacity.h"
#include "cluster/catalog/runs.h"
#include "cluster/consensus/succession.h"

namespace driftwell {
namespace {

double median_or_one(std::vector<double> values) {
  std::erase_if(values, [](double value) { return !(std::isnormal(value) && value > 0); });
  if (values.empty()) return 1;
  std::sort(values.begin(), values.end());
  return values[values.size() / 2];
}

// What a thread with a whole core would state as its force speed. A server that has done no force work yet is assumed
// to reach its share of that.
double speed_of_a_whole_core(const Participants& participants) {
  std::vector<double> speeds;
  for (const auto& [id, node_status] : participants) {
    if (!has_whole_core(node_status)) continue;
    speeds.push_back(node_status.force_speed() / static_cast<double>(std::max(node_status.server().threads(), 1U)));
  }
  return median_or_one(std::move(speeds));
}

}  // namespace

Participants WorkerChoice::choose_participants(Participants present, const Plan& last_plan, Duration waited,
                                               RecoveryPoint& recovery_point) {
  const auto recovery_point_for = [&](const Participants& participants) {
    return choose_recovery_point(lead_.config(), active_run(lead_.config()), metadata_.history(), participants,
                                 draining_among(participants), last_plan, waited,
                                 context_.options.timing.wait_for_holders);
  };
  const auto start_of = [](const RecoveryPoint& o) {
    return o.found ? std::optional(o.found->version.step) : std::nullopt;
  };
  recovery_point = recovery_point_for(present);
  // If not all can be spared, those go first that were told to. The others are only slow or behind.
  const auto is_ready_to_go = [&](ServerId id) { return departures_.is_free(id); };
  std::vector<ServerId> ids;
  for (const auto& entry : present) ids.push_back(entry.first);
  std::stable_partition(ids.begin(), ids.end(), is_ready_to_go);
  for (const ServerId id : ids) {
    const bool unwanted =
        id != context_.self && (!health_.eligibility().may_work(id) || is_ready_to_go(id) ||
                                lacks_commits(context_, metadata_, present.at(id), kPiecesInAnAppend));
    if (!unwanted || !are_enough(lead_.config(), present, {id})) continue;
    auto spared = present.extract(id);
    RecoveryPoint without = recovery_point_for(present);
    const bool is_as_good = without.steps == recovery_point.steps && start_of(without) == start_of(recovery_point);
    // Those on whose word a restarted server is taken in must all learn of that, since it may replace a live process.
    const bool must_learn = spared.mapped().caught_up() && !knows_everything(lead_.config(), present);
    // The run waits for room anyway if it has none but on a server that is removed by force.
    const bool is_given_up = departures_.is_forced(id) && departures_.is_free(id) && disks_.outlook().full;
    if (!must_learn && (is_as_good || is_given_up || (without.steps && !recovery_point.steps))) {
      recovery_point = std::move(without);
    } else {
      present.insert(std::move(spared));
    }
  }
  return present;
}

WorkerSet WorkerChoice::worker_set(const pb::Run& run) const {
  WorkerSet worker_set{.leader = context_.self, .copies = copies_of(run)};
  std::set<std::string> machines;
  const std::set<ServerId> faulty = faulty_servers(lead_.config());
  const double step_s = metadata_.history(run.id()).typical_step_s();
  const std::map<ServerId, uint64_t> memory = usable_memory(lead_.participants());
  const double core_speed = speed_of_a_whole_core(lead_.participants());
  for (const auto& [id, node_status] : lead_.participants()) {
    const pb::Server& server = node_status.server();
    const uint32_t threads = std::max(server.threads(), 1U);
    const double speed =
        node_status.force_speed() > 0 ? node_status.force_speed() : node_status.cpu_share() * threads * core_speed;
    const pb::DiskReport* disk = disks_.report_of(id);
    worker_set.servers.push_back({id, server.lab(), server.machine(), threads, memory.at(id),
                                  disk ? disk->usable_bytes() : server.disk_bytes(), is_voter(lead_.config(), id),
                                  departures_.contains(id) || faulty.contains(id) || disks_.is_relieved(id), speed});
    worker_set.servers.back().cpu_share = node_status.cpu_share();
    worker_set.servers.back().store_limit_bytes = disks_.store_limit_bytes(id, step_s);
    worker_set.servers.back().is_guest = server.is_guest();
    if (!worker_set.servers.back().draining && !server.is_guest()) machines.insert(server.machine());
  }
  // If all are draining, the balancer gives work to all. The sound servers must then do it, even if they are leaving.
  // So they must if the others lack the memory, for the moment until the epoch ends.
  const bool needs_their_memory = lead_.epoch()->recovery_point.steps && lacks_memory();
  if ((machines.empty() && !faulty.empty()) || needs_their_memory) {
    for (ServerTraits& server : worker_set.servers) server.draining = faulty.contains(server.id);
  }
  // If one that is draining must take copies, a server that leaves comes before one that is out of room.
  const auto is_relieved = [&](const ServerTraits& server) { return disks_.is_relieved(server.id); };
  if (machines.size() < 2 && !std::ranges::all_of(worker_set.servers, is_relieved)) {
    for (ServerTraits& server : worker_set.servers) {
      if (is_relieved(server) && (server.draining || machines.empty())) server.disk_bytes = 1;
    }
  }
  // The balancer takes slices from a server at once only if it is draining and others are not. So if none is left,
  // those that leave stand in for the full ones, which would refuse to write their slices in epoch after epoch.
  const auto can_stand_in = [&](const ServerTraits& server) {
    return !is_relieved(server) && !faulty.contains(server.id);
  };
  if (machines.empty() && !needs_their_memory && std::ranges::any_of(worker_set.servers, is_relieved) &&
      std::ranges::any_of(worker_set.servers, can_stand_in)) {
    for (ServerTraits& server : worker_set.servers) server.draining = !can_stand_in(server);
  }
  // Otherwise a departing server would be kept for ever, for the sake of a third copy.
  worker_set.copies = std::clamp<uint32_t>(machines.size(), 2, worker_set.copies);
  spare_slow_servers(run, worker_set);
  return worker_set;
}

WorkerSet WorkerChoice::next_worker_set(const Plan& current) {
  for (const auto& entry : departures_.all()) {
    const ServerId id = entry.first;
    if (id == context_.self || !lead_.participants().contains(id)) continue;
    const auto is_held = [&](const SlicePlan& slice) { return holds(slice, id); };
    const bool relieved = entry.second.is_free && std::none_of(current.slices.begin(), current.slices.end(), is_held) &&
                          !is_voter(lead_.config(), id) && !lead_.is_in_a_stint(id);
    if (relieved && are_enough(lead_.config(), lead_.participants(), {id}) && lead_.replicator().may_release(id)) {
      lead_.epoch()->released[id] = {std::move(lead_.participants().extract(id).mapped()),
                                     lead_.coordinator()->planned()};
    }
  }
  return worker_set();
}

std::set<ServerId> WorkerChoice::draining_among(const Participants& participants) const {
  const std::set<ServerId> faulty = faulty_servers(lead_.config());
  std::set<ServerId> draining = ids_of(participants);
  std::erase_if(draining, [&](ServerId id) {
    return !departures_.contains(id) && !faulty.contains(id) && !disks_.is_relieved(id);
  });
  return draining.size() == participants.size() ? faulty : draining;
}

bool WorkerChoice::lacks_memory() const {
  const Participants& participants = lead_.participants();
  return !lack_of_memory(lead_.epoch()->recovery_point.particles, participants, draining_among(participants)).empty();
}

void WorkerChoice::review_disks(const Participants& participants) {
  next_disk_review_ = context_.now() + context_.options.timing.suspicion / 8;
  std::map<ServerId, std::string> machines;
  std::set<ServerId> guests;
  for (const auto& [id, node_status] : participants) {
    if (node_status.server().is_guest()) guests.insert(id);
    // A server that is removed by force must not be kept for its disk, even if the run then has to wait for room.
    if (!departures_.is_forced(id) && !guests.contains(id)) machines[id] = node_status.server().machine();
  }
  const bool was_full = disks_.outlook().full;
  disks_.set_guests(std::move(guests));
  disks_.review(machines, count_voting(lead_.config()), context_.now(), [&](std::set<ServerId> without) {
    // One that is leaving still counts, as it may only restart. Once it is away, the rule for absent servers applies.
    without.merge(faulty_servers(lead_.config()));
    const History& history = metadata_.history();
    const uint64_t particles = history.empty() ? 0 : history.newest().tally().count();
    return can_do_without(participants, without, active_run(lead_.config()), particles);
  });
  if (disks_.outlook().full && !was_full) context_.event("waited for disk space");
}

// That is only for the sake of speed, so it must cost no copy, no second lab, and no room that the run needs.
void WorkerChoice::spare_slow_servers(const pb::Run& run, WorkerSet& worker_set) const {
  std::set<ServerId> spared = slow_links_.spared(context_.now());
  for (const auto& [id, node_status] : lead_.participants()) {
    if (node_status.has_old_cpu()) spared.insert(id);  // The smallest share of the work would hold up the step.
  }
  if (spared.empty() || disks_.outlook().tight) return;
  Participants rest;
  std::set<std::string> machines;
  std::set<std::string> labs;
  std::set<std::string> all_labs;
  for (const ServerTraits& server : worker_set.servers) {
    if (server.draining) continue;
    if (!server.is_guest) all_labs.insert(server.lab);
    if (spared.contains(server.id)) continue;
    *rest[server.id].mutable_server() = lead_.participants().at(server.id).server();
    if (server.is_guest) continue;
    machines.insert(server.machine);
    labs.insert(server.lab);
  }
  if (machines.size() < worker_set.copies || labs.size() < std::min<size_t>(all_labs.size(), 2)) return;
  const uint64_t beside = is_side_run(run) ? particles_of(lead_.config(), metadata_.histories(), run) : 0;
  if (run.id() == 0 || !lack_of_memory(lead_.epoch()->recovery_point.particles + beside, rest, {}).empty()) return;
  for (ServerTraits& server : worker_set.servers) server.draining |= spared.contains(server.id);
}

}  // namespace driftwell
