#include "cluster/health/own_speed.h"

#include <spdlog/spdlog.h>

#include "cluster/consensus/log_text.h"
#include "gravity/simd.h"

namespace driftwell {
namespace {

// A server that measures at least this share of a core counts as having all of it, since the measurement is rough.
// On one-core virtual machines the kernel and the host take about a fifth.
constexpr double kNearlyWholeCore = 0.6;
constexpr Duration kProbeAgainAfter = std::chrono::seconds(15);

}  // namespace

void OwnSpeed::take_probe(double share) {
  cpu_share_ = share < kNearlyWholeCore ? share : 1;
  low_probes_ = cpu_share_ < 1 ? low_probes_ + 1 : 0;
}

void OwnSpeed::tick() {
  const bool matters =
      detector_.busy_s() > 0 || (cpu_share_ > 0 && cpu_share_ < kShareOfAStraggler);  // It may be resting.
  if (cpu_share_ < 1 && matters && context_.now() >= next_probe_) {
    next_probe_ = context_.now() + kProbeAgainAfter;
    context_.executor.cpu_probe(kCpuProbeSpan, [this](double share) { take_probe(share); });
  }
}

void OwnSpeed::probe(Task done) {
  next_probe_ = context_.now() + kProbeAgainAfter;
  context_.executor.cpu_probe(kCpuProbeSpan, [this, began = context_.now(), done = std::move(done)](double share) {
    take_probe(share);
    if (cpu_share_ < 1) spdlog::info("This server gets only {:.0f}% of a core", 100 * share);
    detector_.cpu_probed(share, context_.now() - began);
    done();
  });
}

void OwnSpeed::describe(pb::NodeStatus& status) const {
  status.set_cpu_share(static_cast<float>(cpu_share_));
  status.set_has_old_cpu(lacks_fast_arithmetic());
  status.set_force_speed(static_cast<float>(detector_.force_speed()));
}

}  // namespace driftwell
