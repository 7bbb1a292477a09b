#include "cluster/health/grace.h"

#include <algorithm>

#include "cluster/consensus/timing.h"
#include "cluster/health/params.h"
#include "net/params.h"

namespace driftwell {

bool is_forming(const pb::ClusterConfig& config) {
  return config.runs().empty() && static_cast<size_t>(config.members_size()) > net::kMaxSingleGroup;
}

Duration grace_at_the_start(uint64_t particles_per_server, uint64_t commits, Duration suspicion_timeout) {
  const double bytes = static_cast<double>(particles_per_server) * health::kFirstBytesPerParticle;
  const double flood_s = std::min(bytes / net::kMinBytesPerSecond, seconds(health::kLongestFirstSilence));
  const double share_left = 1 - static_cast<double>(commits) / health::kStepsOfAStart;
  return std::max(times(share_left * flood_s, std::chrono::seconds(1)) - suspicion_timeout, Duration{});
}

Duration grace_without_slices(Duration usual_step, Duration suspicion_timeout) {
  return std::clamp(usual_step - suspicion_timeout, Duration{}, times(health::kGraceWithoutSlices, suspicion_timeout));
}

}  // namespace driftwell
