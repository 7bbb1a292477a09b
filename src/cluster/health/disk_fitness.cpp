#include "cluster/health/disk_fitness.h"

#include <spdlog/spdlog.h>

namespace driftwell {
namespace {

// In units of Timing::suspicion.
constexpr int kFirstRest = 4;
constexpr int kLongestRest = 64;
constexpr int kFailuresRemembered = 4 * kLongestRest;

}  // namespace

void DiskFitness::fail(std::string why) {
  DW_CHECK(is_fit());
  why_unfit_ = std::move(why);
  spdlog::error("This server gives up its work, as {}", why_unfit_);
  const Duration unit = context_.options.timing.suspicion;
  if (context_.now() - next_test_ > kFailuresRemembered * unit) rest_ = {};
  rest_ = std::clamp(2 * rest_, kFirstRest * unit, kLongestRest * unit);
  next_test_ = context_.now() + rest_;
}

void DiskFitness::tick(bool is_stuck) {
  if (is_fit() || is_stuck || context_.now() < next_test_) return;
  next_test_ = context_.now() + kFirstRest * context_.options.timing.suspicion;
  store_worker_.test_disk([this](const std::exception_ptr& failure) {
    if (failure || is_fit()) return;
    spdlog::info("This server can work again");
    context_.event("disk recovered");
    why_unfit_.clear();
  });
}

}  // namespace driftwell
