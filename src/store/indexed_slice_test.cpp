#include "store/indexed_slice.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "dynamics/migration.h"
#include "env/memory_disk.h"
#include "store/sample_run.h"

namespace driftwell {
namespace {

// A tight cloud, many particles at one point, and one at each end of the grid.
Particles awkward_particles(size_t count) {
  std::mt19937_64 random(count);
  Particles particles;
  for (size_t i = 0; i < count; ++i) {
    Particle particle{.id = random(), .type = static_cast<uint8_t>(i % 3), .mass = i % 3 == 0 ? 1.0 * i : 2};
    for (int axis = 0; axis < 3; ++axis) {
      particle.position[axis] = i == 0 ? INT64_MIN : i == 1 ? INT64_MAX : i % 2 == 0 ? 77 : random() % 100'000;
      particle.velocity[axis] = static_cast<int64_t>(random());
    }
    particles.push_back(particle);
  }
  return particles;
}

std::vector<std::set<uint64_t>> ids_by_block(const Bytes& payload) {
  std::vector<std::set<uint64_t>> ids;
  for (const IndexedBlock& block : read_directory(payload)) {
    Particles members;
    members.resize(block.count());
    for (const ColumnGroup group : kColumnGroups) {
      const ByteView bytes = ByteView(payload).substr(block.extent(group).offset, block.extent(group).size);
      block.check(group, bytes);
      unpack_group(bytes, group, members);
    }
    EXPECT_EQ(block.box, bounds(members));
    ids.emplace_back(members.id.begin(), members.id.end());
  }
  return ids;
}

TEST(IndexedSlice, GivesBackTheParticlesInTheirOrder) {
  for (const size_t count : {0, 1, 2, 1023, 1024, 1025, 9000, 270'000}) {
    const Particles particles = awkward_particles(count);
    EXPECT_TRUE(unpack_base(pack_indexed(particles)) == particles) << count;
  }
}

TEST(IndexedSlice, TheBlocksDoNotDependOnTheOrder) {
  const Particles particles = awkward_particles(20'000);
  Indices order(particles.size());
  std::iota(order.begin(), order.end(), 0);
  std::shuffle(order.begin(), order.end(), std::mt19937_64(1));
  EXPECT_TRUE(ids_by_block(pack_indexed(particles)) == ids_by_block(pack_indexed(gather(particles, order))));
}

TEST(IndexedSlice, DamagedBytesGiveAnErrorOrSomeParticles) {
  const Bytes good = pack_indexed(awkward_particles(1100));
  for (size_t place = 0; place < good.size(); place += 1 + place / 50) {
    Bytes bad = good;
    bad[place] ^= 0x40;
    try {
      unpack_base(bad);
    } catch (const DataError&) {
      continue;
    }
  }
  EXPECT_THROW(unpack_base(ByteView(good).substr(0, good.size() / 2)), DataError);
}

TEST(IndexedSlice, ReplacesAPlainBaseAndChangesStillFollowIt) {
  SampleRun run(1, 5000, 1);
  MemoryDisk disk;
  const SliceRecord plain = run.bases().front();
  const SliceRecord indexed{plain.info, std::nullopt, share(pack_indexed(run.particles(0)))};
  {
    Store store(disk, {});
    store.write({plain});
    store.write(run.step());
    store.write({indexed});
    const uint64_t written = disk.bytes_written();
    store.write({indexed});
    store.write({plain});
    EXPECT_EQ(disk.bytes_written(), written);
  }
  Store restarted(disk, {});
  EXPECT_EQ(restarted.read_sorted(0, plain.info.version, 10, SIZE_MAX), indexed.payload->substr(10));
  EXPECT_EQ(restarted.read_sorted(0, run.version(), 0, 10), std::nullopt);
  EXPECT_TRUE(restarted.load(run.physics(), 0, run.version()).particles == run.particles(0));
}

}  // namespace
}  // namespace driftwell
