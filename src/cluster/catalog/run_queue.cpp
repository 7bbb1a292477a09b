#include "cluster/catalog/run_queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/bytes.h"
#include "cluster/catalog/replay_queue.h"
#include "cluster/catalog/replays.h"
#include "cluster/catalog/run_order.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/submitters.h"
#include "cluster/catalog/wanted.h"

namespace driftwell {
namespace {

// A party is a submitter, a suite of the operator's, or any other run by itself.
auto party_of(const pb::Run& run) {
  const std::string_view suite = run.submitter().empty() ? run.suite() : std::string_view();
  return std::tuple(std::string_view(run.submitter()), suite, is_one_of_many(run) ? 0 : run.id());
}

// Every party's first run comes before any party's second. The submitters draw lots every two minutes, so that all of
// them advance even if there are more of them than places.
std::vector<const pb::Run*> queue_of_shared_runs(const pb::ClusterConfig& config, const Histories& histories) {
  constexpr uint64_t kTurnMs = 120'000;
  const int most_of_a_party = std::max(3, config.members_size() / 2);  // Small runs then cover all the servers.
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

// They take no place in the queue, since no other run can make room for them. Notes in `choice` what they lack.
std::set<RunId> replays_that_cannot_fit(const pb::ClusterConfig& config, const Histories& histories,
                                        const std::function<std::string(uint64_t particles)>& lack_of_memory,
                                        SideChoice& choice) {
  std::set<RunId> replays;
  std::map<RunId, std::string> lacks;  // By the run that is replayed.
  for (const pb::Run& run : config.runs()) {
    if (!run.has_replay() || !wants_steps(run, history_of(histories, run.id()))) continue;
    const auto [lack, is_first] = lacks.try_emplace(run.replay().run());
    if (is_first) lack->second = lack_of_memory(particles_of(config, histories, run));
    if (lack->second.empty()) continue;
    replays.insert(run.id());
    if (!is_first) continue;
    choice.too_large.insert(run.id());
    choice.crowded_out[run.id()] = lack->second;
  }
  return replays;
}

}  // namespace

size_t places_for_shared_runs(const pb::ClusterConfig& config) {
  constexpr size_t kPlacesOfASmallPool = 10;
  return std::clamp<size_t>(config.members_size(), kPlacesOfASmallPool, kSideQueues - kMaxAdvancingReplays);
}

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
  SideChoice choice;
  std::vector<ClaimOnCores> claims;
  for (const RunId id : blocked) {
    const pb::Run* run = find_run(config, id);
    if (run && is_side_run(*run) && can_work(config, histories, *run)) choice.shares[id] = run->share();
  }
  // A run that cannot fit beside the active one takes no place.
  const pb::Run& active = active_run(config);
  const uint64_t active_particles = blocked.contains(active.id()) ? 0 : particles_of(config, histories, active);
  const size_t places = places_for_shared_runs(config);
  size_t shared = 0;
  for (const pb::Run* run : queue_of_shared_runs(config, histories)) {
    if (blocked.contains(run->id())) continue;
    if (shared < places && claims.size() < 4 * places) {
      shared += lack_of_memory(active_particles + particles_of(config, histories, *run)).empty() ? 1 : 0;
      claims.push_back({run, run->share()});
    } else if (!is_one_of_many(*run)) {
      choice.crowded_out[run->id()] = fmt::format("{} runs have a share of the pool, which is the most", shared);
    }
  }
  std::set<RunId> left_out = replays_that_cannot_fit(config, histories, lack_of_memory, choice);
  left_out.insert(blocked.begin(), blocked.end());
  std::ranges::copy(choose_replays(config, histories, left_out, kSideQueues - kMaxAdvancingReplays - shared),
                    std::back_inserter(claims));
  // Memory goes to lost steps, to the operator's runs, to the other replays, and then to submitters' runs.
  std::ranges::stable_sort(claims, {}, [&](const ClaimOnCores& claim) {
    if (claim.only_goes_on) return 4;
    if (!claim.run->has_replay()) return claim.run->submitter().empty() ? 1 : 3;
    return replays_go_first || purpose_of(*claim.run) == ReplayPurpose::lost_step ? 0 : 2;
  });

  bool has_room_for_a_replay = false;
  uint64_t particles = active_particles;
  for (const auto& [run, share, only_goes_on] : claims) {
    const uint64_t with_it = particles + particles_of(config, histories, *run);
    choice.has_replay |= run->has_replay();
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
  if (earlier == 0)
    return fmt::format("it waits for one of the {} places beside the pool's run", places_for_shared_runs(config));
  return fmt::format("it waits for its turn behind {} earlier runs of {}", earlier,
                     run.submitter().empty() ? "its suite" : run.submitter());
}

std::string waiting_alert(RunId run) { return fmt::format("waiting {:x}", run); }

}  // namespace driftwell
