#include "query/holder/slice_outline.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/errors.h"
#include "formats/initial_conditions.h"
#include "gravity/direct.h"
#include "world/curve.h"

namespace driftwell {
namespace {

// Returns how many slices are near a particle on average.
double check_outlines(const std::string& model, size_t slice_count, double accuracy, double share_allowed = 0.5) {
  const InitialConditions initial = open_initial_conditions(fmt::format("{}:n={}", model, 1000 * slice_count), {});
  Physics physics = initial.physics;
  physics.accuracy = accuracy;
  Particles all;
  initial.read([&](const Particles& chunk) { all.append(chunk); });
  std::vector<std::pair<Key, size_t>> order(all.size());
  for (size_t i = 0; i < all.size(); ++i) order[i] = {key_of(all.get(i).position, all.id[i]), i};
  std::ranges::sort(order);
  std::vector<Particles> slices(slice_count);
  for (size_t i = 0; i < all.size(); ++i) slices[i * slice_count / all.size()].push_back(all.get(order[i].second));
  std::vector<SliceOutline> outlines;
  outlines.reserve(slice_count);
  for (const Particles& slice : slices) outlines.emplace_back(SliceOutline(slice).as_sums());

  constexpr size_t kTargets = 50;
  double near = 0;
  for (size_t k = 0; k < kTargets; ++k) {
    const Particle target = all.get(k * all.size() / kTargets);
    const GridBox box{target.position, target.position};
    const auto potential_of = [&](const Particles& sources, std::optional<uint64_t> without) {
      const Probe probe{target.position, physics.softening[target.type], without};
      return direct_field(physics, sources, {&probe, 1})[0].potential;
    };
    double depth = 0, potential = 0;
    for (const SliceOutline& outline : outlines) depth += outline.least_depth(physics, box);
    Particles points;
    for (size_t i = 0; i < slice_count; ++i) {
      if (outlines[i].stand_in(physics, box, depth, points)) continue;
      ++near;
      potential += potential_of(slices[i], target.id);
    }
    EXPECT_NEAR((potential + potential_of(points, std::nullopt)) / potential_of(all, target.id), 1,
                share_allowed * accuracy)
        << model;
  }
  return near / kTargets;
}

TEST(SliceOutline, MeetsTheAccuracyAndLeavesMostSlicesFar) {
  constexpr int kSlices = 128;
  for (const char* model : {"merger", "collapse", "galaxy"}) {
    for (const double accuracy : {1e-3, 1e-5}) check_outlines(model, 16, accuracy);
    EXPECT_LT(check_outlines(model, kSlices, 1e-3), 5) << model;
  }
  EXPECT_LT(check_outlines("merger", kSlices, 1e-5), 37);
  EXPECT_LT(check_outlines("galaxy", kSlices, 1e-5), 29);
  EXPECT_LT(check_outlines("collapse", kSlices, 1e-5, /*share_allowed=*/0.9), 15);
}

TEST(SliceOutline, RefusesSumsThatAreNone) {
  EXPECT_THROW(SliceOutline(Sums{.words = {1, 2}}), DataError);
  EXPECT_THROW(SliceOutline(Sums{.words = {1, 0, 0, 0, 0, 0, 0, 0, 0, 0}}), DataError);
}

}  // namespace
}  // namespace driftwell
