#include "balance/balancer.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <iterator>
#include <random>
#include <utility>

#include "balance/backups.h"
#include "balance/hot_spots.h"
#include "balance/opening.h"
#include "balance/relay_tree.h"
#include "balance/sampled_partition.h"
#include "balance/scramble.h"
#include "balance/seats.h"
#include "balance/shifts.h"
#include "balance/slicing.h"
#include "balance/swaps.h"
#include "balance/work.h"

namespace driftwell {

using namespace balance;

namespace {

constexpr size_t kPiecesInAll = 60000;  // About 0.6 MB for the leader to take in.
constexpr size_t kMinPieces = 4;
constexpr size_t kMaxPieces = 64;
constexpr int kMaxStepsAhead = 6;

// In one step. On 64 real machines a merger had 0.003, and a collapse this much 60 steps before its densest moment.
constexpr double kGreatUpheaval = 0.03;
// Enough to get past a step that was given up, from the last commit before it.
constexpr int kWarySteps = 8;
// A server's particles, over those meant for it. The usual planning sets less than this right by itself.
constexpr double kUsualMiss = 1.25;

// More than the plans that can be made beyond the last commit.
constexpr size_t kPlansRemembered = 12;

uint64_t fingerprint(const Plan& plan) {
  constexpr uint64_t kPrime = 0x100000001b3;  // FNV's.
  uint64_t hash = 0;
  for (const SlicePlan& slice : plan.slices) {
    hash = (hash ^ slice.id) * kPrime;
    for (const uint64_t word : slice.from.words) hash = std::rotl(hash ^ word, 31) * kPrime;
  }
  return hash;
}

}  // namespace

struct Balancer::State {
  BalanceMode mode;
  std::mt19937_64 random;
  Speeds speeds;
  CostProfile cost_profile;
  HotSpots hot_spots;
  Seats seats;
  // Those of the last plans, newest first, with the fingerprints of their cuts. An epoch goes back to one of them.
  std::deque<std::pair<uint64_t, Seats>> past_seats;
  SliceIds ids;
  int steps_ahead = 0;               // Of the newest plan made, beyond the newest step observed.
  bool split_due = false;            // In the fixed mode: the seats have not been sized for the present worker set.
  int wary_steps = 0;                // For which previews are still wanted.
  bool in_step = false;              // The cost profile is that of the step before the next to be observed.
  std::map<ServerId, double> meant;  // Each server's particles, in the newest plan.

  double count() const {
    double sum = 0;
    for (const Cell& cell : cost_profile.cells()) sum += cell.count;
    return sum;
  }

  bool knows_speeds() const { return mode == BalanceMode::adaptive && speeds.acquainted(); }

  Draft new_draft(const WorkerSet& worker_set) {
    if (mode == BalanceMode::adaptive) return {worker_set, speeds.rate(worker_set)};
    return {worker_set, std::vector<Rating>(worker_set.servers.size(), {kThreadSpeed, kThreadSpeed})};
  }

  // The cost profile, divided at every key that the next plan may need.
  std::vector<Cell> cells_for(const Plan& plan) {
    std::vector<Key> cuts;
    for (const SlicePlan& slice : plan.slices) cuts.push_back(slice.from);
    const std::vector<Key> others =
        mode == BalanceMode::scrambled ? arbitrary_cuts(cost_profile.cells(), random) : seats.starts();
    std::vector<Key> all;
    std::merge(cuts.begin(), cuts.end(), others.begin(), others.end(), std::back_inserter(all));
    std::vector<Cell> cells = divided(cost_profile.cells(), all);
    if (mode == BalanceMode::fixed) {
      for (Cell& cell : cells) cell.work = cell.count * (kGravityWork + kOwnerWork);
    }
    return cells;
  }

  Plan finish(const Draft& draft, const Plan& current) {
    meant.clear();
    for (const DraftCell& cell : draft.cells) meant[draft.workers[cell.owner].id] += cell.count;
    if (mode == BalanceMode::scrambled) return {draft.slice_plans(), scrambled_tree(draft, current.parents, random)};
    Plan plan{draft.slice_plans(), relay_tree(draft, seats.order(draft), current.parents)};
    past_seats.emplace_front(fingerprint(plan), seats);
    if (past_seats.size() > kPlansRemembered) past_seats.pop_back();
    return plan;
  }

  // Those that stand in for others only seem late until their speeds are known.
  void meet_emergencies(Draft& draft) const {
    if (knows_speeds()) seats.mark_homes(draft);
    relieve(draft);
  }

  Plan open_epoch(Draft& draft, const Opening& opening, const Plan& previous) {
    const auto same_cuts = [cuts = fingerprint(opening.plan)](const auto& past) { return past.first == cuts; };
    const auto past = std::find_if(past_seats.begin(), past_seats.end(), same_cuts);
    const bool continues = past != past_seats.end();
    if (!continues || !cost_profile.measured()) {
      cost_profile = CostProfile(opening.plan, opening.counts);
      hot_spots = {};
    }
    seats = continues ? past->second : Seats(opening.seating, draft);
    if (!continues && previous.slices.empty()) seats.mark_as_guess();
    steps_ahead = 0;  // This plan is for a step that has been taken.
    in_step = false;
    split_due = true;
    draft.load(opening.plan, cells_for(opening.plan));
    evacuate(draft);
    if (mode == BalanceMode::adaptive) {
      hot_spots.predict(draft, steps_ahead + 1);
      meet_emergencies(draft);
    }
    complete_backups(draft, random);
    return finish(draft, previous);
  }

  // Free moves come first, then those in the background, and last those that the step has to wait for.
  void rebalance(Draft& draft) {
    hot_spots.predict(draft, steps_ahead);
    if (mode == BalanceMode::adaptive) meet_emergencies(draft);
    if (!seats.under_way()) review_seats(draft);
    if (seats.under_way()) {
      seats.stride(draft);
    } else {
      shift_home(draft);
    }
    deal_hot_cells(draft);
    reslice(draft, ids);
  }

  void review_seats(Draft& draft) {
    // A new leader would otherwise undo its predecessor's work, and do it again two steps later.
    const bool may_resize = knows_speeds() || mode == BalanceMode::fixed;
    if (may_resize) split_due = seats.update_members(draft) || split_due;
    seats.mark_homes(draft);
    return_home(draft);
    name_heirs(draft);
    if (may_resize && (knows_speeds() || split_due)) split_due = seats.resize(draft);
  }
};

Balancer::Balancer(BalanceMode mode, uint64_t seed) : state_(new State{mode, std::mt19937_64(seed)}) {}

Balancer::~Balancer() = default;

Plan Balancer::first_plan(const WorkerSet& worker_set, const std::vector<Key>& sample, uint64_t count) {
  state_->speeds.hear(worker_set);
  Draft draft = state_->new_draft(worker_set);
  return state_->open_epoch(draft, divide_sample(draft, sample, count, state_->ids), {});
}

Plan Balancer::recover(const WorkerSet& worker_set, const std::vector<FoundSlice>& found, const Plan& previous) {
  for (const FoundSlice& slice : found) state_->ids.note(slice.id);
  for (const SlicePlan& slice : previous.slices) state_->ids.note(slice.id);
  state_->speeds.hear(worker_set);
  Draft draft = state_->new_draft(worker_set);
  return state_->open_epoch(draft, adopt_found(draft, found, previous), previous);
}

void Balancer::observe(const Plan& plan, const std::vector<ServerLoad>& loads) {
  state_->steps_ahead = std::max(state_->steps_ahead - 1, 0);
  // A run's first step is cold, and mostly spent on moving particles to their slices.
  const bool warm = state_->cost_profile.measured();
  const std::vector<Cell> before = state_->cost_profile.cells();
  const std::vector<Account> accounts = state_->cost_profile.observe(plan, loads);
  const bool comparable = std::exchange(state_->in_step, !accounts.empty());
  if (accounts.empty()) return;
  if (warm) state_->speeds.observe(accounts);
  if (state_->mode != BalanceMode::adaptive) return;
  state_->hot_spots.observe(state_->cost_profile.cells(), plan.parents.size());
  if (comparable && upheaval(before, state_->cost_profile.cells(), plan) > kGreatUpheaval)
    state_->wary_steps = kWarySteps;
}

void Balancer::surprised() { state_->wary_steps = kWarySteps; }

double Balancer::preview_share() const {
  return state_->wary_steps > 0 ? share_to_preview(state_->count(), std::max<size_t>(state_->meant.size(), 1)) : 0;
}

Plan Balancer::revise_with_preview(const WorkerSet& worker_set, const Plan& current, const std::vector<Key>& preview) {
  State& state = *state_;
  state.steps_ahead = std::min(state.steps_ahead + 1, kMaxStepsAhead);
  state.wary_steps = std::max(state.wary_steps - 1, 0);
  for (const SlicePlan& slice : current.slices) state.ids.note(slice.id);
  Draft draft = state.new_draft(worker_set);
  // Every particle may well be an arrival.
  for (Worker& worker : draft.workers)
    worker.most_owned *= kMemoryBytesOwned / (kMemoryBytesOwned + kMemoryBytesArrived);
  const Opening foreseen = foresee(draft, current, preview, state.count(), state.ids);
  draft.load(foreseen.plan, CostProfile(foreseen.plan, foreseen.counts).cells());
  state.seats = Seats(foreseen.seating, draft);
  state.seats.mark_as_guess();
  if (state.knows_speeds()) spare_relays(draft, current.parents);
  evacuate(draft);
  improve_backups(draft, state.random);
  return state.finish(draft, current);
}

Allowance Balancer::allowance(const ServerTraits& server) const {
  const auto meant = state_->meant.find(server.id);
  return {meant == state_->meant.end() ? 0 : meant->second, server.memory_bytes};
}

bool Allowance::admits(uint64_t kept, uint64_t arrivals) const {
  const double owned = static_cast<double>(kept) + static_cast<double>(arrivals);
  const double bytes = owned * kMemoryBytesOwned + static_cast<double>(arrivals) * kMemoryBytesArrived;
  return memory_bytes == 0 || bytes <= static_cast<double>(memory_bytes) || owned <= kUsualMiss * count;
}

void Balancer::slowed(ServerId server, double factor) { state_->speeds.slowed(server, factor); }

Plan Balancer::revise(const WorkerSet& worker_set, const Plan& current) {
  State& state = *state_;
  state.steps_ahead = std::min(state.steps_ahead + 1, kMaxStepsAhead);
  Draft draft = state.new_draft(worker_set);
  if (current.slices.empty()) return {{}, relay_tree(draft, {}, current.parents)};

  for (const SlicePlan& slice : current.slices) state.ids.note(slice.id);
  if (state.cost_profile.cells().empty())
    state.cost_profile = CostProfile(current, std::vector<double>(current.slices.size()));
  draft.load(current, state.cells_for(current));
  if (state.knows_speeds()) spare_relays(draft, current.parents);
  evacuate(draft);
  if (state.mode == BalanceMode::scrambled) {
    scramble(draft, state.ids, state.random);
  } else if (state.cost_profile.measured()) {
    state.rebalance(draft);
  }
  improve_backups(draft, state.random);
  return state.finish(draft, current);
}

double Balancer::speed(ServerId server) const { return state_->speeds.speed(server); }

size_t profile_pieces(const Plan& plan) {
  return std::clamp(kPiecesInAll / std::max<size_t>(plan.slices.size(), 1), kMinPieces, kMaxPieces);
}

}  // namespace driftwell
