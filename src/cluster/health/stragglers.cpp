#include "cluster/health/stragglers.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace driftwell {
namespace {

// Starting again costs about two steps, so it does not pay for a server that is less slow than this,
constexpr double kOverdueSteps = 2.5;
// nor when steps are so short that a prepare round takes longer than many of them.
constexpr double kMinDelayS = 1;
// Loans relieve a server after two steps. If each takes less than this many usual ones, that is cheaper too.
constexpr double kBearableSteps = 2;

constexpr double kForceMemoryS = 0.25;
constexpr double kLongestStretchS = 0.1;  // A longer one counts no more, so that a lone stall is not taken for a speed.
constexpr double kMinStretchCost = 1e6;   // With less, the overheads are all that is measured.
// Of its best. Half a core, shared with a leader's other duties, still gives more.
constexpr double kSlowedSpeed = 0.2;
// Of its usual speed. A server that is slower than this would hold up the step under way and the next, which is planned
// already, for longer than a new epoch takes.
constexpr double kHopelessSpeed = 0.25;
// Of its usual speed. If a CPU probe leaves it less than this, its earlier steps say nothing about its next ones.
constexpr double kChangedSpeed = 0.7;
constexpr double kLostCpuShare = 0.5;     // A straggler gets less than this share of its usual CPU time.
constexpr double kUsualSpeedGain = 0.25;  // The weight of the newest step.
// A CPU probe that ends later than this has met a pause. At a tenth of its speed, a busy loop has been 0.7 s late.
constexpr Duration kLongestCpuProbe = std::chrono::milliseconds(1500);

// Servers that turn slow together are overdue at about the same time, and one new epoch should do for them all.
constexpr Duration kGathering = std::chrono::milliseconds(200);
// If more than one in so many are slow, the rest could not do their work any sooner.
constexpr size_t kRarity = 3;

}  // namespace

void StragglerDetector::begin_epoch(RunId run) {
  if (std::exchange(run_, run) != run) {
    steps_ = 0;
    best_speed_ = usual_speed_ = 0;
  }
  opening_ = true;
}

void StragglerDetector::end_step(Instant now, double cost) {
  const Instant began = std::exchange(ended_, now);
  is_forgiven_ = false;
  paused_s_ = 0;
  if (std::exchange(opening_, false)) return;
  step_s_[steps_++ % step_s_.size()] = seconds(now - began);
  cost_ = cost;
  if (cost > 0) usual_speed_ += (usual_speed_ > 0 ? kUsualSpeedGain : 1) * (force_speed() - usual_speed_);
}

void StragglerDetector::had_cpu(double cpu_s, double busy_s) {
  cpu_s = std::min(cpu_s, busy_s);
  if (!(cpu_s > 0)) return;
  usual_cpu_share_ += kUsualSpeedGain * (cpu_s / busy_s - usual_cpu_share_);
  usual_cpu_s_ += (usual_cpu_s_ > 0 ? kUsualSpeedGain : 1) * (cpu_s - usual_cpu_s_);
}

bool StragglerDetector::has_lost_cpu(double share) const {
  const bool can_keep_up = usual_cpu_s_ < share * kBearableSteps * std::ranges::min(step_s_);
  return !can_keep_up && share < std::min(kShareOfAStraggler, kLostCpuShare * usual_cpu_share_);
}

void StragglerDetector::worked(double cost, double busy_s) {
  if (cost < kMinStretchCost || busy_s <= 0) return;
  const double counted_s = std::min(busy_s, kLongestStretchS);
  const double kept = std::exp(-counted_s / kForceMemoryS);
  weighted_speed_ = kept * weighted_speed_ + (1 - kept) * cost / busy_s;
  weight_ = kept * weight_ + (1 - kept);
  best_speed_ = std::max(best_speed_, force_speed());
}

void StragglerDetector::cpu_probed(double share, Duration span) {
  if (span > kLongestCpuProbe || best_speed_ <= 0 || share <= 0) return;
  weighted_speed_ = std::min(weighted_speed_, weight_ * share * best_speed_);
  // The leader is about to hear of it, and another epoch would add nothing. Judged by its old pace, a server at half
  // speed would be overdue as soon as it took over a slice.
  if (has_slowed() || force_speed() < kChangedSpeed * usual_speed_) rest();
}

bool StragglerDetector::has_slowed() const { return force_speed() < kSlowedSpeed * best_speed_; }

void StragglerDetector::tick(Instant now, bool was_paused) {
  const Instant before = std::exchange(ticked_, now);
  busy_s_ = 0;
  if (was_paused) paused_s_ += seconds(now - before);
}

bool StragglerDetector::overdue(double busy_s, double cost_so_far) {
  busy_s_ = busy_s;
  if (opening_ || steps_ < step_s_.size() || cost_ <= 0) return false;
  std::array sorted = step_s_;
  std::sort(sorted.begin(), sorted.end());
  // The speed of force work is not spoiled by moves, by pauses or by steps that waited for others.
  const bool is_hopeless = force_speed() < kHopelessSpeed * usual_speed_ && busy_s > std::max(sorted[0], kMinDelayS);
  // Not the longest, which may be the step in which this server began to slow.
  const double due_s = sorted[sorted.size() / 2] * std::max(1.0, cost_so_far / cost_);
  const bool is_far_too_late =
      !is_forgiven_ && busy_s - paused_s_ > std::max(kOverdueSteps * due_s, due_s + kMinDelayS);
  if (!is_hopeless && !is_far_too_late) return false;
  rest();
  return true;
}

// It speaks again only after more steps, so the run advances whatever happens.
void StragglerDetector::rest() {
  steps_ = 0;
  usual_speed_ = 0;
}

void Stragglers::add(ServerId server, Step step, Instant now) {
  if (servers_.empty()) first_heard_ = now;
  servers_.insert(server);
  step_ = std::max(step_, step);
}

std::set<ServerId> Stragglers::take(Instant now, Step finished, size_t worker_set_size) {
  if (now - first_heard_ < kGathering) return {};
  const std::set<ServerId> servers = std::exchange(servers_, {});
  const bool worthwhile = step_ > finished && servers.size() <= std::max<size_t>(worker_set_size / kRarity, 1);
  return worthwhile ? servers : std::set<ServerId>{};
}

}  // namespace driftwell
