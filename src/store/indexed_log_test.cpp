#include "store/indexed_log.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "env/memory_disk.h"
#include "store/indexed_slice.h"
#include "store/sample_run.h"
#include "store/slice_file.h"

namespace driftwell {
namespace {

constexpr SliceId kSlice = 1;
constexpr size_t kParticles = 60'000;  // A slice then has several chunks.

std::vector<uint64_t> multiples_of(uint64_t stride) {
  std::vector<uint64_t> ids;
  for (uint64_t id = 0; id <= kParticles; id += stride) ids.push_back(id);
  return ids;
}

Tally tally_of_multiples(const Particles& particles, uint64_t stride) {
  Particles wanted;
  for (size_t i = 0; i < particles.size(); ++i) {
    if (particles.id[i] % stride == 0) wanted.push_back(particles.get(i));
  }
  return tally(wanted);
}

// Long steps make many particles leave the slice and come back.
void check_every_step(const std::function<void(Physics&)>& adjust) {
  for (const int64_t best : {HWY_AVX3, HWY_AVX2, HWY_SSE4}) {
    SampleRun run(3, kParticles, 5, [&](Physics& physics) {
      physics.dt *= 8;
      adjust(physics);
    });
    if (best != HWY_SSE4) run.step();  // Then the base has last kicks.
    SliceRecord base = run.bases()[kSlice];
    if (best == HWY_AVX2)
      base.payload = share(base_payload(pack_indexed(run.particles(kSlice)), run.last_kicks(kSlice)));
    MemoryDisk disk;
    Store store(disk, {});
    IndexedLog step_by_step(store, run.physics(), kSlice), all_at_once(store, run.physics(), kSlice);
    std::map<Version, Particles, std::greater<>> states;
    hwy::DisableTargets(best - 1);
    for (int depth = 0; depth <= 18; ++depth) {
      store.write({depth == 0 ? base : run.step()[kSlice]});
      const SliceState loaded = store.load(run.physics(), kSlice, run.version());
      EXPECT_TRUE(loaded.particles == run.particles(kSlice) && loaded.last_kicks == run.last_kicks(kSlice)) << depth;
      EXPECT_EQ(tally(step_by_step.find(run.version(), multiples_of(7))), tally_of_multiples(loaded.particles, 7));
      states[run.version()] = loaded.particles;
      if (depth % 7 != 3) continue;
      const uint64_t bytes = step_by_step.bytes();
      EXPECT_TRUE(step_by_step.release_state() && step_by_step.bytes() < bytes);
    }
    for (const auto& [version, particles] : states) {
      EXPECT_EQ(tally(all_at_once.find(version, multiples_of(4001))), tally_of_multiples(particles, 4001));
    }
    hwy::DisableTargets(0);
  }
}

TEST(IndexedLog, FollowsParticlesThroughEveryStep) {
  check_every_step([](Physics&) {});
}

TEST(IndexedLog, FollowsParticlesBackwardInTimeThroughSubsteps) {
  check_every_step([](Physics& physics) {
    physics.substeps = 3;
    physics.dt = -physics.dt;
  });
}

TEST(IndexedLog, FollowsParticlesPastBlackHoles) {
  check_every_step([](Physics& physics) {
    physics.softening[kBlackHoleType] = 0.5;
    physics.hole_substeps = 3;
  });
}

TEST(IndexedLog, FollowsParticlesThroughAnExternalPotential) {
  check_every_step([](Physics& physics) { physics.external.add(ExternalPotential::parse("nfw:mass=10,scale=16")); });
}

TEST(IndexedLog, FollowsParticlesThroughWideKicks) {
  check_every_step([](Physics& physics) { physics.accuracy = 1e-5; });
}

TEST(IndexedLog, GivesAParticleOnceHoweverOftenItIsAskedFor) {
  SampleRun run(3, 900, 5);
  MemoryDisk disk;
  Store store(disk, {});
  store.write(run.bases());
  store.write(run.step());
  const std::vector<uint64_t> ids(3, run.particles(kSlice).id[7]);
  EXPECT_EQ(IndexedLog(store, run.physics(), kSlice).find(run.version(), ids).id, std::vector{ids[0]});
}

TEST(IndexedLog, NeverServesDamageFromBeforeOrAfterItWasIndexed) {
  SampleRun run(3, 3000, 5);
  MemoryDisk sound;
  Store writer(sound, {});
  writer.write({run.bases()[kSlice]});
  for (int step = 0; step < 10; ++step) writer.write({run.step()[kSlice]});

  for (uint64_t seed = 0; seed < 200; ++seed) {
    MemoryDisk disk = sound;
    const Store store(disk, {});
    IndexedLog log(store, run.physics(), kSlice);
    if (seed % 2 == 0) log.find(run.version(), {});
    seed % 9 == 0 ? disk.lose_file(seed) : disk.corrupt(seed);
    // Some damage hits only the descriptions, which the store has in memory.
    const auto is_sound = [&](const StoredRecord& record) { return read_payload(disk, record.location).has_value(); };
    if (std::ranges::all_of(store.records_of(kSlice, run.version()), is_sound)) {
      EXPECT_EQ(tally(log.find(run.version(), run.particles(kSlice).id)), tally(run.particles(kSlice))) << seed;
    } else {
      EXPECT_THROW(log.find(run.version(), run.particles(kSlice).id), DataError) << seed;
    }
  }
}

// Its checksums are right, as they would be if it had been spoilt in a peer's memory.
TEST(IndexedLog, NeverFollowsAChangeThatMissesItsDigest) {
  SampleRun run(3, 3000, 5);
  MemoryDisk disk;
  Store store(disk, {});
  store.write(run.bases());
  SliceRecord change = run.step()[kSlice];
  Bytes spoilt = *change.payload;
  spoilt[spoilt.size() - 100] ^= 1;
  change.payload = share(spoilt);
  store.write({change});
  IndexedLog log(store, run.physics(), kSlice);
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_THROW(log.find(run.version(), multiples_of(7)), DataError);
}

}  // namespace
}  // namespace driftwell
