// A server that sends wrong moments must not get the servers that use them convicted.
#include <gtest/gtest.h>

#include <deque>

#include "gravity/pass.h"
#include "gravity/simulated_pass.h"
#include "gravity/test_worlds.h"

namespace driftwell::test_worlds {
namespace {

// Publishes other summaries than those of the cells that it serves.
class FalsePublisher : public fmm::Pass {
 public:
  FalsePublisher(const fmm::Rules& rules, fmm::Domain domain, std::vector<RangeForecast> forecasts,
                 fmm::Workspace& workspace, Bytes& summaries)
      : Pass(rules, std::move(domain), std::move(forecasts), workspace), summaries_(summaries) {}

  Bytes summaries() const override { return summaries_.empty() ? summaries_ = Pass::summaries() : summaries_; }

 private:
  Bytes& summaries_;
};

TEST(Misfits, SpoilAPassButPassTheAuditOfTheServerThatUsedThem) {
  const Physics physics = plain_physics();
  const fmm::Rules rules(physics);
  const Particles particles = World(3).halo(60'000, 1, 300).particles;
  const Decomposition decomposition = random_decomposition(particles, 3, 3, 3);
  Bytes summaries;
  std::deque<fmm::Workspace> workspaces;
  const auto run = [&](SimulatedPass& pass) {
    pass.run({.timed = false}, [&](ServerId self, auto cuts, auto owned, auto counts) -> std::unique_ptr<ForcePass> {
      if (self != 1) return pass.gravity(self).begin(self, cuts, owned, counts);
      return std::make_unique<FalsePublisher>(rules, fmm::Domain(self, cuts, owned), counts, workspaces.emplace_back(),
                                              summaries);
    });
  };
  SimulatedPass sound(physics, particles, decomposition);
  run(sound);
  for (const SimulatedPass::Server& server : sound.servers()) EXPECT_FALSE(server.pass->is_spoiled());

  // Twice the mass leaves every centre and radius as it is.
  Particles heavier = particles;
  for (double& mass : heavier.mass) mass *= 2;
  SimulatedPass spoiled(physics, heavier, decomposition);
  run(spoiled);
  for (const size_t user : {1, 2}) {
    EXPECT_TRUE(spoiled.servers()[user].pass->is_spoiled());
    EXPECT_TRUE(audit(physics, spoiled.servers()[user].pass->audit_sample(1, 1)));
  }
}

}  // namespace
}  // namespace driftwell::test_worlds
