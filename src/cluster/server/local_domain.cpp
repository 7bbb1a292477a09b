#include "cluster/server/local_domain.h"

#include <tbb/parallel_for.h>

#include <algorithm>

#include "cluster/common/plan_wire.h"
#include "dynamics/model.h"
#include "store/base_record.h"
#include "store/compaction_schedule.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// For work that differs in size, such as one slice each.
template <class Body>
void each_in_parallel(size_t count, Body body) {
  tbb::parallel_for(size_t{0}, count, body);
}

std::vector<ServerId> holders_of(const SlicePlan& slice) {
  std::vector<ServerId> holders = slice.backups;
  holders.push_back(slice.owner);
  return holders;
}

SharedBytes base_of(const SliceStepper& slice) {
  return share(base_payload(pack(slice.particles()), slice.last_kicks()));
}

Particles generate_blocks(const Model& model, const Grid& grid, const std::vector<size_t>& blocks) {
  constexpr size_t kParts = 16;
  std::array<Particles, kParts> parts;
  each_in_parallel(kParts, [&](size_t part) {
    for (size_t i = blocks.size() * part / kParts; i < blocks.size() * (part + 1) / kParts; ++i) {
      model.generate(grid, blocks[i], parts[part]);
    }
  });
  size_t count = 0;
  for (const Particles& part : parts) count += part.size();
  Particles all;
  all.reserve(count);
  for (const Particles& part : parts) all.append(part);
  return all;
}

}  // namespace

void LocalDomain::clear() {
  pass_.reset();
  slices_.clear();
  prepared_.clear();
  staying_.clear();
}

void LocalDomain::adopt_run(const pb::Run& run) {
  pass_.reset();
  prepared_.clear();
  staying_.clear();
  if (run.id() != run_.id() || !gravity_) {
    slices_.clear();
    physics_ = from_wire(run.physics());
    gravity_ = std::make_unique<Gravity>(physics_);
  }
  run_ = run;
}

void LocalDomain::join(const pb::Run& run) {
  adopt_run(run);
  slices_.clear();
}

bool LocalDomain::rewind(SliceId id, const Version& version) {
  const auto found = slices_.find(id);
  if (found == slices_.end()) return false;
  Slice& slice = found->second;
  size_t steps = 0;
  for (; !slice.finished.empty() && slice.finished.back().version != version; ++steps) slice.finished.pop_back();
  if (slice.finished.empty() || steps > slice.stepper.depth()) return false;
  slice.stepper.rewind(steps);
  return true;
}

void LocalDomain::load(SliceId id, const Version& version) {
  slices_.erase(id);
  auto prepared = prepared_.extract(id);
  SliceState state =
      store_.load(physics_, id, version, prepared ? std::optional(std::move(prepared.mapped())) : std::nullopt);
  slices_.emplace(id,
                  Slice{SliceStepper(physics_, std::move(state.particles), std::move(state.last_kicks)), {state.info}});
}

void LocalDomain::prepare(SliceState slice) {
  const SliceId id = slice.info.slice;
  if (!slices_.contains(id)) prepared_.insert_or_assign(id, std::move(slice));
}

void LocalDomain::generate(const Assignment& assignment) {
  const Layout& layout = *assignment.layout;
  const auto model = Model::parse(run_.model());
  std::vector<uint32_t> ranges(model->blocks());
  each_in_parallel(ranges.size(), [&](size_t block) {
    const Key key = key_of(model->landmark(physics_.grid, block), 0);
    ranges[block] = static_cast<uint32_t>(layout.decomposition->cuts.range_of(key));
  });
  for (const size_t range : layout.owned) {
    std::vector<size_t> blocks;
    for (size_t block = 0; block < ranges.size(); ++block) {
      if (ranges[block] == range) blocks.push_back(block);
    }
    Particles particles = generate_blocks(*model, physics_.grid, blocks);
    const SlicePlan& plan = layout.plan->slices[range];
    const SliceInfo info{plan.id, assignment.version, plan.from, tally(particles), bounds(particles)};
    slices_.emplace(plan.id, Slice{SliceStepper(physics_, std::move(particles)), {info}});
  }
}

StepOutput LocalDomain::open(const pb::Run& run, const Assignment& assignment, bool generating,
                             const std::multimap<SliceId, ServerId>& fills) {
  adopt_run(run);
  const Layout& layout = *assignment.layout;
  std::erase_if(slices_, [&](const auto& entry) {
    const SlicePlan* plan = layout.find(entry.first);
    return generating || !plan || plan->owner != self_;
  });
  if (generating && !layout.owned.empty()) generate(assignment);

  StepOutput step_output;
  for (const size_t range : layout.owned) {
    const SlicePlan& plan = layout.plan->slices[range];
    if (!rewind(plan.id, assignment.version)) load(plan.id, assignment.version);
    const SliceInfo& info = slices_.at(plan.id).finished.back();
    step_output.tally += info.tally;

    std::vector<ServerId> lacking = generating ? holders_of(plan) : std::vector<ServerId>();
    for (auto [fill, end] = fills.equal_range(plan.id); fill != end; ++fill) lacking.push_back(fill->second);
    if (!lacking.empty()) step_output.deliveries.push_back({{info}, std::move(lacking), true});
  }
  each_in_parallel(step_output.deliveries.size(), [&](size_t i) {
    SliceRecord& record = step_output.deliveries[i].record;
    record.payload = base_of(slices_.at(record.info.slice).stepper);
  });
  step_output.preview = preview(assignment);
  return step_output;
}

Departures LocalDomain::depart(const Assignment& assignment, Step committed) {
  const Layout& layout = *assignment.layout;
  const std::vector<SlicePlan>& plans = layout.plan->slices;
  for (const size_t range : layout.owned) {
    const SliceId id = plans[range].id;
    if (slices_.contains(id)) continue;
    if (assignment.previous_layout && assignment.previous_layout->find(id)) {
      load(id, assignment.previous_version);
    } else {
      slices_.emplace(id, Slice{SliceStepper(physics_, {})});
    }
  }
  // A slice that has passed to another owner is that one's to drift.
  std::erase_if(slices_, [&](const auto& entry) {
    const auto is_elsewhere = [&](const SlicePlan& plan) { return plan.id == entry.first && plan.owner != self_; };
    return std::any_of(plans.begin(), plans.end(), is_elsewhere);
  });

  struct Leaving {
    Slice* slice;
    std::optional<size_t> home;
    std::map<size_t, Particles> by_range;
  };
  std::vector<Leaving> leaving;
  for (auto& [id, slice] : slices_) {
    while (slice.finished.size() > 1 && slice.finished.front().version.step < committed) slice.finished.pop_front();
    if (!slice.finished.empty()) slice.stepper.forget(slice.finished.size() - 1);
    const SlicePlan* plan = layout.find(id);
    leaving.push_back({&slice, plan ? std::optional<size_t>(plan - plans.data()) : std::nullopt});
  }
  each_in_parallel(leaving.size(), [&](size_t i) {
    leaving[i].by_range = leaving[i].slice->stepper.depart(layout.decomposition->cuts, leaving[i].home);
  });

  std::map<size_t, Particles> by_range;
  for (Leaving& each : leaving) {
    each.slice->departures = 0;
    while (!each.by_range.empty()) {
      auto group = each.by_range.extract(each.by_range.begin());
      each.slice->departures += group.mapped().size();
      const auto placed = by_range.insert(std::move(group));
      if (!placed.inserted) placed.position->second.append(placed.node.mapped());
    }
  }
  std::erase_if(slices_, [&](const auto& entry) { return !layout.find(entry.first); });
  return address(std::move(by_range), assignment);
}

Departures LocalDomain::address(std::map<size_t, Particles> by_range, const Assignment& assignment) {
  Departures departures;
  for (const auto& entry : slices_) departures.kept += entry.second.stepper.particles().size();
  std::vector<std::pair<Particles*, Bytes*>> to_pack;
  for (auto& [range, particles] : by_range) {
    const ServerId owner = assignment.layout->decomposition->owners[range];
    if (owner == self_) {
      departures.kept += particles.size();
      staying_[range] = std::move(particles);
    } else {
      pb::Migrants& batch = departures.batches[owner];
      batch.set_step(assignment.version.step.value);
      batch.set_count(batch.count() + particles.size());
      to_pack.emplace_back(&particles, &(*batch.mutable_by_range())[static_cast<uint32_t>(range)]);
    }
  }
  each_in_parallel(to_pack.size(), [&](size_t i) { *to_pack[i].second = pack(std::exchange(*to_pack[i].first, {})); });
  return departures;
}

void LocalDomain::arrive(const Assignment& assignment, const std::vector<pb::Migrants>& batches) {
  pass_.reset();
  const Layout& layout = *assignment.layout;
  if (layout.owned.empty()) return;

  std::vector<OwnedRange> owned(layout.owned.size());
  for (const size_t range : layout.owned) staying_[range];
  each_in_parallel(owned.size(), [&](size_t i) {
    const size_t range = layout.owned[i];
    Particles arrivals = std::move(staying_.at(range));
    for (const pb::Migrants& batch : batches) {
      const auto packed = batch.by_range().find(static_cast<uint32_t>(range));
      if (packed != batch.by_range().end()) arrivals.append(unpack(packed->second));
    }
    Slice& slice = slices_.at(layout.plan->slices[range].id);
    slice.arrivals = arrivals.size();
    slice.stepper.arrive(std::move(arrivals));
    owned[i] = {range, &slice.stepper.particles()};
  });
  staying_.clear();

  if (run_.expensive_region() > 0) {
    const auto& owners = layout.decomposition->owners;
    const double share = 1.0 / static_cast<double>(std::set(owners.begin(), owners.end()).size());
    gravity_->set_expensive_region({run_.expensive_region(), share, assignment.version.step});
  }
  pass_ = gravity_->begin(self_, layout.decomposition, std::move(owned));
}

StepOutput LocalDomain::finish(const Assignment& assignment) {
  const Layout& layout = *assignment.layout;
  StepOutput step_output{.diagnostics = Diagnostics()};

  std::vector<SliceStepper::Finished> results(layout.owned.size());
  const auto plan_of = [&](size_t i) -> const SlicePlan& { return layout.plan->slices[layout.owned[i]]; };
  for (size_t i = 0; i < results.size(); ++i) {
    const SliceId id = plan_of(i).id;
    const uint64_t migrants = slices_.at(id).departures + slices_.at(id).arrivals;
    step_output.loads.push_back({id, pass_->profile(i, profile_pieces(*layout.plan)), migrants});
  }
  each_in_parallel(results.size(),
                   [&](size_t i) { results[i] = slices_.at(plan_of(i).id).stepper.finish(pass_->forces(i)); });

  for (size_t i = 0; i < results.size(); ++i) {
    const SlicePlan& plan = plan_of(i);
    slices_.at(plan.id).finished.push_back({plan.id, assignment.version, plan.from, results[i].tally, results[i].box});
    step_output.tally += results[i].tally;
    *step_output.diagnostics += results[i].diagnostics;
    deliver(assignment, i, std::move(results[i].change), step_output);
  }
  step_output.preview = preview(assignment);
  return step_output;
}

std::optional<Bytes> LocalDomain::preview(const Assignment& assignment) const {
  if (assignment.preview_share == 0 || assignment.layout->owned.empty()) return std::nullopt;
  std::vector<Key> all;
  for (const auto& entry : slices_) {
    const std::vector<Key> keys = entry.second.stepper.preview(assignment.preview_share);
    all.insert(all.end(), keys.begin(), keys.end());
  }
  return preview_to_wire(std::move(all));
}

// A holder that has the step before gets the change, and any other gets the whole slice. Now and then all get it whole,
// as a new base: that costs a tenth of their replaying the log. Every server takes its slices in turn in the same few
// steps, so that the other steps wait for nobody's base.
void LocalDomain::deliver(const Assignment& assignment, size_t owned, SharedBytes change, StepOutput& step_output) {
  const SlicePlan& plan = assignment.layout->plan->slices[assignment.layout->owned[owned]];
  const Slice& slice = slices_.at(plan.id);
  const SlicePlan* before = assignment.previous_layout ? assignment.previous_layout->find(plan.id) : nullptr;
  const uint32_t period =
      steps_between_bases(store_.options().compaction_steps, slice.finished.back().tally.count, slice.arrivals);
  const bool base_is_due = (assignment.version.step.value + owned) % period == 0;
  Delivery changed{{slice.finished.back(), assignment.previous_version, std::move(change)}};
  Delivery whole{.record = {slice.finished.back()}, .fills = !base_is_due};
  for (const ServerId holder : holders_of(plan)) {
    (before && holds(*before, holder) && !base_is_due ? changed : whole).holders.push_back(holder);
  }
  if (!changed.holders.empty()) step_output.deliveries.push_back(std::move(changed));
  if (!whole.holders.empty()) {
    whole.record.payload = base_of(slice.stepper);
    step_output.deliveries.push_back(std::move(whole));
  }
}

}  // namespace driftwell
