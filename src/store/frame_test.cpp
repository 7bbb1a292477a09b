#include "store/frame.h"

#include <gtest/gtest.h>

#include "env/memory_disk.h"

namespace driftwell {
namespace {

constexpr size_t kFrames = 1000;

class WatchedDisk final : public MemoryDisk {
 public:
  // Holds one file, whose frames have their numbers as their heads.
  explicit WatchedDisk(size_t body_bytes) {
    const std::unique_ptr<Appender> file = create("log.1");
    const Bytes body(body_bytes, 'x');
    const ByteView part = body;
    for (size_t i = 0; i < kFrames; ++i) append_frame(*file, std::to_string(i), {&part, 1});
  }

  Bytes read(const std::string& name, uint64_t offset, size_t size) override {
    if (bad_sector >= offset && bad_sector - offset < size) throw UnreadableError("a bad sector");
    ++reads;
    bytes_read += size;
    return MemoryDisk::read(name, offset, size);
  }

  uint64_t bad_sector = UINT64_MAX;
  size_t reads = 0;
  size_t bytes_read = 0;
};

TEST(Frames, AreListedInFewReadsIfTheyAreSmall) {
  WatchedDisk disk(100);
  const std::vector<Frame> frames = read_frames(disk, "log.1");
  ASSERT_EQ(frames.size(), kFrames);
  for (size_t i = 0; i < kFrames; ++i) EXPECT_EQ(frames[i].head, std::to_string(i));
  EXPECT_LT(disk.reads, kFrames / 50);
}

TEST(Frames, AreListedWithoutTheirBodiesIfTheyAreLarge) {
  WatchedDisk disk(50'000);
  EXPECT_EQ(read_frames(disk, "log.1").size(), kFrames);
  EXPECT_EQ(disk.bytes_read, kFrames * Disk::kBlockBytes);
}

TEST(Frames, SurviveABadSectorBesideThem) {
  WatchedDisk disk(100);
  disk.bad_sector = 300 * Disk::kBlockBytes;
  bool has_rot = false;
  EXPECT_EQ(read_frames(disk, "log.1", &has_rot).size(), kFrames - 1);
  EXPECT_TRUE(has_rot);
}

}  // namespace
}  // namespace driftwell
