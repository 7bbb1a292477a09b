#include "run/new_holders.h"

namespace driftwell {

// Nothing is owed to a server that the plan has dropped.
NewHolders::OfStep& NewHolders::follow(const Assignment& assignment) {
  OfStep& step = steps_[assignment.version.step];
  step.version = assignment.version;
  for (auto& [id, slice] : step.slices)
    std::erase_if(slice.owed, [&](ServerId holder) { return !assignment.layout->plan->parents.contains(holder); });
  return step;
}

void NewHolders::end_step(const Assignment& assignment, const std::vector<Delivery>& deliveries) {
  OfStep& step = follow(assignment);
  for (const Delivery& delivery : deliveries) {
    OfSlice& slice = step.slices[delivery.record.info.slice];
    if (delivery.record.parent) slice.change = delivery.record;
    slice.served.insert(delivery.holders.begin(), delivery.holders.end());
  }
  serve(assignment);
}

void NewHolders::fill(const Assignment& assignment,
                      const google::protobuf::RepeatedPtrField<pb::StepPlan::Start::Fill>& fills) {
  forget_before(assignment.version.step);
  OfStep& step = follow(assignment);
  for (const pb::StepPlan::Start::Fill& fill : fills) {
    const SlicePlan* plan = assignment.layout->find(fill.slice());
    if (!plan || plan->owner != context_.self || !holds(*plan, fill.backup())) continue;
    OfSlice& slice = step.slices[fill.slice()];
    if (slice.served.insert(fill.backup()).second) slice.owed.insert(fill.backup());
  }
}

void NewHolders::serve(const Assignment& assignment) {
  OfStep& step = follow(assignment);
  for (const size_t range : assignment.layout->owned) {
    const SlicePlan& plan = assignment.layout->plan->slices[range];
    const SlicePlan* before = assignment.previous_layout ? assignment.previous_layout->find(plan.id) : nullptr;
    OfSlice& slice = step.slices[plan.id];
    for (const ServerId backup : plan.backups) {
      if (!slice.served.insert(backup).second) continue;
      if (slice.change && before && holds(*before, backup)) {
        context_.host.store({&backup, 1}, *slice.change);
      } else {
        slice.owed.insert(backup);
      }
    }
  }
}

std::optional<Job> NewHolders::next_job() {
  for (const auto& [number, step] : steps_) {
    for (const auto& [id, slice] : step.slices) {
      if (slice.owed.empty() || !store_.holds(id, step.version)) continue;
      return make_job(
          "load",
          [&domain = context_.domain, id = id, version = step.version] { return domain.whole_slice(id, version); },
          [this](const SliceRecord& record) {
            const auto step = steps_.find(record.info.version.step);
            if (step == steps_.end()) return;
            const std::set<ServerId> owed = std::exchange(step->second.slices[record.info.slice].owed, {});
            context_.host.event("lost backup replaced inside the epoch");
            context_.host.store(std::vector(owed.begin(), owed.end()), record);
          });
    }
  }
  return std::nullopt;
}

}  // namespace driftwell
