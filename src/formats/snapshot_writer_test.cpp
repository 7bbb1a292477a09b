#include "formats/snapshot_writer.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <numeric>
#include <random>

#include "formats/initial_conditions.h"
#include "formats/snapshot_file.h"
#include "world/digest.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

class SnapshotWriterTest : public testing::Test {
 protected:
  SnapshotWriterTest() { fs::create_directories(folder_); }
  ~SnapshotWriterTest() override { fs::remove_all(folder_); }

  // Those from `first_wide` on use all 64 bits, so that float64 cannot hold them.
  static Particles make_particles(size_t count, size_t first_wide) {
    std::mt19937_64 random(count);
    Particles particles;
    for (size_t i = 0; i < count; ++i) {
      const auto draw = [&] { return static_cast<int64_t>(random()) >> (i < first_wide ? 30 : 0); };
      const auto place = [&] { return i < first_wide ? Grid::kPositionCentre + draw() : draw(); };
      particles.push_back({i, 1, 0.5, {place(), place(), place()}, {draw(), draw(), draw()}});
    }
    return particles;
  }

  Tally read_back(const std::string& name) const {
    Tally sum;
    open_initial_conditions(folder_ / name, {}).read([&](const Particles& chunk) { sum += tally(chunk); });
    return sum;
  }

  const fs::path folder_ = fs::temp_directory_path() / fmt::format("driftwell-writer-test-{}", ::getpid());
  SnapshotOptions options_{.physics = {.softening = {0, 1}, .dt = 1}, .units = *Units{}.fitted_to(1, {})};
};

TEST_F(SnapshotWriterTest, KeepsEveryBitWhereverTheResidualsFall) {
  for (const size_t first_wide : {0, 100'000, 149'999}) {
    Particles particles = make_particles(150'000, first_wide);
    particles.append(make_particles(70'000, SIZE_MAX));
    std::iota(particles.id.begin(), particles.id.end(), 0);
    SnapshotWriter writer(folder_ / "all.hdf5", options_);
    writer.append(particles);
    writer.finish();
    EXPECT_EQ(read_back("all.hdf5"), tally(particles));
  }
}

TEST_F(SnapshotWriterTest, ATotalBeyond32BitsIsRightWithOrWithoutTheHighWord) {
  options_.whole = {.files = 600, .totals = {0, 5'000'000'000, 7}};
  SnapshotWriter writer(folder_ / "part.0.hdf5", options_);
  writer.append(make_particles(10, 0));
  writer.finish();
  EXPECT_EQ(open_gadget_hdf5(folder_ / "part.0.hdf5")->header().totals, options_.whole->totals);
  const hdf5::Handle file = hdf5::open_file(folder_ / "part.0.hdf5", false);
  const hdf5::Handle header = hdf5::open_child(file, "Header");
  EXPECT_EQ(hdf5::read_attribute<uint64_t>(header, "NumPart_Total"),
            (std::vector<uint64_t>{0, 5'000'000'000, 7, 0, 0, 0}));
  EXPECT_EQ(hdf5::read_attribute<uint64_t>(header, "NumPart_Total_HighWord"), std::vector<uint64_t>(kTypes));
}

TEST_F(SnapshotWriterTest, LeavesNothingUnlessFinished) {
  options_.particles_per_file = 10;
  SnapshotWriter(folder_ / "part.hdf5", options_).append(make_particles(25, 0));
  EXPECT_TRUE(fs::is_empty(folder_));
}

TEST_F(SnapshotWriterTest, ReportsAFullDiskAndWorksAgainAfterward) {
  const Particles particles = make_particles(100'000, 0);
  const auto write = [&] {
    SnapshotWriter writer(folder_ / "big.hdf5", options_);
    writer.append(particles);
    writer.finish();
  };
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  for (const rlim_t room : {1000, 100'000, 5'000'000, 11'000'000}) {
    const rlimit scant{room, usual.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &scant);
    EXPECT_THROW(write(), DiskError);
    ::setrlimit(RLIMIT_FSIZE, &usual);
    EXPECT_TRUE(fs::is_empty(folder_));
  }
  write();
  EXPECT_EQ(read_back("big.hdf5"), tally(particles));
}

TEST_F(SnapshotWriterTest, BuildsFilesInMemoryOnSeveralThreadsAtOnce) {
  const Particles particles = make_particles(1000, 500);
  std::vector<std::future<Bytes>> images(4);
  for (auto& image : images) {
    image = std::async(std::launch::async, [&] {
      SnapshotWriter writer(options_);
      writer.append(particles);
      return writer.finish();
    });
  }
  for (auto& image : images) {
    std::ofstream(folder_ / "image.hdf5", std::ios::binary) << image.get();
    EXPECT_EQ(read_back("image.hdf5"), tally(particles));
  }
}

TEST_F(SnapshotWriterTest, AFileThatChangesAfterItsSurveyIsRefused) {
  const auto write = [&](size_t first_wide) {
    SnapshotWriter writer(folder_ / "moving.hdf5", options_);
    writer.append(make_particles(100, first_wide));
    writer.finish();
  };
  write(100);
  const InitialConditions initial = open_initial_conditions(folder_ / "moving.hdf5", {});
  write(99);
  EXPECT_THROW(initial.read([](const Particles&) {}), InputError);
}

}  // namespace
}  // namespace driftwell
