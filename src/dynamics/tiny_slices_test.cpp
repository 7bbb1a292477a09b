// A small run on many servers, whose buckets each have a dozen owners or more.
#include <gtest/gtest.h>

#include "dynamics/model.h"
#include "dynamics/serial_run.h"
#include "gravity/simulated_pass.h"
#include "gravity/test_worlds.h"

namespace driftwell {
namespace {

// The forces and potentials are compared before any rounding to kicks. Second passes fetch their cells early.
TEST(TinySlices, GiveTheSameBitsAndPassEveryAudit) {
  constexpr size_t kServers = 36;
  const auto model = Model::parse("encounter:n=8000,seed=70202,version=4");
  Physics physics = model->physics();
  physics.dt = 2e-4;
  Particles particles;
  for (size_t block = 0; block < model->blocks(); ++block) model->generate(physics, block, particles);
  SerialRun run(physics, particles);
  for (uint64_t step = 0; step <= 33; ++step, run.kick_and_drift()) {
    run.drift();
    const std::span<const Force> expected = run.compute_forces();
    if (step < 31) continue;
    SimulatedPass pass(physics, run.particles(),
                       test_worlds::random_decomposition(run.particles(), kServers, kServers, step));
    for (int round = 0; round < 2; ++round) {
      pass.run({.group_size = kServers / 2, .jitter_s = 1, .timed = false, .seed = step});
      EXPECT_TRUE(test_worlds::same_bits(pass.forces(), expected)) << step;
      for (const SimulatedPass::Server& server : pass.servers())
        EXPECT_TRUE(audit(physics, server.pass->audit_sample(1, step))) << step;
    }
  }
}

}  // namespace
}  // namespace driftwell
