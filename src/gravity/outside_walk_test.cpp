// An outside walk gives the forces that the owner of its range would, and so does a pass that takes up the work of
// another.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "gravity/test_worlds.h"

namespace driftwell::test_worlds {
namespace {

// All servers of a pass, each with the top of the tree just planted.
class Owners {
 public:
  Owners(const Physics& physics, const Particles& particles, const Decomposition& decomposition,
         const std::function<void(Owners&)>& before_top = {})
      : decomposition_(std::make_shared<const Decomposition>(decomposition)),
        parts_(decomposition.owners.size()),
        expected_(parts_.size()),
        places_(parts_.size()),
        outside_walks_gravity_(physics) {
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
    if (before_top) before_top(*this);
    std::map<ServerId, std::vector<Bytes>> tops;
    for (const auto& [from, pass] : passes_) {
      for (const auto& to : passes_) {
        if (to.first != from) tops[to.first].push_back(pass->summaries());
      }
    }
    for (const auto& [id, pass] : passes_) pass->receive_top(tops[id], particles.size());
    advance_until(ForcePass::Stage::walking);
  }

  // The server `silent` neither works nor answers.
  void take_turns(ServerId silent = 0) {
    std::vector<std::pair<ServerId, ForcePass::Output>> outputs;
    for (const auto& [id, pass] : passes_) {
      if (id != silent) outputs.emplace_back(id, pass->advance());
    }
    for (const auto& [from, output] : outputs) {
      for (const auto& message : output.cell_messages)
        passes_.at(message.to)->receive_cell_message(from, message.bytes);
    }
  }

  void advance_until(ForcePass::Stage stage) {
    while (std::ranges::any_of(passes_, [&](const auto& entry) { return entry.second->stage() < stage; })) take_turns();
  }

  double cost() const {
    double sum = 0;
    for (const auto& [id, pass] : passes_) sum += pass->cost_so_far();
    return sum;
  }

  std::unique_ptr<ForcePass> walk_from_outside(size_t range, const Particles& particles, ByteView brief) {
    std::unique_ptr<ForcePass> outside_walk =
        outside_walks_gravity_.begin_outside_walk(*decomposition_, {range, &particles}, brief);
    ++walks_;
    while (!outside_walk->finished()) {
      for (const auto& request : outside_walk->advance().cell_messages) {
        outside_walk->receive_cell_message(request.to,
                                           passes_.at(request.to)->answer_outside_walk(walks_, request.bytes));
      }
    }
    return outside_walk;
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
  Gravity outside_walks_gravity_;
  uint64_t walks_ = 0;
  std::deque<Gravity> gravities_;
  std::map<ServerId, std::unique_ptr<ForcePass>> passes_;
};

// Every range is walked from outside while its owner walks, and once more when the owners have finished.
void expect_same_bits(const Physics& physics, const Particles& particles, size_t ranges, size_t servers,
                      uint64_t seed) {
  Owners owners(physics, particles, random_decomposition(particles, ranges, servers, seed));
  for (const ForcePass::Stage stage : {ForcePass::Stage::walking, ForcePass::Stage::finished}) {
    owners.advance_until(stage);
    for (size_t range = 0; range < ranges; ++range) {
      const Bytes brief = owners.pass(range).brief(owners.place(range));
      ASSERT_EQ(brief.empty(), owners.part(range).empty());
      if (brief.empty()) continue;
      const auto walk = owners.walk_from_outside(range, owners.part(range), brief);
      ASSERT_TRUE(same_bits(walk->forces(0), owners.expected(range))) << range;
      EXPECT_TRUE(audit(physics, walk->audit_sample(0.1, seed)));
    }
  }
  for (size_t range = 0; range < ranges; ++range) {
    EXPECT_TRUE(same_bits(owners.pass(range).forces(owners.place(range)), owners.expected(range))) << range;
    EXPECT_TRUE(audit(physics, owners.pass(range).audit_sample(0.2, seed)));
  }
}

// Server 1 falls silent after so many turns, and server 2 takes its ranges. Returns the cost of the second pass.
double cost_of_a_repeat(const Physics& physics, const Particles& particles, int turns) {
  constexpr size_t kRanges = 12;
  const Decomposition before = random_decomposition(particles, kRanges, 4, 5);
  Owners first(physics, particles, before);
  for (int turn = 0; turn < turns + 100; ++turn) first.take_turns(turn < turns ? 0 : 1);

  Decomposition after = before;
  std::ranges::replace(after.owners, ServerId{1}, ServerId{2});
  Owners second(physics, particles, after, [&](Owners& owners) {
    for (size_t range = 0; range < kRanges; ++range) {
      if (before.owners[range] == 1) continue;
      owners.pass(range).reuse(owners.place(range), first.pass(range).known_forces(first.place(range)));
    }
  });
  second.advance_until(ForcePass::Stage::finished);
  for (size_t range = 0; range < kRanges; ++range) {
    EXPECT_TRUE(same_bits(second.pass(range).forces(second.place(range)), second.expected(range))) << range;
    EXPECT_TRUE(audit(physics, second.pass(range).audit_sample(0.2, 1)));
  }
  return second.cost();
}

TEST(RepeatedPass, WalksOnlyWhatWasNotFinishedAndGivesTheSameBits) {
  const Physics physics = menagerie_physics();
  for (const Particles& particles :
       {menagerie(60'000, 3), World(8).shell(15'000, 1, 2000).halo(500, 1e-6, 50).particles}) {
    const double at_once = cost_of_a_repeat(physics, particles, 0);
    for (const int turns : {1, 2, 3, 5}) EXPECT_LE(cost_of_a_repeat(physics, particles, turns), at_once);
    if (particles.size() > 50'000) {
      EXPECT_LT(cost_of_a_repeat(physics, particles, 100), 0.7 * at_once);
    }
  }
}

TEST(OutsideWalk, GivesTheSameBitsForAnyCuts) {
  expect_same_bits(menagerie_physics(), menagerie(100, 1), 30, 4, 1);
  expect_same_bits(menagerie_physics(), menagerie(9000, 2), 20, 3, 2);
  expect_same_bits(menagerie_physics(), menagerie(60'000, 3), 40, 9, 3);
  expect_same_bits(menagerie_physics(), menagerie(200'000, 4), 6, 2, 4);
}

TEST(OutsideWalk, GivesTheSameBitsInEveryPhysicsVersionAndWherePullsCancel) {
  const Particles particles = World(8).shell(15'000, 1, 2000).halo(500, 1e-6, 50).particles;
  for (uint32_t version = kOldestPhysicsVersion; version <= kPhysicsVersion; ++version) {
    SCOPED_TRACE(version);
    Physics physics = menagerie_physics();
    physics.version = version;
    physics.kernel = version % 2 == 0 ? Kernel::spline : Kernel::plummer;
    expect_same_bits(physics, particles, 3, 2, version);
  }
}

TEST(OutsideWalk, RefusesToWalkOtherParticlesThanTheOwners) {
  const Particles particles = World(6).halo(20'000, 1, 300).particles;
  Owners owners(plain_physics(), particles, {Cuts({Key{}}), {1}});
  const Bytes brief = owners.pass(0).brief(0);
  Particles heavier = owners.part(0);
  heavier.mass[0] *= 2;
  EXPECT_THROW(owners.walk_from_outside(0, heavier, brief), DataError);
  EXPECT_THROW(owners.walk_from_outside(0, owners.part(0), brief.substr(0, brief.size() / 2)), DataError);
}

}  // namespace
}  // namespace driftwell::test_worlds
