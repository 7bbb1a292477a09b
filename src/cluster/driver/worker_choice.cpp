#include "cluster/driver/worker_choice.h"

#include <algorithm>
#include <cmath>

#include "balance/params.h"
#include "cluster/catalog/bars.h"
#include "cluster/catalog/capacity.h"
#include "cluster/catalog/run_queue.h"
#include "cluster/consensus/succession.h"
#include "cluster/driver/panel.h"
#include "cluster/driver/reservations.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

constexpr uint64_t kStepsToMakeWay = 12;

// The first servers, as far as that leaves them on as many machines as can be, and in a lab for each copy.
std::set<ServerId> spread_out(const std::vector<ServerTraits>& servers, size_t count, size_t copies) {
  std::map<std::string, size_t> on_machine;
  std::set<std::string> labs;
  std::map<std::tuple<bool, size_t, bool, size_t>, ServerId> ranked;
  for (size_t i = 0; i < servers.size(); ++i)
    ranked[{servers[i].is_guest, on_machine[servers[i].machine]++,
            servers[i].is_guest || labs.size() >= copies || !labs.insert(servers[i].lab).second, i}] = servers[i].id;
  std::set<ServerId> best;
  for (auto next = ranked.begin(); best.size() < count; ++next) best.insert(next->second);
  return best;
}

// Takes the memory of another run's particles off each server's limit. A limit of 0 would mean none.
void leave_memory_for(const Planned& other, uint64_t particle_weight, WorkerSet& worker_set) {
  std::map<ServerId, uint64_t> owned;
  for (const SlicePlan& slice : other.plan->slices) {
    if (other.counts.contains(slice.id)) owned[slice.owner] += other.counts.at(slice.id) * particle_weight;
  }
  for (ServerTraits& server : worker_set.servers) {
    const uint64_t taken = owned[server.id] * static_cast<uint64_t>(balance::kMemoryBytesOwned);
    if (server.memory_bytes > 0) server.memory_bytes -= std::min(taken, server.memory_bytes - 1);
  }
}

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
    const bool unwanted = id != context_.self && (!health_.eligibility().may_work(id) || is_ready_to_go(id) ||
                                                  lacks_pieces(context_, metadata_, present.at(id), kPiecesInAnAppend));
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
  spare_servers(worker_set, run);
  const auto stint = lead_.epoch()->stints.find(run.id());
  const bool has_panel = stint != lead_.epoch()->stints.end() && !stint->second.panel.empty();
  for (ServerTraits& server : worker_set.servers) {
    server.is_distrusted = faulty.contains(server.id) || (has_panel && !stint->second.panel.contains(server.id));
    server.draining |= server.is_distrusted;
  }
  // An old CPU that is needed for its copies need not compute.
  const auto is_old = [&](const ServerTraits& server) { return lead_.participants().at(server.id).has_old_cpu(); };
  const auto is_better = [&](const ServerTraits& server) { return !server.draining && !is_old(server); };
  if (std::ranges::any_of(worker_set.servers, is_better)) {
    for (ServerTraits& server : worker_set.servers) server.only_backs_up = is_old(server);
  }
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
  std::erase_if(reservations_, [&](const auto& entry) {
    return std::ranges::none_of(lead_.config().runs(), [&](const pb::Run& run) {
      return !run.has_suspended_at() && reservation_of(run) == entry.first;
    });
  });
  for (auto& entry : reservations_) ++entry.second.steps;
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

bool WorkerChoice::is_any_departing(const std::set<ServerId>& servers) const {
  return std::ranges::any_of(departures_.all(), [&](const auto& entry) { return servers.contains(entry.first); });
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
  std::map<ServerId, std::string> labs;
  for (const pb::MemberEntry& member : lead_.config().members()) {
    if (has_vote(member)) labs[id_of(member.server())] = member.server().lab();
  }
  disks_.set_labs(std::move(labs));
  disks_.review(machines, count_voting(lead_.config()), context_.now(), [&](std::set<ServerId> without) {
    // One that is leaving still counts, as it may only restart. Once it is away, the rule for absent servers applies.
    without.merge(faulty_servers(lead_.config()));
    const History& history = metadata_.history();
    const uint64_t particles = history.empty() ? 0 : history.newest().tally().count();
    return can_do_without(participants, without, active_run(lead_.config()), particles);
  });
  if (disks_.outlook().full && !was_full) context_.event("waited for disk space");
  if (!disks_.outlook().full && was_full) context_.event("stopped waiting for disk space");
}

// That is only for the sake of speed, so it must cost no copy, no second lab, and no room that the run needs.
void WorkerChoice::spare_servers(WorkerSet& worker_set, const pb::Run& run) const {
  std::set<ServerId> spared = slow_links_.spared(context_.now());
  for (const auto& [id, node_status] : lead_.participants()) {
    if (node_status.has_old_cpu()) spared.insert(id);  // The smallest share of the work would hold up the step.
  }
  for (const auto& [id, reservation] : reservations_) {
    // The active run leaves a few at a time, so that none of its steps has to move many slices.
    const auto& [servers, steps] = reservation;
    const size_t left = is_side_run(run) ? 0 : std::min(steps, kStepsToMakeWay) * servers.size() / kStepsToMakeWay;
    spared.insert(servers.begin(), std::next(servers.begin(), static_cast<ptrdiff_t>(left)));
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
  if (machines.size() < worker_set.copies || labs.size() < std::min<size_t>(all_labs.size(), worker_set.copies)) return;
  const uint64_t beside = is_side_run(run) ? particles_of(lead_.config(), metadata_.histories(), run) : 0;
  if (run.id() == 0 || !lack_of_memory(lead_.epoch()->recovery_point.particles_in_memory() + beside, rest, {}).empty())
    return;
  for (ServerTraits& server : worker_set.servers) server.draining |= spared.contains(server.id);
}

// ---- Side runs ----

std::string WorkerChoice::choose_panel(const pb::Run& run) {
  const pb::Run* rechecked = run.replay().rechecks() == 0 ? nullptr : find_run(lead_.config(), run.replay().rechecks());
  if (!rechecked || rechecked->recheck().replay() != run.id()) return "";
  Stint& stint = lead_.epoch()->stints.at(run.id());
  const uint64_t particles = particles_of(lead_.config(), metadata_.histories(), run);
  const auto suffice = [&](const std::set<ServerId>& servers) {
    std::set<ServerId> others = ids_of(lead_.participants());
    for (const ServerId server : servers) others.erase(server);
    const uint64_t of_active_run =
        lead_.epoch()->recovery_point.particles_in_memory() * servers.size() / lead_.participants().size();
    return lack_of_memory(particles + of_active_run, lead_.participants(), others).empty();
  };
  std::vector<ServerTraits> servers = worker_set(run).servers;
  std::erase_if(servers, [&](const ServerTraits& server) { return !stint.servers.contains(server.id); });
  stint.panel = driftwell::choose_panel(std::move(servers), rechecked->recheck(), suffice);
  if (stint.panel.empty()) {
    return "a first recomputation has disagreed with the run, and the servers that had no part in it are too few for a "
           "second one";
  }
  add_workers(*find_run(lead_.replicator().amend(), rechecked->id())->mutable_recheck(), stint.panel);
  return "";
}

// The start was chosen for the servers of the poll. Whoever has come or gone since is left to the next stint.
void WorkerChoice::choose_servers_of_stint(const pb::Run& run, const std::optional<WholeVersion>& start) {
  Stint& stint = lead_.epoch()->stints.at(run.id());
  if (start) {
    for (const FoundSlice& slice : start->slices) stint.workers.insert(slice.holders.begin(), slice.holders.end());
  }
  const std::set<ServerId> holders = std::exchange(stint.workers, wanted_servers(run, worker_set(run)));
  std::erase_if(stint.servers, [&](ServerId server) {
    return server != context_.self && !holders.contains(server) && !stint.workers.contains(server) &&
           may_take_part(server);
  });
}

// A server must get the appends, and must not be about to go.
bool WorkerChoice::may_take_part(ServerId server) const {
  return server == context_.self ||
         (lead_.replicator().committed_plan()->parents.contains(server) && !departures_.is_free(server));
}

// They stay the `present` ones, or else are those where the fewest side runs work. The leader has enough to do.
std::set<ServerId> WorkerChoice::pick(std::vector<ServerTraits> able, size_t count, const std::set<ServerId>& present,
                                      RunId run, size_t copies) const {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  std::map<ServerId, size_t> load{{context_.self, 1}};
  for (const auto& entry : lead_.epoch()->stints) {
    for (const ServerId server : entry.second.workers) load[server] += 2;
    for (const ServerId server : entry.second.owners) load[server] += 16;  // Computing costs far more than storing.
  }
  std::ranges::sort(able, {}, [&](const ServerTraits& server) {
    return std::tuple(server.only_backs_up, !present.contains(server.id), load[server.id],
                      (server.id ^ run) * kGoldenRatio);
  });
  return spread_out(able, std::min(count, able.size()), copies);
}

bool WorkerChoice::fits_on(const std::set<ServerId>& servers, const pb::Run& run, size_t times) const {
  std::set<ServerId> others = ids_of(lead_.participants());
  for (const ServerId server : servers) others.erase(server);
  return can_do_without(lead_.participants(), others, run,
                        times * particles_of(lead_.config(), metadata_.histories(), run));
}

// Leaves only the servers that are reserved for the run, if there are any.
void WorkerChoice::reserve(const pb::Run& run, std::vector<ServerTraits>& able) {
  const RunId id = reservation_of(run);
  const ServerClaim claim =
      claims_on_servers(lead_.config(), metadata_.histories(), able, context_.options.particle_weight)[id];
  if (claim.servers == 0 || disks_.outlook().tight) return void(reservations_.erase(id));
  if (!claim.is_worth_moving && !reservations_.contains(id)) return;
  const std::set<ServerId>& present =
      reservations_.contains(id) ? reservations_.at(id).servers : lead_.epoch()->stints.at(run.id()).workers;
  const std::set<ServerId> servers = pick(able, claim.servers, present, id, copies_of(run));
  const uint64_t of_active_run = lead_.epoch()->recovery_point.particles;
  const bool fits = fits_on(servers, run, id == 0 ? places_for_shared_runs(lead_.config()) : 2);
  if ((!fits && id != 0) ||
      !can_do_without(lead_.participants(), servers, active_run(lead_.config()), 2 * of_active_run))
    return void(reservations_.erase(id));
  if (!fits) return;
  reservations_[id].servers = servers;
  std::erase_if(able, [&](const ServerTraits& server) { return !servers.contains(server.id); });
}

std::set<ServerId> WorkerChoice::wanted_servers(const pb::Run& run, const WorkerSet& all) {
  std::set<ServerId> everyone;
  std::vector<ServerTraits> able;
  for (const ServerTraits& server : all.servers) {
    if (!may_take_part(server.id)) continue;
    everyone.insert(server.id);
    if (!server.draining) able.push_back(server);
  }
  // The room for a replay's steps was counted on all the disks.
  if (run.hidden() && (disks_.outlook().tight || disks_.outlook().fullest_share > kLastingShare)) return everyone;
  const size_t all_able = able.size();
  if (!run.hidden()) reserve(run, able);
  const uint64_t particles = particles_of(lead_.config(), metadata_.histories(), run);
  const size_t useful = useful_servers(particles * context_.options.particle_weight);
  Stint& stint = lead_.epoch()->stints.at(run.id());
  const std::set<ServerId> owners = std::exchange(stint.owners, {});
  for (const size_t count :
       {std::min(part_of_servers(lead_.config(), run, able.size(), owners.size()), useful), useful}) {
    std::set<ServerId> few = pick(able, std::max<size_t>(all.copies, count), stint.workers, run.id(), all.copies);
    if (few.size() >= all_able || !fits_on(few, run, 2)) continue;
    std::erase_if(able, [&](const ServerTraits& server) { return !few.contains(server.id); });
    stint.owners = pick(able, count, owners, run.id(), all.copies);
    return few;
  }
  return everyone;
}

// The stint's servers. If the run needs others, the stint ends with the step that is being planned.
WorkerSet WorkerChoice::worker_set_of_stint(const pb::Run& run) {
  const Stint& own = lead_.epoch()->stints.at(run.id());
  WorkerSet worker_set = this->worker_set(run);
  const std::set<ServerId> wanted = wanted_servers(run, worker_set);
  const bool lacks_some = !std::ranges::includes(own.servers, wanted);
  const bool may_all_stay = std::ranges::all_of(own.servers, std::bind_front(&WorkerChoice::may_take_part, this));
  if (own.coordinator && (lacks_some || !may_all_stay)) own.coordinator->hold();
  std::erase_if(worker_set.servers, [&](const ServerTraits& server) { return !own.servers.contains(server.id); });
  for (ServerTraits& server : worker_set.servers) {
    server.draining |= !lacks_some && !wanted.contains(server.id);
    server.only_backs_up |=
        !lacks_some && is_one_of_many(run) && !own.owners.empty() && !own.owners.contains(server.id);
  }
  // The active run has the first claim on memory, and the earlier stints the next.
  const uint64_t weight = context_.options.particle_weight;
  for (const auto& [other_id, other] : lead_.epoch()->stints) {
    if (other.coordinator && other.number < own.number)
      leave_memory_for(other.coordinator->latest(), weight, worker_set);
  }
  return worker_set;
}

}  // namespace driftwell
