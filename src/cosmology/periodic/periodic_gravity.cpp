#include "cosmology/periodic/periodic_gravity.h"

#include <tbb/parallel_for_each.h>

#include <numbers>
#include <optional>

#include "cosmology/periodic/leaf_series.h"
#include "cosmology/periodic/plan.h"
#include "gravity/simd.h"
#include "gravity/threads.h"

namespace driftwell {
namespace {

using fmm::Cell;
using periodic::BlockTrees;

// The sample takes one leaf for so many particles, within these bounds.
constexpr size_t kParticlesForSampledLeaf = 8192, kFewestSampledLeaves = 24, kMostSampledLeaves = 256;
// The accuracy allows a median error of 1, and 5 at the 99th percentile. A sample must keep a margin below both.
constexpr double kMedianInSample = 0.8, kPercentileInSample = 3;
constexpr double kLeastQuartile = 0.25;  // Over the median. Symmetry can make a quarter of all forces vanish.
// Once haloes hold most particles, the quartile overrates the voids. Their displacement is below this share of the box.
constexpr double kMostInVoids = 0.04;
constexpr double kLeastStrength = 1e-7;  // No accuracy can be met below this.

// Some particles' forces, computed far more finely than the rest will be.
using Sample = std::vector<std::pair<uint32_t, Force>>;

const Cell& leaf_with(const Cell& bucket, size_t rank) {
  const Cell* cell = &bucket;
  while (!cell->is_leaf) {
    const bool is_second = rank >= cell->children[0].count;
    if (is_second) rank -= cell->children[0].count;
    cell = &cell->children[is_second ? 1 : 0];
  }
  return *cell;
}

double distance(const Force& a, const Force& b) {
  double square = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double apart = static_cast<double>(a.acceleration[axis]) - b.acceleration[axis];
    square += apart * apart;
  }
  return std::sqrt(square);
}

double percentile(std::vector<double>& values, size_t percent) {
  const auto place = values.begin() + static_cast<ptrdiff_t>(values.size() * percent / 100);
  std::ranges::nth_element(values, place);
  return *place;
}

}  // namespace

struct PeriodicGravity::Memory {
  fmm::Workspace workspace;
  // By order. A strength that is near a threshold needs two orders in turn.
  std::array<std::optional<periodic::FarField>, periodic::kMaxOrder + 1> far_fields;
  std::vector<Force> forces;
};

class PeriodicGravity::Pass {
 public:
  Pass(const PeriodicSettings& settings, const Particles& particles, Memory& memory)
      : accuracy_(settings.physics.accuracy),
        count_(particles.size()),
        memory_(memory),
        rules_(settings.physics),
        trees_(rules_, particles, settings.bits, periodic::choose_level(settings, count_), memory.workspace) {
    double mass = 0, heaviest = 0;
    for (const size_t block : trees_.occupied()) {
      mass += trees_.root_of(block).mass;
      heaviest = std::max<double>(heaviest, trees_.root_of(block).mass);
    }
    DW_CHECK(mass > 0);
    const double side = trees_.side(), blocks = static_cast<double>(periodic::blocks_at(trees_.level()));
    const double guess = std::ldexp(settings.displacement, trees_.level());
    scale_.box.mass = static_cast<float>(mass);
    scale_.box.radius = std::ldexp(2 * fmm::kGridStep, settings.bits);
    scale_.count = count_;
    scale_.level = trees_.level();
    scale_.peak_contrast = heaviest * blocks / mass - 1;
    scale_.unit = 4 * std::numbers::pi * mass / (blocks * side * side);
    expect(guess, guess / 2);
    memory.forces.resize(count_);
    measure_strength();
  }

  double displacement() const { return std::ldexp(scale_.strength, -trees_.level()); }

  Result run() {
    const double finest = periodic::kRoundingOfWindow / scale_.strength;
    if (finest > accuracy_) return {.finest_accuracy = finest};
    for (int attempt = 0;; take_sample(attempt)) {
      walk_all(periodic::rules_for_attempt(rules_, scale_, attempt));
      const double reached = accuracy_in_sample();
      if (reached <= accuracy_) return {memory_.forces, trees_.slots(), finest};
      if (++attempt == periodic::kAttempts) return {.finest_accuracy = reached};
    }
  }

 private:
  void expect(double median, double lower_quartile) {
    scale_.strength = std::max(median, kLeastStrength);
    scale_.lower_quartile =
        std::min(std::max(lower_quartile, scale_.strength * kLeastQuartile), std::ldexp(kMostInVoids, scale_.level));
  }

  // A sample that was planned for a stronger field than it finds may show only its own errors, so it is taken again.
  void measure_strength() {
    for (bool is_settled = false; !is_settled;) {
      solve_far_field();
      take_sample(0);
      std::vector<double> sizes;
      for (const auto& [slot, force] : sample_) sizes.push_back(distance(force, {}));
      const periodic::FieldScale planned = scale_;
      expect(percentile(sizes, 50) / scale_.unit, percentile(sizes, 25) / scale_.unit);
      is_settled = scale_.strength > planned.strength / 2 && scale_.lower_quartile > planned.lower_quartile / 2;
    }
    if (solve_far_field()) take_sample(0);
  }

  // Returns false if the series that it has are good enough.
  bool solve_far_field() {
    const int order = periodic::choose_order(accuracy_, scale_);
    if (locals_ && locals_->order() >= order) return false;
    std::optional<periodic::FarField>& far_field = memory_.far_fields[order];
    if (!far_field) far_field.emplace(order);
    locals_ = far_field->solve(moments_of_blocks(trees_, order));
    return true;
  }

  // The leaves are drawn evenly from all particles. Each walks alone, so it shares no expansion's error.
  void take_sample(int attempt) {
    const std::span<const BlockTrees::Bucket> buckets = trees_.buckets();
    std::vector<size_t> starts{0};
    for (const BlockTrees::Bucket& bucket : buckets) starts.push_back(starts.back() + bucket.root->count);
    std::vector<std::pair<const Cell*, size_t>> leaves;
    const size_t draws = std::clamp(count_ / kParticlesForSampledLeaf, kFewestSampledLeaves, kMostSampledLeaves);
    for (size_t i = 1; i <= draws; ++i) {
      // Multiples of the golden ratio do not fall in step with a lattice.
      const double share = std::fmod(static_cast<double>(i) * std::numbers::phi, 1);
      const auto rank = static_cast<size_t>(share * static_cast<double>(count_));
      const size_t bucket = std::ranges::upper_bound(starts, rank) - starts.begin() - 1;
      const std::pair leaf(&leaf_with(*buckets[bucket].root, rank - starts[bucket]), buckets[bucket].block);
      if (std::ranges::find(leaves, leaf) == leaves.end()) leaves.push_back(leaf);
    }
    const fmm::Walk walk = walk_with(periodic::rules_for_sample(rules_, scale_, attempt));
    fmm::deal(leaves.size(), [&](size_t i) {
      const auto [leaf, block] = leaves[i];
      finish(walk, job_for(walk, block, *leaf));
      add_high_terms(trees_, *locals_, block, *leaf, memory_.forces);
    });
    sample_.clear();
    for (const auto& [leaf, block] : leaves) {
      for (const uint32_t slot : std::span(leaf->leaf->slot).first(leaf->count))
        sample_.emplace_back(slot, memory_.forces[slot]);
    }
  }

  void walk_all(const fmm::Rules& rules) {
    const fmm::Walk walk = walk_with(rules);
    tbb::parallel_for(size_t{0}, trees_.occupied().size(), [&](size_t i) {
      const size_t block = trees_.occupied()[i];
      finish(walk, job_for(walk, block, trees_.root_of(block)));
    });
    tbb::parallel_for(size_t{0}, trees_.buckets().size(), [&](size_t i) {
      add_high_terms(trees_, *locals_, trees_.buckets()[i].block, *trees_.buckets()[i].root, memory_.forces);
    });
  }

  // The finest that the sample vouches for. An error counts against the particle's acceleration, unless that is weak.
  double accuracy_in_sample() const {
    const double least = std::min(scale_.strength, 2 * scale_.lower_quartile) * scale_.unit;
    std::vector<double> errors;
    for (const auto& [slot, force] : sample_) {
      const double size = std::max(distance(force, {}), least);
      errors.push_back(distance(force, memory_.forces[slot]) / size);
    }
    return std::max(percentile(errors, 50) / kMedianInSample, percentile(errors, 99) / kPercentileInSample);
  }

  fmm::Walk walk_with(const fmm::Rules& rules) const {
    return {rules, scale_.box, memory_.forces, [](const Cell&) { return true; }};
  }

  fmm::Job job_for(const fmm::Walk& walk, size_t block, const Cell& target) const {
    return {.target = &target,
            .sources = trees_.window_of(block),
            .expansion = low_terms(trees_, *locals_, block, target),
            .tolerance = walk.rules.lower.least_tolerance};
  }

  void finish(const fmm::Walk& walk, const fmm::Job& job) const {
    const fmm::JobResult result = run_job(walk, job, memory_.workspace.threads.local().walk);
    DW_CHECK(result.stalled.empty() && result.unsettled.empty());
    if (result.spawned.empty()) return;
    tbb::parallel_for_each(result.spawned, [&](const fmm::Job& part) { finish(walk, part); });
  }

  double accuracy_;
  size_t count_;
  Memory& memory_;
  fmm::Rules rules_;
  BlockTrees trees_;
  periodic::FieldScale scale_{};
  std::optional<periodic::BlockSeries> locals_;
  Sample sample_;
};

PeriodicGravity::PeriodicGravity() : memory_(std::make_unique<Memory>()) { limit_simd_from_environment(); }

PeriodicGravity::~PeriodicGravity() = default;

PeriodicGravity::Result PeriodicGravity::compute(const PeriodicSettings& settings, const Particles& particles) {
  return Pass(settings, particles, *memory_).run();
}

double PeriodicGravity::measure_displacement(const PeriodicSettings& settings, const Particles& particles) {
  return Pass(settings, particles, *memory_).displacement();
}

}  // namespace driftwell
