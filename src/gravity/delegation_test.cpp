// A hedged walk gives the forces that the owner of its range would, and the owner can do without it.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "gravity/test_worlds.h"

namespace driftwell::test_worlds {
namespace {

// All servers of a pass, each with the top of the tree just planted.
class Owners {
 public:
  Owners(const Physics& physics, const Particles& particles, const Decomposition& decomposition)
      : decomposition_(std::make_shared<const Decomposition>(decomposition)),
        parts_(decomposition.owners.size()),
        expected_(parts_.size()),
        places_(parts_.size()),
        hedged_walks_gravity_(physics) {
    const std::vector<Force> forces = compute_forces(physics, particles);
    for (const Cuts::Stray& stray : decomposition.cuts.strays(particles, parts_.size())) {
      parts_[stray.range].push_back(particles.get(stray.index));
      expected_[stray.range].push_back(forces[stray.index]);
    }
    std::vector<RangeForecast> forecasts;
    std::map<ServerId, std::vector<OwnedRange>> owned;
    for (size_t range = 0; range < parts_.size(); ++range) {
      forecasts.push_back(RangeForecast::exactly(parts_[range].size()));
      places_[range] = owned[decomposition.owners[range]].size();
      owned[decomposition.owners[range]].push_back({range, &parts_[range]});
    }
    for (const auto& [id, own] : owned)
      passes_[id] = gravities_.emplace_back(physics).begin(id, decomposition_, own, forecasts);
    advance_until(ForcePass::Stage::awaiting_top);
    std::map<ServerId, std::vector<Bytes>> tops;
    for (const auto& [from, pass] : passes_) {
      for (const auto& to : passes_) {
        if (to.first != from) tops[to.first].push_back(pass->summaries());
      }
    }
    for (const auto& [id, pass] : passes_) pass->receive_top(tops[id], particles.size());
    advance_until(ForcePass::Stage::walking);
  }

  void advance_until(ForcePass::Stage stage) {
    while (std::ranges::any_of(passes_, [&](const auto& entry) { return entry.second->stage() < stage; })) {
      std::vector<std::pair<ServerId, ForcePass::Output>> outputs;
      for (const auto& [id, pass] : passes_) outputs.emplace_back(id, pass->advance());
      for (const auto& [from, output] : outputs) {
        for (const auto& message : output.cell_messages)
          passes_.at(message.to)->receive_cell_message(from, message.bytes);
      }
    }
  }

  std::unique_ptr<ForcePass> walk_as_hedged_walk(size_t range, const Particles& particles, ByteView brief) {
    std::unique_ptr<ForcePass> hedged_walk =
        hedged_walks_gravity_.begin_hedged_walk(*decomposition_, {range, &particles}, brief);
    while (!hedged_walk->finished()) {
      for (const auto& request : hedged_walk->advance().cell_messages) {
        hedged_walk->receive_cell_message(request.to, passes_.at(request.to)->answer_hedged_walk(range, request.bytes));
      }
    }
    return hedged_walk;
  }

  ForcePass& pass(size_t range) { return *passes_.at(decomposition_->owners[range]); }
  size_t place(size_t range) const { return places_[range]; }
  const Particles& part(size_t range) const { return parts_[range]; }
  std::span<const Force> expected(size_t range) const { return expected_[range]; }

 private:
  std::shared_ptr<const Decomposition> decomposition_;
  std::vector<Particles> parts_;
  std::vector<std::vector<Force>> expected_;
  std::vector<size_t> places_;  // Of each range among those of its owner.
  Gravity hedged_walks_gravity_;
  std::deque<Gravity> gravities_;
  std::map<ServerId, std::unique_ptr<ForcePass>> passes_;
};

// Delegates every range. A third are settled, a third are recalled, and the rest never get an answer.
void expect_same_bits(const Physics& physics, const Particles& particles, size_t ranges, size_t servers,
                      uint64_t seed) {
  Owners owners(physics, particles, random_decomposition(particles, ranges, servers, seed));
  std::vector<size_t> delegated;
  for (size_t range = 0; range < ranges; ++range) {
    if (owners.part(range).empty()) continue;
    delegated.push_back(range);
    const Bytes brief = owners.pass(range).delegate(owners.place(range), seed + range);
    const auto hedged_walk = owners.walk_as_hedged_walk(range, owners.part(range), brief);
    ASSERT_TRUE(same_bits(hedged_walk->forces(0), owners.expected(range))) << range;
    EXPECT_TRUE(audit(physics, hedged_walk->audit_sample(0.1, seed)));
    if (range % 3 < 2) owners.pass(range).settle(owners.place(range), hedged_walk->hedged_walks_costs());
    if (range % 3 == 1) owners.pass(range).recall(owners.place(range));
  }
  owners.advance_until(ForcePass::Stage::finished);
  for (const size_t range : delegated) {
    ForcePass& pass = owners.pass(range);
    if (range % 3 != 0) {
      EXPECT_TRUE(same_bits(pass.forces(owners.place(range)), owners.expected(range))) << range;
      continue;
    }
    const std::vector<Witness> witnesses = pass.witnesses(owners.place(range));
    EXPECT_FALSE(witnesses.empty());
    for (const Witness& witness : witnesses) {
      ASSERT_TRUE(same_bits({&witness.force, 1}, owners.expected(range).subspan(witness.place, 1)));
    }
    EXPECT_TRUE(audit(physics, pass.audit_sample(0.2, seed)));
  }
}

TEST(HedgedWalk, GivesTheSameBitsForAnyCuts) {
  expect_same_bits(menagerie_physics(), menagerie(100, 1), 30, 4, 1);
  expect_same_bits(menagerie_physics(), menagerie(9000, 2), 20, 3, 2);
  expect_same_bits(menagerie_physics(), menagerie(60'000, 3), 40, 9, 3);
  expect_same_bits(menagerie_physics(), menagerie(200'000, 4), 6, 2, 4);
}

TEST(HedgedWalk, GivesTheSameBitsInEveryPhysicsVersionAndWherePullsCancel) {
  const Particles particles = World(8).shell(15'000, 1, 2000).halo(500, 1e-6, 50).particles;
  for (uint32_t version = kOldestPhysicsVersion; version <= kPhysicsVersion; ++version) {
    SCOPED_TRACE(version);
    Physics physics = menagerie_physics();
    physics.version = version;
    physics.kernel = version % 2 == 0 ? Kernel::spline : Kernel::plummer;
    expect_same_bits(physics, particles, 3, 2, version);
  }
}

TEST(HedgedWalk, SparesTheOwnerItsRangeAndLeavesItsCostsTrue) {
  const Particles particles = World(5).halo(150'000, 1, 300).particles;
  const Decomposition whole{Cuts({Key{}}), {1}};
  Owners alone(plain_physics(), particles, whole), helped(plain_physics(), particles, whole);
  helped.pass(0).settle(
      0, helped.walk_as_hedged_walk(0, helped.part(0), helped.pass(0).delegate(0, 7))->hedged_walks_costs());
  for (Owners* owners : {&alone, &helped}) owners->advance_until(ForcePass::Stage::finished);
  EXPECT_LT(helped.pass(0).cost_so_far(), alone.pass(0).cost_so_far() / 20);
  EXPECT_DOUBLE_EQ(helped.pass(0).profile(0, 1)[0].cost, alone.pass(0).profile(0, 1)[0].cost);

  helped.pass(0).recall(0);
  helped.advance_until(ForcePass::Stage::finished);
  EXPECT_TRUE(same_bits(helped.pass(0).forces(0), helped.expected(0)));
}

TEST(HedgedWalk, RefusesToWalkOtherParticlesThanTheOwners) {
  const Particles particles = World(6).halo(20'000, 1, 300).particles;
  Owners owners(plain_physics(), particles, {Cuts({Key{}}), {1}});
  const Bytes brief = owners.pass(0).delegate(0, 1);
  Particles heavier = owners.part(0);
  heavier.mass[0] *= 2;
  EXPECT_THROW(owners.walk_as_hedged_walk(0, heavier, brief), DataError);
  EXPECT_THROW(owners.walk_as_hedged_walk(0, owners.part(0), brief.substr(0, brief.size() / 2)), DataError);
}

}  // namespace
}  // namespace driftwell::test_worlds
