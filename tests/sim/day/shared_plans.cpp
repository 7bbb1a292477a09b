// Takes the place of run/shared_plans.cpp. With a copy for each, 2,000 servers would need over 50 GB.
#include "run/shared_plans.h"

#include <algorithm>
#include <deque>

#include "run/plan_wire.h"

namespace driftwell {
namespace {

constexpr size_t kRemembered = 16;

}  // namespace

std::shared_ptr<const Plan> share_plan(const std::shared_ptr<const Plan>& before, const pb::PlanDelta& delta) {
  struct Entry {
    std::pair<std::shared_ptr<const Plan>, Bytes> origin;
    std::shared_ptr<const Plan> plan;
  };
  static std::deque<Entry> recent;
  Entry entry{{before, delta.SerializeAsString()}};
  if (const auto found = std::ranges::find(recent, entry.origin, &Entry::origin); found != recent.end())
    return found->plan;
  entry.plan = std::make_shared<const Plan>(before ? apply_delta(*before, delta) : apply_delta({}, delta));
  if (recent.size() == kRemembered) recent.pop_back();
  return recent.emplace_front(std::move(entry)).plan;
}

std::shared_ptr<const Decomposition> share_decomposition(Decomposition decomposition) {
  static std::deque<std::shared_ptr<const Decomposition>> recent;
  for (const auto& known : recent) {
    if (known->owners == decomposition.owners && known->cuts.starts() == decomposition.cuts.starts()) return known;
  }
  if (recent.size() == kRemembered) recent.pop_back();
  return recent.emplace_front(std::make_shared<const Decomposition>(std::move(decomposition)));
}

}  // namespace driftwell
