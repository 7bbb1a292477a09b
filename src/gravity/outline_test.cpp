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

TEST(Outlines, LetMostOfAWalkGoOnWhileOnePeersLongReplyIsOnItsWay) {
  constexpr size_t kServers = 4;
  const Physics physics = plain_physics();
  const fmm::Rules rules(physics);
  const Particles particles = World(3).halo(600'000, 1, 100, -2000).halo(600'000, 1, 100, 2000).particles;
  std::vector<Key> keys;
  for (size_t i = 0; i < particles.size(); i += 100) keys.push_back(key_of(particles.get(i).position, particles.id[i]));
  std::ranges::sort(keys);
  std::vector<Key> starts{Key{}};
  for (size_t i = 1; i < kServers; ++i) starts.push_back(keys[i * keys.size() / kServers]);
  fmm::Workspace workspace;
  SimulatedPass pass(physics, particles, {Cuts(starts), {1, 2, 3, 4}});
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
