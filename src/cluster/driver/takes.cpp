#include "cluster/driver/takes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/catalog/capacity.h"
#include "cluster/catalog/guests.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/succession.h"

namespace driftwell {
namespace {

// The rest is for the guest's request to arrive, and for the two appends that its dismissal waits for.
constexpr Duration kTimeToDropAGuest = kLongestHandoverOfAGuest - std::chrono::seconds(4);
// The step under way and the next are planned already, and the last must be stored.
constexpr double kStepsOfAHandover = 2.5;

}  // namespace

// A guest that cannot hand its slices over by way of plans is taken over like one that has failed. That gives up the
// work since the last stored step, so it costs least just after one is stored.
bool Takes::is_time_to_drop(ServerId guest, Instant asked_at) const {
  const Instant deadline = asked_at + kTimeToDropAGuest;
  const StepCoordinator& steps = *lead_.coordinator();
  if (context_.now() >= deadline) return true;
  const std::optional<Duration> step = step_pace_.of_active_run().or_provisional().usual();
  if (!step || times(kStepsOfAHandover, *step) < kTimeToDropAGuest || !steps.has_slices_for(guest)) return false;
  return steps.last_progress() >= asked_at || steps.last_progress() + *step > deadline;
}

void Takes::review_departures() {
  std::erase_if(leaving_guests_, [&](const auto& entry) { return !departures_.contains(entry.first); });
  if (!lead_.is_running() || !lead_.coordinator()) return;
  std::set<ServerId> done;
  std::set<ServerId> out_of_time;
  for (const auto& [id, departure] : departures_.all()) {
    const pb::NodeStatus* status = lead_.participant(id);
    if (!status || id == context_.self || is_voter(lead_.config(), id)) continue;
    if (departure.is_free && !lead_.coordinator()->has_slices_for(id) && !lead_.is_in_a_stint(id)) {
      // One at a time may leave a majority where all together would not.
      std::set<ServerId> with_it = done;
      with_it.insert(id);
      if (are_enough(lead_.config(), lead_.participants(), with_it) && lead_.replicator().may_drop(with_it))
        done = std::move(with_it);
    } else if (status->server().is_guest() && !departure.record.has_order() &&
               is_time_to_drop(id, leaving_guests_.try_emplace(id, context_.now()).first->second)) {
      out_of_time.insert(id);
    }
  }
  if (!done.empty()) drop(done, "their work is handed over");
  if (out_of_time.empty() || !drop(out_of_time, "a guest cannot wait for its handover").empty()) return;
  context_.event("guest taken over");
  for (const ServerId guest : out_of_time) departures_.let_go(guest);
}

std::map<RunId, StepCoordinator::Mending> Takes::mend(const std::set<ServerId>& servers) const {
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
    const auto has_a_part = [&part = stint.servers](ServerId server) { return part.contains(server); };
    if (id != epoch.run && std::ranges::none_of(servers, has_a_part)) continue;
    if (!stint.number) continue;  // Its poll for a start fails, and is repeated.
    const pb::Run* run = find_run(lead_.config(), id);
    if (!stint.coordinator || !run) throw Error("a side run is beginning or ending");
    if (stint.has_false_slices && !stint.coordinator->has_gained_a_step()) throw Error("some hold false slices");
    mendings.emplace(id, stint.coordinator->mend(PlanMender(servers, workers_.worker_set(*run))));
  }
  return mendings;
}

std::string Takes::drop(const std::set<ServerId>& servers, const std::string& why) {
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
    epoch.terms.erase(server);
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
