#include "cluster/driver/side_runs.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "balance/params.h"
#include "cluster/catalog/capacity.h"
#include "cluster/catalog/run_queue.h"
#include "cluster/driver/start_search.h"

namespace driftwell {
namespace {

// With fewer particles each, a further server adds more waiting than it takes work away.
constexpr uint64_t kParticlesWorthAServer = 20'000;
constexpr size_t kMinServers = 4;

// The first servers, as far as that leaves them on as many machines and in as many labs as can be.
std::set<ServerId> spread_out(const std::vector<ServerTraits>& servers, size_t count) {
  std::map<std::string, size_t> on_machine;
  std::set<std::string> labs;
  std::map<std::tuple<bool, size_t, bool, size_t>, ServerId> ranked;
  for (size_t i = 0; i < servers.size(); ++i)
    ranked[{servers[i].is_guest, on_machine[servers[i].machine]++, !labs.insert(servers[i].lab).second, i}] =
        servers[i].id;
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

}  // namespace

template <class Callback>
auto SideRuns::during_stint(RunId id, Callback callback) {
  return stint(id).lifetime.guard([this, callback = std::move(callback)](auto&&... args) {
    if (lead_.is_running()) callback(std::forward<decltype(args)>(args)...);
  });
}

void SideRuns::review() {
  if (!lead_.is_running() || !lead_.replicator().committed_plan()) return;
  LogReplicator& replicator = lead_.replicator();
  std::set<RunId> blocked;
  for (const auto& [id, chosen] : chosen_) {
    if (chosen.is_blocked) blocked.insert(id);
  }
  SideChoice choice = choose_side_runs(
      lead_.config(), metadata_.histories(), blocked,
      [&](uint64_t particles) {
        return lack_of_memory(particles, lead_.participants(), workers_.draining_among(lead_.participants()));
      },
      borrow_memory());
  lack_memory_ = choice.lacks_memory;
  review_borrowing(choice);
  std::erase_if(chosen_, [&](const auto& entry) { return !choice.shares.contains(entry.first); });
  const std::map<RunId, Stint>& stints = lead_.epoch()->stints;
  for (auto next = stints.begin(); next != stints.end();) drive_stint((next++)->first);

  for (const pb::Alert& alert : lead_.config().alerts()) choice.crowded_out.try_emplace(alert.run());
  for (const pb::Run& each : lead_.config().runs()) {
    const RunId id = each.id();
    const bool rests = each.has_suspended_at() && !choice.shares.contains(id) && !choice.crowded_out.contains(id);
    if (!is_side_run(each) || rests) continue;
    std::string why = choice.crowded_out[id];
    if (const auto share = choice.shares.find(id); share != choice.shares.end()) {
      if (each.has_suspended_at()) find_run(replicator.amend(), id)->clear_suspended_at();
      if (each.share() != share->second) find_run(replicator.amend(), id)->set_share(share->second);
      const Chosen& chosen = chosen_[id];
      const bool may_begin = stints.size() < kSideQueues && !disks_.outlook().full && context_.now() >= chosen.next_try;
      if (may_begin && !stints.contains(id)) begin_stint(id);
      why = chosen.why_waiting;
    } else if (!each.has_suspended_at() && !stints.contains(id)) {
      find_run(replicator.amend(), id)->set_suspended_at(metadata_.history(id).end().value);
    }
    if (each.hidden()) continue;  // A replay needs no help: it borrows memory, or begins again from another step.
    replicator.set_alert(waiting_alert(id), why.empty() ? why : fmt::format("Run {} waits: {}", each.name(), why), id);
  }
}

// Replays keep the memory for at least one step. The runs then have it for twice as long.
void SideRuns::review_borrowing(const SideChoice& choice) {
  constexpr Duration kLongestLoan = std::chrono::seconds(15);
  const Instant now = context_.now();
  if (!borrowing_since_) {
    if (choice.crowds_out_replays && now >= next_borrowing_) borrowing_since_ = now;
    return;
  }
  const bool has_stepped = std::ranges::any_of(lead_.epoch()->stints, [&](const auto& entry) {
    const std::optional<Version> committed = lead_.replicator().committed_version(entry.first);
    return run(entry.first).hidden() && committed && committed->epoch == lead_.number();
  });
  if (choice.has_replay && (!has_stepped || now - *borrowing_since_ < kLongestLoan)) return;
  next_borrowing_ = now + 2 * (now - *std::exchange(borrowing_since_, std::nullopt));
}

void SideRuns::drive_stint(RunId id) {
  const auto chosen = chosen_.find(id);
  StepCoordinator* coordinator = stint(id).coordinator.get();
  if (!coordinator) return chosen == chosen_.end() ? end_stint(id) : void();

  if (chosen == chosen_.end()) {
    coordinator->hold();
  } else {
    chosen->second.last_plan = coordinator->latest().plan;
    if (!coordinator->replaying()) {
      chosen->second.lacking_since.reset();
      chosen->second.why_waiting.clear();
    }
  }
  if (const pb::Run* listed = find_run(lead_.config(), id)) {
    usage_.charge(lead_.config(), listed->submitter(), coordinator->take_core_s());
    coordinator->throttle(usage_.is_over_limit(listed->submitter()));
  }
  coordinator->wait_for_room(disks_.outlook().full);
  coordinator->proceed();
  // The step at which a run has failed will never be committed.
  const LogReplicator& replicator = lead_.replicator();
  if (coordinator->failing() && replicator.stored_version(id) == replicator.committed_version(id)) return end_stint(id);
  if (coordinator->quiet()) return coordinator->held() || !coordinator->wants_more_steps() ? end_stint(id) : void();

  const Duration limit = chosen == chosen_.end() ? kFirstStallLimit : chosen->second.stall_limit;
  const Instant progress = std::max(coordinator->last_progress(), lead_.epoch()->opened);
  if (context_.now() - progress <= limit * coordinator->substeps()) return;
  if (chosen != chosen_.end()) chosen->second.stall_limit *= 2;
  context_.event("stall");
  lead_.reopen("no step of a side run has been stored for a long time");
}

// It waits for an append, so that every server knows the run, and has ended its last stint.
void SideRuns::begin_stint(RunId id) {
  Chosen& chosen = chosen_.at(id);
  if (!chosen.planner) {
    chosen.planner = std::make_shared<Planner>(context_.random(), context_.options.particle_weight);
    chosen.last_plan = std::make_shared<const Plan>(Plan{.parents = lead_.replicator().committed_plan()->parents});
  }
  lead_.epoch()->stints[id].planner = chosen.planner;
  lead_.replicator().when_committed(during_stint(id, [this, id] { poll(id, search_for_start(metadata_, run(id))); }));
}

void SideRuns::poll(RunId id, const Search& search) {
  PollTargets targets;
  for (const auto& entry : lead_.participants()) {
    if (may_take_part(entry.first)) targets[entry.first].contact.set_server(entry.first);
  }
  stint(id).servers = ids_of(targets);
  pb::Poll::Question question = question_from(context_, metadata_, pb::Poll::INVENTORY, lead_.number());
  search->add_to(question);
  polls_.ask(question, targets, during_stint(id, [this, id, search, question](pb::Answers answers) {
               try {
                 weigh(id, search, question, std::move(answers));
               } catch (const DataError&) {
                 lead_.epoch()->session.fail(std::current_exception());
               }
             }));
}

void SideRuns::weigh(RunId id, const Search& search, const pb::Poll::Question& question, pb::Answers answers) {
  Chosen& chosen = chosen_.at(id);
  const Instant now = context_.now();
  const auto try_later = [&] {
    chosen.next_try = now + context_.suspicion_timeout;
    end_stint(id);
  };
  Participants present;
  for (pb::NodeStatus& answer : *answers.mutable_servers()) {
    const ServerId server = id_of(answer.server());
    if (!answer.willing() || !stint(id).servers.contains(server)) continue;
    *answer.mutable_server() = lead_.participants().at(server).server();
    present[server] = std::move(answer);
  }
  // A server that did not answer would seem to have lost everything.
  if (present.size() < stint(id).servers.size()) return try_later();
  if (search->weigh(question, present) != PrepareSurvey::Next::done) return poll(id, search);

  // The stores go on deleting meanwhile, so only a step that is held will still be there.
  const auto is_let_go = [&](const pb::SliceInfo& slice) {
    const Step step{slice.version().step()};
    return step + 1 < metadata_.history(id).end() &&
           std::ranges::none_of(lead_.config().retention().holds(), [&](const pb::Hold& hold) {
             return hold.run() == id && range_of(hold).contains(step);
           });
  };
  for (auto& entry : present) {
    auto& slices = *entry.second.mutable_slices();
    slices.erase(std::remove_if(slices.begin(), slices.end(), is_let_go), slices.end());
  }
  chosen.lacking_since = chosen.lacking_since.value_or(now);
  const RecoveryPoint point =
      choose_recovery_point(lead_.config(), run(id), metadata_.history(id), present, workers_.draining_among(present),
                            *chosen.last_plan, now - *chosen.lacking_since, context_.options.timing.wait_for_holders);
  chosen.why_waiting = point.blocked_reason.why;
  chosen.is_blocked = !point.steps;
  if (chosen.is_blocked) return try_later();
  const auto planned = lead_.epoch()->planned_until.find(id);
  if (planned != lead_.epoch()->planned_until.end() && (!point.found || point.found->version.step < planned->second)) {
    context_.event("side run needs a new epoch");
    lead_.epoch()->winding_down = true;
    return try_later();
  }
  plan(id, point);
}

void SideRuns::plan(RunId id, const RecoveryPoint& point) {
  std::set<ServerId> servers;
  if (point.found) {
    for (const FoundSlice& slice : point.found->slices) servers.insert(slice.holders.begin(), slice.holders.end());
  }
  stint(id).workers = servers;
  stint(id).workers = wanted_servers(id, workers_.worker_set(run(id)));
  servers.insert(stint(id).workers.begin(), stint(id).workers.end());
  servers.insert(context_.self);
  // The start was chosen for the servers of the poll. Whoever has come or gone since is left to the next stint.
  std::erase_if(stint(id).servers, [&](ServerId server) { return !servers.contains(server) && may_take_part(server); });
  const Version start = point.found ? point.found->version : Version{id, {}, lead_.number()};
  stint(id).number = lead_.replicator().begin_stint(id);
  lead_.epoch()->storage->begin_stint(id, start.step);

  // The next append lists the stint, and holds the steps that it will store. A store learns of holds only once they are
  // committed, which the append after that tells it at the latest.
  const auto planned = std::make_shared<Planned>();
  const auto awaited = std::make_shared<int>(2);
  const Task join = during_stint(id, [=, this, is_stored = point.found.has_value()] {
    if (--*awaited == 0) announce(id, start, is_stored, std::move(*planned));
  });
  lead_.replicator().when_committed([this, join] { lead_.replicator().when_committed(join); });
  context_.attempt(
      Queue::plan,
      [planned, planner = stint(id).planner, run = run(id), worker_set = worker_set(id), found = point.found,
       previous = chosen_.at(id).last_plan] { *planned = planner->open(run, worker_set, found, *previous); },
      during_stint(id, [this, join](const std::exception_ptr& failure) {
        failure ? lead_.epoch()->session.fail(failure) : join();
      }));
}

void SideRuns::announce(RunId id, const Version& start, bool is_stored, Planned planned) {
  spdlog::info("Run {} goes on from step {} as a side run, on {} servers", run(id).name(), start.step.value,
               stint(id).servers.size());
  context_.event("side run started");
  Session& session = lead_.epoch()->session;
  pb::Message message = opening_message(lead_.config(), &run(id), start, std::move(planned.step_plan));
  message.set_stint(stint(id).number);
  message.mutable_step_plan()->mutable_start()->set_is_stored(is_stored);
  session.announce(std::move(message));
  stint(id).coordinator = std::make_unique<StepCoordinator>(
      StepCoordinator::Parts{context_, metadata_, session, lead_.replicator(), lead_.participants(), stint(id).planner,
                             [this, id](const Plan&) { return worker_set(id); }, stint(id).number},
      start, std::move(planned), std::vector<pb::Commit>());
}

void SideRuns::end_stint(RunId id) {
  if (stint(id).coordinator) lead_.epoch()->planned_until[id] = stint(id).coordinator->planned();
  if (stint(id).number != 0) {
    lead_.replicator().end_stint(id);
    lead_.epoch()->storage->end_stint(id);
  }
  lead_.epoch()->stints.erase(id);
}

// A server must get the appends, and must not be about to go.
bool SideRuns::may_take_part(ServerId server) const {
  return server == context_.self ||
         (lead_.replicator().committed_plan()->parents.contains(server) && !departures_.is_free(server));
}

// A replay is short, and stays where its run has left the slices.
std::set<ServerId> SideRuns::wanted_servers(RunId id, const WorkerSet& all) const {
  std::set<ServerId> everyone;
  std::vector<ServerTraits> able;
  for (const ServerTraits& server : all.servers) {
    if (!may_take_part(server.id)) continue;
    everyone.insert(server.id);
    if (!server.draining) able.push_back(server);
  }
  const uint64_t particles = particles_of(lead_.config(), metadata_.histories(), run(id));
  const size_t count = std::max<size_t>(
      {kMinServers, all.copies, particles * context_.options.particle_weight / kParticlesWorthAServer});
  if (run(id).hidden() || count >= able.size()) return everyone;
  // The run stays where it is, or else goes where the fewest others work. The leader has enough to do.
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  std::map<ServerId, size_t> load{{context_.self, 1}};
  for (const auto& entry : lead_.epoch()->stints) {
    for (const ServerId server : entry.second.workers) load[server] += 2;
  }
  const auto is_new = [&](const ServerTraits& server) { return !stint(id).workers.contains(server.id); };
  std::ranges::sort(able, {}, [&](const ServerTraits& server) {
    return std::tuple(is_new(server), load[server.id], (server.id ^ id) * kGoldenRatio);
  });
  std::set<ServerId> few = spread_out(able, count);
  std::set<ServerId> others = ids_of(lead_.participants());
  for (const ServerId server : few) others.erase(server);
  return can_do_without(lead_.participants(), others, run(id), 2 * particles) ? few : everyone;
}

// The stint's servers. If the run needs others, the stint ends with the step that is being planned.
WorkerSet SideRuns::worker_set(RunId id) const {
  const Stint& own = stint(id);
  WorkerSet worker_set = workers_.worker_set(run(id));
  const std::set<ServerId> wanted = wanted_servers(id, worker_set);
  const bool lacks_some = !std::ranges::includes(own.servers, wanted);
  const bool may_all_stay = std::ranges::all_of(own.servers, std::bind_front(&SideRuns::may_take_part, this));
  if (own.coordinator && (lacks_some || !may_all_stay)) own.coordinator->hold();
  std::erase_if(worker_set.servers, [&](const ServerTraits& server) { return !own.servers.contains(server.id); });
  for (ServerTraits& server : worker_set.servers) server.draining |= !lacks_some && !wanted.contains(server.id);
  // The active run has the first claim on memory, and the earlier stints the next.
  const uint64_t weight = context_.options.particle_weight;
  if (lead_.coordinator()) leave_memory_for(lead_.coordinator()->latest(), weight, worker_set);
  for (const auto& [other_id, other] : lead_.epoch()->stints) {
    if (other.coordinator && other.number < own.number)
      leave_memory_for(other.coordinator->latest(), weight, worker_set);
  }
  return worker_set;
}

}  // namespace driftwell
