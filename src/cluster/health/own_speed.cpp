#include "cluster/health/own_speed.h"

#include <spdlog/spdlog.h>

#include "cluster/consensus/log_text.h"
#include "gravity/simd.h"

namespace driftwell {
namespace {

// A server that measures at least this share of a core counts as having all of it, since the measurement is rough.
constexpr double kNearlyWholeCore = 0.7;

}  // namespace

void OwnSpeed::probe(Task done) {
  context_.executor.cpu_probe(kCpuProbeSpan, [this, began = context_.now(), done = std::move(done)](double share) {
    cpu_share_ = share < kNearlyWholeCore ? share : 1;
    if (cpu_share_ < 1) spdlog::info("This server gets only {:.0f}% of a core", 100 * share);
    detector_.cpu_probed(share, context_.now() - began);
    done();
  });
}

void OwnSpeed::describe(pb::NodeStatus& status) const {
  // An old CPU counts as a small share of a usual one, so that the leader need not find that out by giving it work.
  const double old_share = (cpu_share_ > 0 ? cpu_share_ : 1) / kSlowdownWithoutFastArithmetic;
  status.set_cpu_share(static_cast<float>(lacks_fast_arithmetic() ? old_share : cpu_share_));
  status.set_force_speed(static_cast<float>(detector_.force_speed()));
}

}  // namespace driftwell
