#include "run/shared_plans.h"

#include "run/plan_wire.h"

namespace driftwell {

std::shared_ptr<const Plan> share_plan(const std::shared_ptr<const Plan>& before, const pb::PlanDelta& delta) {
  return std::make_shared<const Plan>(before ? apply_delta(*before, delta) : apply_delta({}, delta));
}

std::shared_ptr<const Decomposition> share_decomposition(Decomposition decomposition) {
  return std::make_shared<const Decomposition>(std::move(decomposition));
}

}  // namespace driftwell
