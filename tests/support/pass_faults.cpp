// Faults in the force pass, for the programs driftwell_with_faults and gravity_test. The environment chooses them:
//
//   DRIFTWELL_FLIP_FORCE_BITS=1          flips a bit in one force of every 16, as broken hardware might.
//   DRIFTWELL_FLIP_FORCE_BITS=one-force  flips a bit in only one force of each pass.
//   DRIFTWELL_FLIP_PARTICLE_BIT=FIELD    flips the lowest bit of one owned particle's id, mass, position or velocity,
//       once, at the end of the process's tenth pass with particles.
//   DRIFTWELL_SKEW_FORCES=FACTOR         multiplies every force by FACTOR, as a hostile member might.
//   DRIFTWELL_EXPENSIVE_REGION="FACTOR [SHARE [PASSES]]"
//       makes force work FACTOR times more expensive in a stretch of the curve, and changes no result. The stretch
//       holds SHARE of the particles, by default as many as one server has. It moves by its own width every 20 passes,
//       and starts as if PASSES had been made.
#include <atomic>
#include <bit>
#include <cmath>
#include <cstdlib>
#include <set>
#include <sstream>

#include "gravity/pass_hooks.h"

namespace driftwell::fmm {
namespace {

constexpr uint32_t kFlippedBit = 1 << 16;  // Of the mantissa: half a percent.
constexpr int kPassWithFlippedParticle = 10;
constexpr double kRegionStart = 0.3;
constexpr double kPassesToMoveByWidth = 20;

std::string from_environment(const char* name) {
  const char* const value = std::getenv(name);
  return value != nullptr ? value : "";
}

void flip_once(const Particles* owned) {
  static const std::string kField = from_environment("DRIFTWELL_FLIP_PARTICLE_BIT");
  static std::atomic<int> passes = 0;
  if (kField.empty() || owned == nullptr || owned->empty() || ++passes != kPassWithFlippedParticle) return;
  auto& particles = const_cast<Particles&>(*owned);
  if (kField == "id") particles.id[0] ^= 1;
  if (kField == "mass") particles.mass[0] = std::bit_cast<double>(std::bit_cast<uint64_t>(particles.mass[0]) ^ 1);
  if (kField == "position") particles.position[0][0] ^= 1;
  if (kField == "velocity") particles.velocity[0][0] ^= 1;
}

class PassFaults final : public PassHooks {
 public:
  PassFaults() {
    const std::string flips = from_environment("DRIFTWELL_FLIP_FORCE_BITS");
    if (flips == "1") flip_every_ = kLanes;
    if (flips == "one-force") flip_every_ = SIZE_MAX;
    if (const std::string skew = from_environment("DRIFTWELL_SKEW_FORCES"); !skew.empty()) skew_ = std::stof(skew);
    std::istringstream(from_environment("DRIFTWELL_EXPENSIVE_REGION")) >> factor_ >> given_share_ >> passes_;
  }

  void on_begin(const Decomposition& decomposition, std::span<const OwnedRange> owned) override {
    const std::set servers(decomposition.owners.begin(), decomposition.owners.end());
    first_owned_ = owned.empty() ? nullptr : owned.front().particles;
    share_ = given_share_ > 0 ? given_share_ : 1 / static_cast<double>(servers.size());
    const double turns = kRegionStart + share_ * static_cast<double>(passes_++) / kPassesToMoveByWidth;
    start_ = turns - std::floor(turns);
  }

  void on_top_tree(const TopTree& top) override {
    factors_.clear();
    const auto total = static_cast<double>(top.count());
    uint64_t rank = 0;
    while (rank < top.count()) {
      const double begin = static_cast<double>(rank) / total;
      rank += top.branch_node(factors_.size()).count;
      const double end = static_cast<double>(rank) / total;
      double overlap = 0;
      for (const double from : {start_ - 1, start_}) {  // The region wraps round the end of the curve.
        overlap += std::max(std::min(end, from + share_) - std::max(begin, from), 0.0);
      }
      factors_.push_back(overlap > 0 ? 1 + (factor_ - 1) * overlap / (end - begin) : 1);
    }
  }

  JobResult run_job(const Walk& walk, const Job& job, uint32_t branch_node, WalkMemory& memory) const override {
    const double factor = factors_.at(branch_node);
    for (long repeats = std::lround(factor); repeats > 1; --repeats) fmm::run_job(walk, job, memory);
    JobResult result = fmm::run_job(walk, job, memory);
    result.cost *= factor;
    return result;
  }

  void on_finished(std::span<Force> forces) override {
    flip_once(first_owned_);
    for (Force& force : forces) {
      for (float& component : force.acceleration) component *= skew_;
    }
    for (size_t slot = 0; flip_every_ > 0 && slot < forces.size(); slot += flip_every_) {
      float& component = forces[slot].acceleration[0];
      component = std::bit_cast<float>(std::bit_cast<uint32_t>(component) ^ kFlippedBit);
    }
  }

 private:
  size_t flip_every_ = 0;
  float skew_ = 1;
  double factor_ = 1;
  double given_share_ = 0;
  uint64_t passes_ = 0;

  // Of the pass under way. The region's start and width are shares of all particles, along the curve.
  const Particles* first_owned_ = nullptr;
  double start_ = 0;
  double share_ = 0;
  std::vector<double> factors_;  // For each branch node.
};

}  // namespace

std::unique_ptr<PassHooks> make_pass_hooks() { return std::make_unique<PassFaults>(); }

}  // namespace driftwell::fmm
