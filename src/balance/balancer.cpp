#include "balance/balancer.h"

#include <algorithm>
#include <climits>
#include <random>
#include <utility>

#include "balance/estimate/hot_regions.h"
#include "balance/partition/hot_bins.h"
#include "balance/partition/loans.h"
#include "balance/partition/opening.h"
#include "balance/partition/partition.h"
#include "balance/partition/sampled_partition.h"
#include "balance/replicas/backups.h"
#include "balance/replicas/relay_tree.h"
#include "balance/scramble.h"
#include "balance/transfer/transfer.h"

namespace driftwell {

using namespace balance;

std::string g_planned, g_observed;

struct Balancer::State {
  BalanceMode mode;
  std::mt19937_64 random;
  Speeds speeds;
  CostProfile costs;
  HotRegions hot_regions;
  Partition partition;
  SliceIds ids;
  uint64_t revisions = 0;
  int steps_ahead = 0;                     // Of the newest plan, beyond the newest step observed.
  int preview_steps = 0;                   // For which previews are still wanted.
  int next_preview_steps = kPreviewSteps;  // After the next step that is given up.
  bool is_surprised = false;               // A step has been given up since the last opening.
  bool observed = false;                   // The costs are those of this epoch's latest observed step.
  bool is_opening = false;                 // No step of this epoch has been observed.
  bool moving = false;     // Particles are still on their way to the domains, which must stand still meanwhile.
  bool split_due = false;  // In the fixed mode, the domains have not been sized for the present servers.
  size_t servers = 0;      // In the newest plan.
  std::map<ServerId, double> planned_counts;
  std::map<SliceId, ServerId> new_backups;  // Of the newest plan.

  double count() const {
    double sum = 0;
    for (const Bin& bin : costs.bins()) sum += bin.count;
    return sum;
  }

  bool knows_costs() const { return mode == BalanceMode::adaptive && costs.measured(); }
  bool knows_loads() const { return knows_costs() && speeds.measured(); }

  // An epoch's first steps are long enough without loading slices for the sake of speed.
  Trades trades() const {
    if (mode != BalanceMode::adaptive) return Trades::old_loans;
    if (!knows_costs()) return Trades::stalled;
    return is_opening ? Trades::urgent : Trades::all;
  }

  Draft new_draft(const WorkerSet& worker_set, double particles) const {
    if (mode == BalanceMode::adaptive) return {worker_set, speeds.estimates(worker_set), particles};
    return {worker_set, std::vector<SpeedEstimate>(worker_set.servers.size()), particles};
  }

  // The first stage: loads the plan with the costs that its bins will have, divided at every key that may become a cut.
  void estimate(Draft& draft, const Plan& plan) {
    std::vector<Key> cuts = mode == BalanceMode::scrambled ? arbitrary_cuts(costs.bins(), random) : std::vector<Key>();
    for (const SlicePlan& slice : plan.slices) {
      ids.note(slice.id);
      cuts.push_back(slice.from);
    }
    for (const Domain& domain : partition.domains) cuts.push_back(domain.from);
    std::ranges::sort(cuts);
    std::vector<Bin> bins = divided(costs.bins(), cuts);
    if (mode == BalanceMode::fixed) {
      for (Bin& bin : bins) bin.work = bin.count * (kGravityWork + kOwnerWork);
    }
    draft.load(plan, bins);
    for (DraftSlice& slice : draft.slices) {
      if (new_backups.contains(slice.id)) slice.unready = draft.find(new_backups.at(slice.id));
    }
    if (mode == BalanceMode::adaptive) draft.charge_leader();
    hot_regions.predict(draft, steps_ahead);
  }

  // The second and third stages.
  void rebalance(Draft& draft) {
    split_due = split_due || draft.workers.size() != servers || !partition.loans.empty();
    // A new leader that resized before it knew the speeds would undo its predecessor's work, and then do it again.
    const bool resize = observed && !moving && (mode == BalanceMode::fixed ? split_due : knows_loads());
    const bool resized = assign_bins(draft, partition, {.trades = trades(), .resize = resize});
    if (resize) split_due = resized;
    const bool is_put_off = is_opening && mode == BalanceMode::adaptive && put_off_moves(draft);
    deal_hot_bins(draft);
    const bool tidies = !is_opening && ++revisions % kTidySteps == 0;
    moving = !transfer(draft, ids, tidies ? Tidying::on : Tidying::off, partition.is_wary ? Haste::off : Haste::on) ||
             is_put_off;
    for (const DraftSlice& slice : draft.slices) {
      if (slice.fresh && slice.lent) partition.loans[slice.id] = kYoungLoanSteps;
    }
  }

  // The fourth stage.
  Plan place_replicas(Draft& draft, Replace replace, const Plan& current) {
    place_backups(draft, replace, random);
    g_planned.clear();
    draft.recount();
    for (WorkerIndex i = 0; i < draft.workers.size(); ++i) {
      const Worker& w = draft.workers[i];
      int borrowed = 0, lent = 0, own = 0;
      for (const DraftSlice& s : draft.slices) {
        own += s.owner == i;
        borrowed += s.owner == i && s.lent;
        lent += s.home == i && s.owner != i;
      }
      char text[300];
      snprintf(text, sizeof text, " %08llx:%.3f:%.3g:%.3g:%.3f:%.3f:%d:%d:%d:%.0f:%.0f", (unsigned long long)w.id,
               w.finish_s(w.hot_work), w.speed, w.lasting_speed, w.noise, w.wander, own, borrowed, lent, w.owned, w.backed_up);
      g_planned += text;
    }
    servers = draft.workers.size();
    planned_counts.clear();
    new_backups.clear();
    for (const DraftSlice& slice : draft.slices) {
      planned_counts[draft.workers[slice.owner].id] += slice.count;
      if (slice.new_backup != kNobody && slice.count > kQuicklyCopied)
        new_backups[slice.id] = draft.workers[slice.new_backup].id;
    }
    if (mode == BalanceMode::scrambled) return {draft.slice_plans(), scrambled_tree(draft, current.parents, random)};
    return {draft.slice_plans(), relay_tree(draft, current.parents)};
  }

  Plan open_epoch(Draft& draft, const Opening& opening, const Plan& previous) {
    if (!opening.continues || !costs.measured()) {
      costs = CostProfile(opening.plan, opening.counts);
      hot_regions = {};
      partition = partition_of(opening.former_plan, draft);
      partition.basis = opening.basis;
    }
    steps_ahead = 0;  // This plan is for a step that has been taken.
    if (std::exchange(is_surprised, false)) next_preview_steps = std::min(next_preview_steps, INT_MAX / 4) * 4;
    observed = false;
    is_opening = true;
    split_due = true;
    partition.large_moves_put_off = 0;
    if (partition.is_wary) partition.horizon_steps = kMinHorizonSteps;
    new_backups.clear();
    estimate(draft, opening.plan);
    for (DraftSlice& slice : draft.slices) {
      if (opening.unable.contains(slice.id)) slice.unable = opening.unable.at(slice.id);
    }
    assign_bins(draft, partition, {.trades = trades()});
    if (knows_costs()) put_off_moves(draft);
    promote_backups(draft);
    for (const DraftSlice& slice : draft.slices) draft.assign(slice, slice.owner);
    return place_replicas(draft, Replace::unsafe_backups, previous);
  }
};

Balancer::Balancer(BalanceMode mode, uint64_t seed) : state_(new State{mode, std::mt19937_64(seed)}) {}

Balancer::~Balancer() = default;

Plan Balancer::first_plan(const WorkerSet& worker_set, const std::vector<Key>& sample, uint64_t count) {
  state_->speeds.adopt_stated_speeds(worker_set, {});
  Draft draft = state_->new_draft(worker_set, static_cast<double>(count));
  return state_->open_epoch(draft, divide_sample(draft, sample, count, state_->ids), {});
}

Plan Balancer::recover(const WorkerSet& worker_set, const std::vector<FoundSlice>& found, const Plan& previous) {
  for (const SlicePlan& slice : previous.slices) state_->ids.note(slice.id);
  double particles = 0;
  std::set<ServerId> holders;
  for (const FoundSlice& slice : found) {
    particles += static_cast<double>(slice.count);
    holders.insert(slice.holders.begin(), slice.holders.end());
  }
  state_->speeds.adopt_stated_speeds(worker_set, holders);
  Draft draft = state_->new_draft(worker_set, particles);
  Opening opening = adopt_found(draft, found, previous);
  if (opening.continues && state_->observed && state_->knows_costs()) {
    keep_owners(draft, state_->costs.last_plan(), opening.plan);
  }
  return state_->open_epoch(draft, opening, previous);
}

void Balancer::observe(const Plan& plan, const std::vector<ServerLoad>& loads) {
  State& state = *state_;
  state.steps_ahead = std::max(state.steps_ahead - 1, 0);
  state.is_opening = false;
  const std::vector<Bin> before = state.costs.bins();
  const std::vector<Sample> samples = state.costs.observe(plan, loads);
  const bool consecutive = std::exchange(state.observed, !samples.empty());
  if (samples.empty()) return;
  g_observed.clear();
  for (const Sample& s : samples) {
    char text[300];
    snprintf(text, sizeof text, " %08llx:%.4g:%.4g:%.3f", (unsigned long long)s.server, s.work, s.moving_work, s.busy_s);
    g_observed += text;
  }
  state.speeds.observe(samples);
  if (state.mode != BalanceMode::adaptive) return;
  state.hot_regions.observe(state.costs.bins(), plan.parents.size());
  if (consecutive && net_churn(before, state.costs.bins(), plan) > kPreviewChurn)
    state.preview_steps = std::max(state.preview_steps, kPreviewSteps);
}

Plan Balancer::revise(const WorkerSet& worker_set, const Plan& current) {
  State& state = *state_;
  ++state.steps_ahead;
  state.speeds.review_rests(worker_set);
  Draft draft = state.new_draft(worker_set, state.count());
  if (current.slices.empty()) return {{}, relay_tree(draft, current.parents)};
  DW_CHECK(!state.partition.domains.empty());

  state.estimate(draft, current);
  if (state.mode != BalanceMode::scrambled && state.costs.measured()) {
    state.rebalance(draft);
  } else {
    evacuate(draft);
    promote_backups(draft);
    if (state.mode == BalanceMode::scrambled) scramble(draft, state.ids, state.random);
  }
  return state.place_replicas(draft, state.is_opening ? Replace::unsafe_backups : Replace::poor_backups, current);
}

Plan Balancer::revise_with_preview(const WorkerSet& worker_set, const Plan& current, const std::vector<Key>& preview) {
  State& state = *state_;
  ++state.steps_ahead;
  state.speeds.review_rests(worker_set);
  state.preview_steps = std::max(state.preview_steps - 1, 0);
  for (const SlicePlan& slice : current.slices) state.ids.note(slice.id);
  Draft draft = state.new_draft(worker_set, state.count());
  // Every particle may well be an arrival.
  for (Worker& worker : draft.workers)
    worker.max_owned *= kMemoryBytesOwned / (kMemoryBytesOwned + kMemoryBytesArrived);
  const Opening sampled = partition_preview(draft, current, preview, state.count(), state.ids);
  draft.load(sampled.plan, CostProfile(sampled.plan, sampled.counts).bins());
  state.partition = partition_of(sampled.former_plan, draft);
  evacuate(draft);
  promote_backups(draft);
  return state.place_replicas(draft, Replace::poor_backups, current);
}

void Balancer::slowed(ServerId server, double factor) { state_->speeds.slowed(server, factor); }

void Balancer::surprised() {
  state_->preview_steps = state_->next_preview_steps;
  state_->is_surprised = true;
}

double Balancer::preview_share() const {
  const double keys = std::min(kPreviewKeysEach * static_cast<double>(state_->servers), kMaxPreviewKeys);
  return state_->preview_steps > 0 ? keys / std::max(state_->count(), keys) : 0;
}

Allowance Balancer::allowance(const ServerTraits& server) const {
  const auto planned = state_->planned_counts.find(server.id);
  return {planned == state_->planned_counts.end() ? 0 : planned->second, server.memory_bytes};
}

double Balancer::speed(ServerId server) const { return state_->speeds.speed(server); }

std::set<ServerId> Balancer::too_slow(const WorkerSet& worker_set) const {
  const std::vector<SpeedEstimate> estimates = state_->speeds.estimates(worker_set);
  std::set<ServerId> slow;
  for (size_t i = 0; i < estimates.size(); ++i) {
    if (estimates[i].is_very_slow) slow.insert(worker_set.servers[i].id);
  }
  return slow;
}

bool Allowance::admits(uint64_t kept, uint64_t arrivals) const {
  const double owned = static_cast<double>(kept) + static_cast<double>(arrivals);
  const double bytes = owned * kMemoryBytesOwned + static_cast<double>(arrivals) * kMemoryBytesArrived;
  return memory_bytes == 0 || bytes <= static_cast<double>(memory_bytes) || owned <= kUsualMiss * count;
}

size_t profile_pieces(const Plan& plan) {
  return std::clamp(kPiecesInAll / std::max<size_t>(plan.slices.size(), 1), kMinPieces, kMaxPieces);
}

}  // namespace driftwell
