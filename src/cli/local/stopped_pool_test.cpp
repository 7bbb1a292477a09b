#include "cli/local/stopped_pool.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <ctime>

#include "store/sample_run.h"

namespace driftwell {
namespace {

// A resume looks up every held step. If each look-up went through all of them, this would take minutes.
TEST(StoppedPool, LookingUpAStepDoesNotGoThroughAllOthers) {
  constexpr uint64_t kSteps = 100'000;
  const std::filesystem::path root = std::filesystem::temp_directory_path() / fmt::format("stopped-pool-{}", getpid());
  std::filesystem::create_directories(root / "servers");
  StoppedPool pool(RunFolder(root), {});
  std::vector<SliceRecord> records(kSteps, SampleRun(1, 10, 1).bases().front());
  for (uint64_t step = 0; step < kSteps; ++step) records[step].info.version.step = {step};
  pool.open(root / "servers" / "server-1").store.write(records);

  const std::clock_t deadline = std::clock() + 20 * CLOCKS_PER_SEC;  // Of CPU time. It takes a tenth of a second.
  uint64_t found = 0;
  for (uint64_t step = 0; step < kSteps && std::clock() < deadline; ++step) {
    found += pool.versions(SampleRun::kRun, {step}, nullptr).size();
  }
  std::filesystem::remove_all(root);
  EXPECT_EQ(found, kSteps);
}

}  // namespace
}  // namespace driftwell
