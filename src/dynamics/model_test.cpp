#include "dynamics/model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "dynamics/galaxy_ids.h"
#include "gravity/direct.h"
#include "gravity/force_pass.h"
#include "world/digest.h"

namespace driftwell {
namespace {

Particles generate_all(const Model& model, ModelDefaults defaults = ModelDefaults::current) {
  const Physics physics = model.physics(defaults);
  Particles particles;
  for (size_t block = 0; block < model.blocks(); ++block) model.generate(physics, block, particles);
  return particles;
}

TEST(Model, RoundsTheVelocitiesOfALargeRunOnlyInNewVersionsAndFarBelowTheirSize) {
  const auto model = Model::parse("merger:n=200000");
  Physics physics = model->physics();
  Particles rounded, exact;
  model->generate(physics, 7, rounded);
  physics.version = 11;
  model->generate(physics, 7, exact);
  EXPECT_EQ(rounded.position, exact.position);
  EXPECT_LT(pack(rounded).size() + 7 * exact.size(), pack(exact).size());
  for (size_t i = 0; i < exact.size(); ++i) {
    const auto [x, y, z] = exact.get(i).velocity;
    EXPECT_LT(std::abs(rounded.velocity[0][i] - x), 1e-5 * std::hypot(x, y, z));
  }
}

TEST(PortableMath, AgreesWithTheLibrary) {
  for (double x = 1e-12; x < 1e12; x *= 1.37) EXPECT_NEAR(portable::log(x), std::log(x), 1e-13);
  for (double x = -40; x < 40; x += 0.173) EXPECT_NEAR(portable::exp(x) / std::exp(x), 1, 1e-13);
  for (double turns = -2; turns < 2; turns += 0.0137) {
    EXPECT_NEAR(portable::direction(turns).cos, std::cos(2 * std::numbers::pi * turns), 1e-13);
    const double x = std::cos(2 * std::numbers::pi * turns), y = std::sin(2 * std::numbers::pi * turns);
    EXPECT_NEAR(portable::atan2(3 * y, 3 * x), std::atan2(y, x), 1e-14);
    EXPECT_NEAR(portable::direction(turns).sin, std::sin(2 * std::numbers::pi * turns), 1e-13);
  }
}

TEST(Model, GivesEachIdOnceAtAnySize) {
  for (const char* name : {"merger", "plummer", "collapse"}) {
    for (const uint64_t count : {1, 2, 3, 50, 1001, 40'000}) {
      std::vector<uint64_t> ids = generate_all(*Model::parse(fmt::format("{}:n={}", name, count))).id;
      std::sort(ids.begin(), ids.end());
      ASSERT_EQ(ids.size(), count);
      for (uint64_t i = 0; i < count; ++i) ASSERT_EQ(ids[i], i + 1);
    }
  }
}

TEST(Model, NumbersMoreParticlesThanFitIn32Bits) {
  constexpr uint64_t kCount = 4'400'000'000;
  const auto model = Model::parse("merger:n=4.4e9");
  EXPECT_EQ(model->count(), kCount);
  Particles last;
  for (const size_t from_end : {2, 1}) model->generate(model->physics(), model->blocks() - from_end, last);
  for (size_t i = 0; i < last.size(); ++i) ASSERT_EQ(last.id[i], kCount - last.size() + 1 + i);
  EXPECT_EQ(tally(unpack(pack(last))), tally(last));
}

// The innermost blocks of the larger bulge, among distant ones.
TEST(Model, TheDensestPartOfAHugeMergerGetsAccurateForces) {
  const auto model = Model::parse("merger:n=4.4e9");
  const Physics physics = model->physics();
  const auto distance_from_centre = [&](size_t block) {
    const GridVector at = model->landmark(physics.grid, block);
    const auto along = [&](int axis) { return physics.grid.position(axis, at[axis]); };
    return std::hypot(along(0) + 13, along(1) + 3, along(2));
  };
  std::vector<std::pair<double, size_t>> blocks;
  for (size_t block = 0; block < model->blocks(); ++block) blocks.emplace_back(distance_from_centre(block), block);
  std::sort(blocks.begin(), blocks.end());
  Particles particles;
  for (const size_t rank : {0, 1, 2, 3, 4, 5, 6, 7, 1000, 100'000, 299'000})
    model->generate(physics, blocks[rank].second, particles);

  constexpr size_t kStride = 397;
  std::vector<Probe> probes;
  for (size_t i = 0; i < particles.size(); i += kStride) probes.push_back(probe_of(physics, particles.get(i)));
  const std::vector<Field> truth = direct_field(physics, particles, probes);
  const std::vector<Force> forces = compute_forces(physics, particles);
  const double unit = force_units(physics).acceleration;
  size_t inaccurate = 0;
  for (size_t i = 0; i < probes.size(); ++i) {
    const auto& exact = truth[i].acceleration;
    const auto error = [&](int axis) { return forces[i * kStride].acceleration[axis] * unit - exact[axis]; };
    inaccurate += !(std::hypot(error(0), error(1), error(2)) < 0.01 * std::hypot(exact[0], exact[1], exact[2]));
  }
  EXPECT_LE(inaccurate, probes.size() / 100);
}

TEST(Model, DependsOnTheSeedAndKeepsGInItsName) {
  const auto model = Model::parse("plummer:n=500,seed=2", 1.0);
  EXPECT_EQ(generate_all(*model), generate_all(*Model::parse(model->name())));
  EXPECT_NE(generate_all(*model), generate_all(*Model::parse("plummer:n=500,seed=3", 1.0)));
}

TEST(Model, HasTheReferenceDefaultsAtTwoMillion) {
  const Physics physics = Model::parse("merger:n=2e6")->physics();
  EXPECT_EQ(physics.softening, (std::array<double, kTypes>{0, 0.05, 0.05, 0.05, 0, 0}));
  EXPECT_EQ(physics.dt, 0.0005);
  EXPECT_EQ(physics.G, 43007.1);
}

// For a sample of the model's blocks, how far the first particle of each is from the block's landmark.
std::vector<double> sorted_landmark_distances(const std::string& description, size_t block_stride) {
  const auto model = Model::parse(description);
  const Physics physics = model->physics();
  std::vector<double> distances;
  for (size_t block = 0; block < model->blocks(); block += block_stride) {
    Particles particles;
    model->generate(physics, block, particles);
    const GridVector landmark = model->landmark(physics.grid, block);
    const auto along = [&](int axis) { return static_cast<double>(particles.position[axis][0] - landmark[axis]); };
    distances.push_back(std::hypot(along(0), along(1), along(2)) * physics.grid.position_unit);
  }
  std::sort(distances.begin(), distances.end());
  return distances;
}

TEST(Model, KeepsBlocksCloseToTheirLandmarksAtFullSize) {
  const std::vector<double> distances = sorted_landmark_distances("merger:n=1.2e9", 1009);
  EXPECT_LT(distances[distances.size() / 4], 0.25);
  EXPECT_LT(distances[distances.size() / 2], 1);
}

// These digests are those of the first release. `merger` is the benchmark, so they must never change.
TEST(Model, TheFirstModelsKeepTheirBits) {
  EXPECT_EQ(tally(generate_all(*Model::parse("merger:n=5000,seed=3"))).state.hex(), "c9a9f3f007dd7d870cb34a17aef4f797");
  EXPECT_EQ(tally(generate_all(*Model::parse("plummer:n=5000,seed=3"), ModelDefaults::before_0_6)).state.hex(),
            "866b53461ba3bdbe4d272236231db421");
}

// Every server makes its own blocks, so every compiler and CPU must get these same bits.
TEST(Model, AGalaxyHasTheSameBitsEverywhereAndInAnyOrderOfBlocks) {
  const std::string text = "encounter:n=5000,seed=3,2.halo=hernquist,2.inclination=40,2.black_hole_mass=1e-3";
  const auto model = Model::parse(text);
  Particles reversed;
  for (size_t block = model->blocks(); block-- > 0;) model->generate(model->physics(), block, reversed);
  EXPECT_EQ(tally(reversed), tally(generate_all(*Model::parse(text))));
  EXPECT_EQ(tally(reversed).state.hex(), "1b35f711c409d8f96e133427d182726e");
}

// Runs store such a text, so its particles must never change. The test above does the same for version 1.
TEST(Model, ANewEncounterIsOfTheNewestVersionWhoseBitsAreFixedToo) {
  const std::string given = "encounter:n=500,galaxies=3,2.eccentricity=0.8,3.black_hole_mass=1e-3";
  EXPECT_EQ(with_newest_version(given), given + ",version=6");
  EXPECT_EQ(with_newest_version(given, ModelDefaults::of_0_8), given + ",version=5");
  EXPECT_EQ(tally(generate_all(*Model::parse(given + ",version=5"))).state.hex(), "5de687be934e99bc86f5aabeced1b99c");
  EXPECT_EQ(with_newest_version(given, ModelDefaults::of_0_7), given + ",version=4");
  EXPECT_EQ(tally(generate_all(*Model::parse(given + ",version=4"))).state.hex(), "5de687be934e99bc86f5aabeced1b99c");
  EXPECT_EQ(with_newest_version(given, ModelDefaults::of_0_6), given + ",version=3");
  EXPECT_EQ(tally(generate_all(*Model::parse(given + ",version=3"))).state.hex(), "5de687be934e99bc86f5aabeced1b99c");
  const std::string text = with_newest_version(given, ModelDefaults::before_0_6);
  EXPECT_TRUE(text.ends_with(",version=2"));
  EXPECT_EQ(tally(generate_all(*Model::parse(text))).state.hex(), "e51c96a22ea6817f94cb23ac7a6aef5e");
  EXPECT_EQ(with_newest_version("encounter:version=1"), "encounter:version=1");
  EXPECT_EQ(with_newest_version("merger:n=5"), "merger:n=5");
}

TEST(Model, AnEncounterLabelsItsGalaxiesInTheIds) {
  const Particles particles =
      generate_all(*Model::parse("encounter:galaxies=3,n=1000,1.n=400,2.mass_factor=0.5,3.disc_mass=0,3.bulge_mass=0"));
  std::map<uint64_t, uint64_t> counts;
  std::set<uint32_t> low_words;
  for (const uint64_t id : particles.id) {
    ++counts[galaxy_of(id)];
    low_words.insert(static_cast<uint32_t>(id));
  }
  EXPECT_EQ(counts, (std::map<uint64_t, uint64_t>{{1, 400}, {2, 210}, {3, 390}}));
  EXPECT_EQ(low_words.size(), 1000);
}

TEST(Model, KeepsAGalaxysBlocksCloseToTheirLandmarksAtFullSize) {
  const std::vector<double> distances = sorted_landmark_distances("encounter:n=1.2e9,2.inclination=50,2.node=20", 3001);
  EXPECT_LT(distances[distances.size() / 4], 0.25);
  EXPECT_LT(distances[distances.size() / 2], 1.5);
}

TEST(Model, RefusesNonsense) {
  for (const char* ic : {"merger:n=0", "merger:n=-5", "merger:n=1.5", "merger:n=nan", "merger:n=x", "merger:n",
                         "merger:n=5,n=6", "merger:mass=1", "plummer:radius=0", "spiral:n=5"}) {
    EXPECT_THROW(Model::parse(ic), InputError) << ic;
  }
}

}  // namespace
}  // namespace driftwell
