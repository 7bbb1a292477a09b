#include "cluster/repair/store_worker.h"

#include <gtest/gtest.h>

#include "cluster/consensus/test_environment.h"
#include "env/memory_disk.h"
#include "net/test_pool.h"
#include "store/sample_run.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

class StoreWorkerTest : public testing::Test {
 protected:
  StoreWorkerTest() { store.write(run.bases()); }

  // Commits a step, and holds only that one and the first.
  void advance() {
    store.write(run.step());
    Retention retention{.committed = run.version()};
    retention.runs[SampleRun::kRun] = {run.physics(), {{Step{0}, Step{0}}, {run.version().step, run.version().step}}};
    worker.retain(retention);
    worker.tick();
    pool.run(1s);
  }

  SampleRun run{2, 90, 1};
  net::TestPool pool{{1}};
  SlowExecutor executor{pool};
  NoSignatures signatures;
  MemoryDisk disk;
  Store store{disk, {.log_bytes = 1}};
  Context context{{pool, executor, pool[1], disk, store, signatures}, {}};
  int failures = 0;
  StoreWorker worker{context, {[] {}, [this](const std::exception_ptr&) { ++failures; }}};
};

TEST_F(StoreWorkerTest, ASlowScrubDoesNotKeepOldStepsFromBeingDeleted) {
  for (int step = 0; step < 100; ++step) advance();
  EXPECT_LT(store.versions(SampleRun::kRun).size(), 30);
}

TEST_F(StoreWorkerTest, ADiskThatHasRoomAgainDoesNotKeepAWaitingRunWaitingLongerEachTime) {
  const Bytes filler(3 << 20, 'x');
  const ByteView part = filler;
  disk.set_capacity(4 << 20);
  const SliceRecord change = run.step().front();
  for (int refusal = 0; refusal < 4; ++refusal) {
    disk.create("filler")->append({&part, 1});
    worker.store(change);
    pool.run(3s);
    ASSERT_TRUE(worker.disk_report().refuses_writes());
    disk.remove("filler");
    pool.run(4s);
    worker.tick();
    ASSERT_FALSE(worker.disk_report().refuses_writes());
  }
}

TEST_F(StoreWorkerTest, ALateRecordOfADeletedRunIsNoFailure) {
  worker.store(run.step().front());
  pool.run(1ms);
  store.retain(Retention{});
  store.collect_garbage();
  pool.run(5s);
  EXPECT_TRUE(store.versions(SampleRun::kRun).empty());
  EXPECT_EQ(failures, 0);
}

TEST_F(StoreWorkerTest, EndlessGarbageDoesNotStopTheScrub) {
  for (uint64_t seed = 0; seed < 20; ++seed) disk.corrupt(seed);
  for (int step = 0; step < 20 && store.losses() == 0; ++step) {
    Retention everything;
    everything.runs[SampleRun::kRun] = {run.physics(), {{}}};
    worker.retain(everything);
    pool.run(1s);
  }
  EXPECT_GT(store.losses(), 0);
}

}  // namespace
}  // namespace driftwell
