#include "cosmology/periodic/periodic_gravity.h"

#include <tbb/parallel_for_each.h>

#include <numbers>
#include <optional>

#include "cosmology/periodic/leaf_series.h"
#include "gravity/simd.h"
#include "gravity/threads.h"

namespace driftwell {
namespace {

using namespace periodic;
using fmm::Cell;

double knob(const char* name, double otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtod(text, nullptr) : otherwise;
}

constexpr size_t kLeastParticlesInBlock = 24;
constexpr size_t kSampledLeaves = 64;

int choose_level(const PeriodicSettings& settings, size_t count) {
  const double box = std::ldexp(settings.physics.grid.position_unit, settings.bits);
  const double spline = fmm::kSplineReach * std::ranges::max(settings.physics.softening) / box;
  static_assert(kWidestSplineInBox == 1.0 * kWindowReach / (1 << kCoarsestLevel));
  DW_CHECK(spline <= kWidestSplineInBox);
  int level = kCoarsestLevel;
  while (level < kFinestLevel && blocks_at(level + 1) * kLeastParticlesInBlock <= count &&
         spline <= std::ldexp(kWindowReach, -level - 1) &&
         std::ldexp(1.0, -level) > knob("B_SIDE", 8) * settings.displacement) {
    ++level;
  }
  return static_cast<int>(knob("B_LEVEL", level));
}

const Cell& leaf_with(const Cell& root, size_t rank) {
  const Cell* cell = &root;
  while (!cell->is_leaf) {
    const bool is_second = rank >= cell->children[0].count;
    if (is_second) rank -= cell->children[0].count;
    cell = &cell->children[is_second ? 1 : 0];
  }
  return *cell;
}

}  // namespace

struct PeriodicGravity::Memory {
  fmm::Workspace workspace;
  std::optional<FarField> far_field;
  std::vector<Force> forces;
};

class PeriodicGravity::Pass {
 public:
  Pass(const PeriodicSettings& settings, const Particles& particles, Memory& memory)
      : settings_(settings),
        count_(particles.size()),
        memory_(memory),
        rules_(settings.physics),
        trees_(rules_, particles, settings.bits, choose_level(settings, count_), memory.workspace) {
    double mass = 0;
    for (const size_t block : trees_.occupied()) mass += trees_.root_of(block).mass;
    DW_CHECK(mass > 0);
    const double side = trees_.side();
    unit_field_ = 4 * std::numbers::pi * mass / static_cast<double>(blocks_at(trees_.level())) / (side * side);
    box_.mass = static_cast<float>(mass);
    box_.radius = std::ldexp(2 * fmm::kGridStep, settings.bits);
    memory.forces.resize(count_);
  }

  double measure_strength() {
    double strength = std::ldexp(settings_.displacement, trees_.level());
    strength = std::max(strength, 1e-5);
    for (;;) {
      prepare_for(strength);
      const double assumed = std::exchange(strength, std::max(sample_strength(), 1e-5));
      if (strength > assumed / 2) return strength;
    }
  }

  double measure_displacement() { return std::ldexp(measure_strength(), -trees_.level()); }

  Result run() {
    const double strength = measure_strength();
    prepare_for(strength);
    tbb::parallel_for(size_t{0}, trees_.occupied().size(), [&](size_t i) {
      const size_t block = trees_.occupied()[i];
      walk(job_for(block, trees_.root_of(block)));
    });
    tbb::parallel_for(size_t{0}, trees_.buckets().size(), [&](size_t i) {
      add_high_terms(trees_, *locals_, trees_.buckets()[i].block, *trees_.buckets()[i].root, memory_.forces);
    });
    if (knob("B_SAY", 0) > 0)
      fmt::print("[L{} p{} s{:.4f} prec{} rough{} {:.0f}ns] ", trees_.level(), locals_->order(), strength,
                 walk_->rules.precise, walk_->rules.has_shortcuts, (std::clock() - began_) * 1e3 / count_);
    return {memory_.forces, trees_.slots(), 0};
  }

 private:
  void prepare_for(double strength) {
    const double allowed = settings_.physics.accuracy * strength;
    const int order = static_cast<int>(knob("B_ORDER", 7));
    if (!locals_ || locals_->order() < order) {
      if (!memory_.far_field || memory_.far_field->order() != order) memory_.far_field.emplace(order);
      locals_ = memory_.far_field->solve(moments_of_blocks(trees_, order));
    }
    fmm::Rules rules = rules_.for_tree(box_, count_);
    rules.most_cancellation = INFINITY;
    rules.precise = knob("B_PRECISE", rules.precise) > 0;
    rules.has_shortcuts &= !rules.precise && knob("B_ROUGH", 0) > 0;
    rules.share_of_pulls = static_cast<float>(-knob("B_DOUBT", 0.1));
    rules.lower.least_tolerance = static_cast<float>(allowed * unit_field_ * knob("B_LOWER", 0.1));
    rules.upper.least_tolerance = static_cast<float>(allowed * unit_field_ * knob("B_UPPER", 0.03));
    walk_.emplace(fmm::Walk{rules, box_, memory_.forces, [](const Cell&) { return true; }});
  }

  // The median acceleration in a few leaves, which are drawn evenly from all particles.
  double sample_strength() {
    const std::span<const BlockTrees::Bucket> buckets = trees_.buckets();
    std::vector<size_t> starts{0};
    for (const BlockTrees::Bucket& bucket : buckets) starts.push_back(starts.back() + bucket.root->count);
    std::vector<std::pair<const Cell*, size_t>> leaves;
    for (size_t i = 1; i <= kSampledLeaves; ++i) {
      // Multiples of the golden ratio do not fall in step with a lattice.
      const double share = std::fmod(static_cast<double>(i) * std::numbers::phi, 1);
      const auto rank = static_cast<size_t>(share * static_cast<double>(count_));
      const size_t bucket = std::ranges::upper_bound(starts, rank) - starts.begin() - 1;
      const std::pair leaf(&leaf_with(*buckets[bucket].root, rank - starts[bucket]), buckets[bucket].block);
      if (std::ranges::find(leaves, leaf) == leaves.end()) leaves.push_back(leaf);
    }
    fmm::deal(leaves.size(), [&](size_t i) {
      const auto [leaf, block] = leaves[i];
      walk(job_for(block, *leaf));
      add_high_terms(trees_, *locals_, block, *leaf, memory_.forces);
    });
    std::vector<double> sizes;
    for (const auto& [leaf, block] : leaves) {
      for (const uint32_t slot : std::span(leaf->leaf->slot).first(leaf->count)) {
        double square = 0;
        for (const double part : memory_.forces[slot].acceleration) square += part * part;
        sizes.push_back(std::sqrt(square));
      }
    }
    const auto median = sizes.begin() + std::ssize(sizes) / 2;
    std::ranges::nth_element(sizes, median);
    return *median / unit_field_;
  }

  fmm::Job job_for(size_t block, const Cell& target) const {
    return {.target = &target,
            .sources = trees_.window_of(block),
            .expansion = low_terms(trees_, *locals_, block, target),
            .tolerance = walk_->rules.lower.least_tolerance};
  }

  void walk(const fmm::Job& job) const {
    const fmm::JobResult result = run_job(*walk_, job, memory_.workspace.threads.local().walk);
    DW_CHECK(result.stalled.empty() && result.unsettled.empty());
    if (!result.spawned.empty()) tbb::parallel_for_each(result.spawned, [&](const fmm::Job& part) { walk(part); });
  }

  std::clock_t began_ = std::clock();
  const PeriodicSettings& settings_;
  size_t count_;
  Memory& memory_;
  fmm::Rules rules_;
  BlockTrees trees_;
  Cell box_;           // It stands for the root of the whole tree, which no walk visits.
  double unit_field_;  // 4 pi times the mean density times a block's side.
  std::optional<BlockSeries> locals_;
  std::optional<fmm::Walk> walk_;
};

PeriodicGravity::PeriodicGravity() : memory_(std::make_unique<Memory>()) { limit_simd_from_environment(); }

PeriodicGravity::~PeriodicGravity() = default;

PeriodicGravity::Result PeriodicGravity::compute(const PeriodicSettings& settings, const Particles& particles) {
  return Pass(settings, particles, *memory_).run();
}

double PeriodicGravity::measure_displacement(const PeriodicSettings& settings, const Particles& particles) {
  return Pass(settings, particles, *memory_).measure_displacement();
}

}  // namespace driftwell
