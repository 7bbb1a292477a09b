// The last server's replies come late, and most of its peers' walks must not need them.
#include <gtest/gtest.h>

#include "gravity/pass.h"
#include "gravity/simulated_pass.h"
#include "gravity/test_worlds.h"

namespace driftwell::test_worlds {
namespace {

// Only its short replies arrive.
class SlowSender : public fmm::Pass {
 public:
  using Pass::Pass;

  Output advance() override {
    constexpr size_t kShortBytes = 100'000;
    Output output = Pass::advance();
    std::erase_if(output.cell_messages, [](const CellMessage& message) {
      return fmm::kind_of(message.bytes) == fmm::Message::reply && message.bytes.size() > kShortBytes;
    });
    return output;
  }
};

Decomposition even_shares(const Particles& particles, size_t servers) {
  std::vector<Key> keys;
  for (size_t i = 0; i < particles.size(); i += 100) keys.push_back(key_of(particles.get(i).position, particles.id[i]));
  std::ranges::sort(keys);
  std::vector<Key> starts{Key{}};
  for (size_t i = 1; i < servers; ++i) starts.push_back(keys[i * keys.size() / servers]);
  std::vector<ServerId> owners(servers);
  std::iota(owners.begin(), owners.end(), 1);
  return {Cuts(starts), owners};
}

// Many leaves then come as stubs first, and the kernels of large runs must see all of a leaf that is filled later.
TEST(Outlines, ChangeNoBitOfALargeRun) {
  const Particles particles = World(4).halo(200'000, 1, 300).halo(50'000, 0.05, 30, 200).particles;
  SimulatedPass pass(plain_physics(), particles, even_shares(particles, 8));
  pass.run({.timed = false});
  EXPECT_TRUE(same_bits(pass.forces(), compute_forces(plain_physics(), particles)));
}

TEST(Outlines, LetMostOfAWalkGoOnWhileOnePeersLongReplyIsOnItsWay) {
  constexpr size_t kServers = 4;
  const Physics physics = plain_physics();
  const fmm::Rules rules(physics);
  const Particles particles = World(3).halo(600'000, 1, 100, -2000).halo(600'000, 1, 100, 2000).particles;
  fmm::Workspace workspace;
  SimulatedPass pass(physics, particles, even_shares(particles, kServers));
  const auto cost_of_peers = [&] {
    double cost = 0;
    for (size_t i = 1; i < kServers; ++i) cost += pass.servers()[i].pass->cost_so_far();
    return cost;
  };
  pass.run({.timed = false});
  const double whole = cost_of_peers();

  pass.run({.timed = false}, [&](ServerId self, auto cuts, auto owned, auto counts) -> std::unique_ptr<ForcePass> {
    if (self != 1) return pass.gravity(self).begin(self, cuts, owned, counts);
    return std::make_unique<SlowSender>(rules, fmm::Domain(self, cuts, owned), counts, workspace);
  });
  EXPECT_GT(cost_of_peers(), 0.6 * whole);  // It is 0.75, and without outlines 0.3.
  EXPECT_LT(cost_of_peers(), whole);
}

}  // namespace
}  // namespace driftwell::test_worlds
