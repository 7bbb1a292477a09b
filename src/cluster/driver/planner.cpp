#include "cluster/driver/planner.h"

#include <algorithm>

#include "dynamics/model.h"
#include "run/layout.h"
#include "run/plan_wire.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// The first slices then differ by a few per cent, and a server's eight together by less.
constexpr size_t kLandmarksPerServer = 2048;
// A guess, which the balancer corrects when it next tries the server.
constexpr double kStragglerSpeed = 0.1;

// Where each particle stands for many, every second one is a landmark, so that shares err by some per cent. A large run
// has hundreds of blocks for each server, and the few blocks of its stand-in would give it far rougher cuts.
std::vector<Key> sample_of(const Model& model, const Physics& physics, size_t servers, uint64_t particle_weight) {
  std::vector<Key> sample;
  if (particle_weight > 1) {
    Particles all;
    for (size_t block = 0; block < model.blocks(); ++block) model.generate(physics, block, all);
    for (size_t i = 0; i < all.size(); i += 2) sample.push_back(key_of(all.get(i).position, all.id[i]));
  } else {
    const size_t size = std::min(model.blocks(), kLandmarksPerServer * servers);
    for (size_t i = 0; i < size; ++i)
      sample.push_back(key_of(model.landmark(physics.grid, i * model.blocks() / size), 0));
  }
  std::sort(sample.begin(), sample.end());
  return sample;
}

// In a small worker set every server is needed, however slow.
std::set<ServerId> very_slow_in(const WorkerSet& worker_set, const Balancer& balancer) {
  constexpr size_t kMinWorkerSet = 16;
  return worker_set.servers.size() < kMinWorkerSet ? std::set<ServerId>() : balancer.too_slow(worker_set);
}

std::vector<Key> merged(const std::vector<Bytes>& previews) {
  std::vector<Key> all;
  for (const Bytes& preview : previews) {
    const std::vector<Key> keys = preview_from_wire(preview);
    all.insert(all.end(), keys.begin(), keys.end());
  }
  std::sort(all.begin(), all.end());
  return all;
}

ServerLoad weighted(ServerLoad load, uint64_t particle_weight) {
  for (SliceLoad& slice : load.slices) {
    slice.migrants *= particle_weight;
    for (Piece& piece : slice.profile) piece.count *= particle_weight;
  }
  return load;
}

std::set<ServerId> distrusted_in(const WorkerSet& worker_set) {
  std::set<ServerId> distrusted;
  for (const ServerTraits& server : worker_set.servers) {
    if (server.is_distrusted) distrusted.insert(server.id);
  }
  return distrusted;
}

// Makes sure that the slice gets a trusted owner, or else a trusted backup.
void prefer_trusted_holders(const std::set<ServerId>& distrusted, FoundSlice& slice) {
  const ServerId first = slice.holders.front();
  std::erase_if(slice.holders, [&](ServerId holder) { return distrusted.contains(holder); });
  if (!slice.holders.empty()) return;
  slice.holders = {first};
  slice.unable.insert(slice.unable.end(), distrusted.begin(), distrusted.end());
}

// Lets backups take over from distrusted owners, and changes nothing else. The balancer would take several steps, or
// dissolve a slice, whose particles the old owner then has to move.
Plan with_trusted_owners(const std::set<ServerId>& distrusted, Plan plan) {
  for (SlicePlan& slice : plan.slices) {
    const auto heir =
        std::ranges::find_if(slice.backups, [&](ServerId backup) { return !distrusted.contains(backup); });
    if (distrusted.contains(slice.owner) && heir != slice.backups.end()) std::swap(slice.owner, *heir);
  }
  return plan;
}

bool has_owner_among(const std::set<ServerId>& servers, const Plan& plan) {
  return std::ranges::any_of(plan.slices, [&](const SlicePlan& slice) { return servers.contains(slice.owner); });
}

void require_trusted_owners(const std::set<ServerId>& distrusted, const Plan& plan) {
  if (has_owner_among(distrusted, plan))
    throw Error("no server that may compute the run can take over all of its slices");
}

Planned whole_plan(Plan plan) {
  validate(plan);
  Planned planned{std::make_shared<const Plan>(std::move(plan))};
  *planned.step_plan.mutable_plan() = plan_delta({}, *planned.plan);
  planned.step_plan.mutable_start();
  return planned;
}

}  // namespace

Planned Planner::idle(const WorkerSet& worker_set, const Plan& previous) {
  return whole_plan(Balancer(BalanceMode::fixed, 0).revise(worker_set, {.parents = previous.parents}));
}

Planned Planner::open(const pb::Run& run, const WorkerSet& worker_set, const std::optional<WholeVersion>& found,
                      const Plan& previous) {
  if (std::exchange(run_, run.id()) != run.id()) {
    const auto last_mode = static_cast<uint32_t>(BalanceMode::scrambled);
    balancer_ = std::make_unique<Balancer>(static_cast<BalanceMode>(std::min(run.balance_mode(), last_mode)), seed_);
  }
  const std::set<ServerId> distrusted = distrusted_in(worker_set);
  if (!found) {
    const auto model = Model::parse(run.model());
    const std::vector<Key> sample =
        sample_of(*model, from_wire(run.physics()), worker_set.servers.size(), particle_weight_);
    Plan plan = balancer_->first_plan(worker_set, sample, particle_weight_ * model->count());
    require_trusted_owners(distrusted, plan);
    return asking_for_preview(whole_plan(std::move(plan)));
  }

  std::vector<FoundSlice> slices = found->slices;
  for (FoundSlice& slice : slices) {
    slice.count *= particle_weight_;
    prefer_trusted_holders(distrusted, slice);
  }
  Planned planned = whole_plan(balancer_->recover(worker_set, slices, previous));
  planned.very_slow = very_slow_in(worker_set, *balancer_);
  std::map<SliceId, const FoundSlice*> by_id;
  for (const FoundSlice& slice : found->slices) {
    by_id[slice.id] = &slice;
    planned.counts[slice.id] = slice.count;
  }
  for (const SlicePlan& slice : planned.plan->slices) {
    const std::vector<ServerId>& holders = by_id.at(slice.id)->holders;
    for (const ServerId backup : slice.backups) {
      if (std::find(holders.begin(), holders.end(), backup) != holders.end()) continue;
      pb::StepPlan::Start::Fill& fill = *planned.step_plan.mutable_start()->add_fills();
      fill.set_slice(slice.id);
      fill.set_backup(backup);
    }
  }
  return asking_for_preview(std::move(planned));
}

Planned Planner::asking_for_preview(Planned planned) const {
  planned.step_plan.set_preview_share(balancer_->preview_share());
  planned.wants_preview = planned.step_plan.preview_share() > 0;
  return planned;
}

void Planner::slowed(const std::set<ServerId>& servers) {
  if (!balancer_) return;
  for (const ServerId server : servers) balancer_->slowed(server, kStragglerSpeed);
}

Planned Planner::next(const WorkerSet& worker_set, std::shared_ptr<const Plan> current,
                      const std::vector<Observation>& observations, const std::vector<Bytes>& previews) {
  Planned planned;
  for (const Observation& observation : observations) {
    std::vector<ServerLoad> loads;
    for (const Bytes& load : observation.loads.loads()) {
      loads.push_back(weighted(from_wire(parse<pb::ServerLoad>(load)), particle_weight_));
    }
    balancer_->observe(*observation.plan, loads);
    for (const ServerLoad& load : loads) {
      planned.workloads[load.id] = {load.busy_s, balancer_->speed(load.id)};
      for (const SliceLoad& slice : load.slices) {
        uint64_t& count = planned.counts[slice.id] = 0;
        for (const Piece& piece : slice.profile) count += piece.count / particle_weight_;
      }
    }
  }

  Plan plan;
  const std::set<ServerId> distrusted = distrusted_in(worker_set);
  if (has_owner_among(distrusted, *current)) {
    plan = with_trusted_owners(distrusted, *current);
  } else if (previews.empty()) {
    plan = balancer_->revise(worker_set, *current);
    for (const ServerTraits& server : worker_set.servers) planned.allowances[server.id] = balancer_->allowance(server);
  } else {
    plan = balancer_->revise_with_preview(worker_set, *current, merged(previews));
  }
  require_trusted_owners(distrusted, plan);
  planned = asking_for_preview(std::move(planned));
  planned.very_slow = very_slow_in(worker_set, *balancer_);
  if (plan == *current) {
    planned.plan = std::move(current);
    return planned;
  }
  validate_transition(*current, plan);
  *planned.step_plan.mutable_plan() = plan_delta(*current, plan);
  for (const ServerId drained_owner : drained_owners_between(*current, plan))
    planned.step_plan.add_drained_owners(drained_owner);
  planned.plan = std::make_shared<const Plan>(std::move(plan));
  return planned;
}

}  // namespace driftwell
