#include "store/spilled_forces.h"

#include <gtest/gtest.h>

#include "env/memory_disk.h"
#include "store/sample_run.h"

namespace driftwell {
namespace {

TEST(SpilledForces, GivesTheSameBitsAsOnePassInMemory) {
  constexpr size_t kCount = 12'000;
  const SampleRun run(3, kCount, 5);
  Particles all;
  for (SliceId slice = 0; slice < 3; ++slice) all.append(run.particles(slice));
  const std::vector<Force> forces = compute_forces(run.physics(), all);

  for (const size_t batch : {kCount, kCount / 2, kCount / 7}) {
    std::map<uint64_t, Force> expected;
    for (size_t i = 0; i < all.size(); ++i) expected[all.id[i]] = forces[i];
    MemoryDisk scratch;
    SpilledForces spilled(run.physics(), scratch, kCount, batch);
    for (SliceId slice = 0; slice < 3; ++slice) spilled.add(run.particles(slice));
    spilled.finish([&](const Particles& particles, std::span<const Force> got) {
      EXPECT_LE(particles.size(), batch * 5 / 4);
      for (size_t i = 0; i < particles.size(); ++i) {
        ASSERT_EQ(got[i].acceleration, expected.at(particles.id[i]).acceleration);
        ASSERT_EQ(got[i].potential, expected.at(particles.id[i]).potential);
        expected.erase(particles.id[i]);
      }
    });
    EXPECT_TRUE(expected.empty());
    EXPECT_TRUE(scratch.list().empty());
  }
}

}  // namespace
}  // namespace driftwell
