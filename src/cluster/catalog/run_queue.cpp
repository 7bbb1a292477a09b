#include "cluster/catalog/run_queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/bytes.h"
#include "cluster/catalog/holds.h"
#include "cluster/catalog/replays.h"
#include "cluster/catalog/run_order.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/submitters.h"

namespace driftwell {
namespace {

bool can_work(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  const History& history = history_of(histories, run.id());
  return wants_steps(run, history) && !is_being_branched(config, run.id()) &&
         !is_being_restored(config, run.id(), newest_or_first(run, history));
}

// Whether the replay has yet to reach a step without which a run or a branch cannot go on.
bool holds_up_a_run(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& replay) {
  const pb::Run* holder = is_restoring(replay) ? find_run(config, replay.replay().restores()) : nullptr;
  return holder && std::ranges::any_of(replay.replay().lost_steps(), [&](uint64_t step) {
           return !has_reached(replay, histories, {step}) && is_awaited(config, histories, *holder, {step});
         });
}

std::set<std::pair<RunId, Step>> steps_being_restored(const pb::ClusterConfig& config) {
  std::set<std::pair<RunId, Step>> steps;
  for (const pb::Run& run : config.runs()) {
    if (run.replay().stage() == pb::Replay::FAILED) continue;
    for (const uint64_t step : run.replay().lost_steps()) steps.emplace(run.replay().restores(), Step{step});
  }
  return steps;
}

// A replay does not compute a stretch that is being restored anyway. It starts again from the restored step.
bool waits_for_a_better_start(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run,
                              const std::set<std::pair<RunId, Step>>& being_restored) {
  const std::optional<Step> start = better_start(run, histories, being_restored);
  const pb::Run* restoring = start ? find_restoring_replay(config, run.replay().run(), *start) : nullptr;
  return restoring &&
         steps_to_reach(*restoring, histories, *start) <= steps_between({run.replay().from_step()}, *start);
}

// The replays that can work, the most urgent first: those that hold up a run, then those with a step that is in demand,
// and among equals the one that has the fewest steps to go.
std::vector<const pb::Run*> queue_of_replays(const pb::ClusterConfig& config, const Histories& histories) {
  const auto being_restored = steps_being_restored(config);
  const auto in_demand = steps_in_demand(config, histories, being_restored);
  std::map<std::tuple<bool, bool, uint64_t, size_t>, const pb::Run*> ranked;
  for (const pb::Run& run : config.runs()) {
    if (!run.has_replay() || !is_side_run(run) || !can_work(config, histories, run)) continue;
    if (waits_for_a_better_start(config, histories, run, being_restored)) continue;
    const auto& lost = run.replay().lost_steps();
    const auto wanted = std::ranges::find_if(lost, [&](uint64_t step) {
      return in_demand.contains({run.replay().restores(), {step}}) && !has_reached(run, histories, {step});
    });
    const uint64_t steps =
        wanted != lost.end() ? steps_to_reach(run, histories, {*wanted}) : steps_left(run, histories);
    const std::tuple rank(!holds_up_a_run(config, histories, run), wanted == lost.end(), steps, ranked.size());
    ranked[rank] = &run;
  }
  std::vector<const pb::Run*> queue;
  for (const auto& entry : ranked) queue.push_back(entry.second);
  return queue;
}

struct Claim {
  const pb::Run* run;
  double share;
};

// Two replays of each kind advance: the most urgent, and the oldest, which newer ones could otherwise hold back for
// ever.
template <class IsOfKind>
void add_claims(std::vector<const pb::Run*> queue, const std::set<RunId>& blocked, IsOfKind is_of_kind,
                std::vector<Claim>& claims) {
  constexpr double kPartOfTheOldest = 0.2;
  std::erase_if(queue, [&](const pb::Run* run) { return !is_of_kind(*run) || blocked.contains(run->id()); });
  if (queue.empty()) return;
  const pb::Run* oldest =
      std::ranges::min(queue, {}, [](const pb::Run* run) { return run->replay().stage_began_ms(); });
  const double share = share_of_its_kind(*oldest);
  if (oldest != queue.front()) claims.push_back({queue.front(), share * (1 - kPartOfTheOldest)});
  claims.push_back({oldest, oldest == queue.front() ? share : share * kPartOfTheOldest});
}

// A party is a submitter, a suite of the operator's, or any other run by itself.
auto party_of(const pb::Run& run) {
  const std::string_view suite = run.submitter().empty() ? run.suite() : std::string_view();
  return std::tuple(std::string_view(run.submitter()), suite, is_one_of_many(run) ? 0 : run.id());
}

// Every party's first run comes before any party's second. The submitters draw lots every two minutes, so that all of
// them advance even if there are more of them than places.
std::vector<const pb::Run*> queue_of_shared_runs(const pb::ClusterConfig& config, const Histories& histories) {
  constexpr uint64_t kTurnMs = 120'000;
  const int most_of_a_party = std::max(3, config.members_size() / 4);  // Small runs then cover all the servers.
  std::map<decltype(party_of(pb::Run())), int> places;
  std::map<std::tuple<int, uint64_t, size_t>, const pb::Run*> ranked;
  for (const pb::Run& run : config.runs()) {
    if (!is_side_run(run) || run.hidden() || !wants_steps(run, history_of(histories, run.id()))) continue;
    int& place = places[party_of(run)];
    const std::string& submitter = run.submitter();
    if (place == 0 && !submitter.empty() && !limits_of(config, submitter)) place = most_of_a_party;
    if (place == most_of_a_party || !can_work(config, histories, run)) continue;
    const uint64_t turn = config.retention().clock_ms() / kTurnMs;
    const uint64_t lot = submitter.empty() ? 0 : checksum(fmt::format("{} {}", submitter, turn));
    const std::tuple rank(place++, lot, ranked.size());
    ranked[rank] = &run;
  }
  std::vector<const pb::Run*> queue;
  for (const auto& entry : ranked) queue.push_back(entry.second);
  return queue;
}

}  // namespace

RunId choose_run(const pb::ClusterConfig& config, const Histories& histories, bool blocked, bool frees_memory) {
  const pb::Run& active = active_run(config);
  std::vector<RunId> queue;
  for (const pb::Run* run : runs_in_order(config)) {
    if (!run->hidden() && !is_side_run(*run) && can_work(config, histories, *run)) queue.push_back(run->id());
  }
  auto next = std::ranges::find(queue, active.id());
  // After a blocked run the search starts behind it, so that two blocked runs cannot keep a third waiting.
  if (next != queue.end() && blocked) ++next;
  if (!queue.empty()) return next != queue.end() ? *next : queue.front();
  // A run finds its restored step by being activated again.
  const Step newest = newest_or_first(active, history_of(histories, active.id()));
  return active.hidden() || frees_memory || is_being_restored(config, active.id(), newest) ? 0 : active.id();
}

void activate_run(pb::ClusterConfig& config, const Histories& histories, RunId id) {
  for (pb::Run& run : *config.mutable_runs()) {
    if (run.id() == id) {
      wake_run(config, run);
    } else if (!run.has_suspended_at() && !is_side_run(run)) {
      run.set_suspended_at(history_of(histories, run.id()).end().value);
    }
  }
}

SideChoice choose_side_runs(const pb::ClusterConfig& config, const Histories& histories, const std::set<RunId>& blocked,
                            const std::function<std::string(uint64_t particles)>& lack_of_memory,
                            bool replays_go_first) {
  const std::vector<const pb::Run*> replays = queue_of_replays(config, histories);
  SideChoice choice;
  std::vector<Claim> claims;
  add_claims(replays, blocked, is_restoring, claims);
  for (const RunId id : blocked) {
    const pb::Run* run = find_run(config, id);
    if (run && can_work(config, histories, *run)) choice.shares[id] = run->share();
  }
  // A run that cannot fit beside the active one takes no place.
  const uint64_t active_particles = particles_of(config, histories, active_run(config));
  size_t shared = 0;
  for (const pb::Run* run : queue_of_shared_runs(config, histories)) {
    if (blocked.contains(run->id())) continue;
    if (shared < kMaxSharedRuns && claims.size() < 4 * kMaxSharedRuns) {
      shared += lack_of_memory(active_particles + particles_of(config, histories, *run)).empty() ? 1 : 0;
      claims.push_back({run, run->share()});
    } else if (!is_one_of_many(*run)) {
      choice.crowded_out[run->id()] = fmt::format("{} runs have a share of the pool, which is the most", shared);
    }
  }
  add_claims(
      replays, blocked, [](const pb::Run& run) { return !is_restoring(run) && !is_for_recheck(run); }, claims);
  add_claims(replays, blocked, is_for_recheck, claims);
  std::stable_partition(claims.begin(), claims.end(),
                        [](const Claim& claim) { return claim.run->submitter().empty(); });
  if (replays_go_first)
    std::stable_partition(claims.begin(), claims.end(), [](const Claim& claim) { return claim.run->hidden(); });

  bool has_room_for_a_replay = false;
  uint64_t particles = active_particles;
  for (const auto& [run, share] : claims) {
    const uint64_t with_it = particles + particles_of(config, histories, *run);
    choice.has_replay |= run->has_replay() && lack_of_memory(with_it - particles).empty();
    if (const std::string lack = lack_of_memory(with_it); !lack.empty()) {
      choice.crowded_out[run->id()] =
          particles == 0 ? lack : "with the other runs, " + lack + ". Pause a run, or add servers";
      choice.lacks_memory = true;
    } else {
      choice.shares[run->id()] = share;
      particles = with_it;
      has_room_for_a_replay |= run->has_replay();
    }
  }
  choice.crowds_out_replays = choice.has_replay && !has_room_for_a_replay;
  return choice;
}

double weight_of(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run,
                 const std::function<bool(RunId)>& has_work_here) {
  constexpr double kLeastOfTheActiveRun = 0.25;
  std::vector<const pb::Run*> here;
  std::set<std::string_view> submitters;
  for (const pb::Run& other : config.runs()) {
    if (other.has_suspended_at() || !is_side_run(other)) continue;
    if (other.id() != run.id() && has_work_here && !has_work_here(other.id())) continue;
    here.push_back(&other);
    if (!other.submitter().empty()) submitters.insert(other.submitter());
  }
  const auto share_of = [&](const pb::Run& each) {
    const double most = each.submitter().empty() ? 1 : kShareOfSubmitters / static_cast<double>(submitters.size());
    const auto is_of_its_party = [&](const pb::Run* other) { return party_of(*other) == party_of(each); };
    return std::min(each.share(), most) / static_cast<double>(std::ranges::count_if(here, is_of_its_party));
  };
  double sum = 0;
  double largest = 0;
  for (const pb::Run* other : here) {
    sum += share_of(*other);
    largest = std::max(largest, share_of(*other));
  }
  const pb::Run& active = active_run(config);
  const bool advances = wants_steps(active, history_of(histories, active.id()));
  const double weight = share_of(run) / (advances ? std::max(1 - sum, kLeastOfTheActiveRun) : largest);
  return std::isnormal(weight) && weight > 0 ? weight : 1;
}

std::string why_queued(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  if (!run.submitter().empty() && !limits_of(config, run.submitter()))
    return fmt::format("the key of its submitter, {}, has been revoked", run.submitter());
  size_t earlier = 0;
  for (const pb::Run& other : config.runs()) {
    if (other.id() == run.id()) break;
    earlier += party_of(other) == party_of(run) && wants_steps(other, history_of(histories, other.id())) ? 1 : 0;
  }
  if (earlier == 0) return fmt::format("it waits for one of the {} places beside the pool's run", kMaxSharedRuns);
  return fmt::format("it waits for its turn behind {} earlier runs of {}", earlier,
                     run.submitter().empty() ? "its suite" : run.submitter());
}

std::string waiting_alert(RunId run) { return fmt::format("waiting {:x}", run); }

}  // namespace driftwell
