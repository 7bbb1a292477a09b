#include "cluster/server/store_worker.h"

#include <gtest/gtest.h>

#include "env/memory_disk.h"
#include "net/test_pool.h"
#include "store/sample_run.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Every job takes two seconds.
struct SlowExecutor final : Executor {
  explicit SlowExecutor(Clock& clock) : clock(clock) {}
  void submit(Queue, Task job, Task done) override {
    clock.after(2s, [job = std::move(job), done = std::move(done)] {
      job();
      done();
    });
  }
  bool is_busy(Queue) const override { return false; }
  void cpu_probe(Duration, std::function<void(double)>) override {}
  Duration process_cpu_time() const override { return {}; }

  Clock& clock;
};

struct NoConsensus final : Consensus {
  void sit(const std::vector<EtcdCluster>&) override {}
  bool sitting(uint64_t) const override { return false; }
  void write(uint64_t, Epoch, Bytes, std::function<void(Outcome)>) override {}
};

struct NoSignatures final : Signatures {
  Order read_order(const pb::Command::SignedRequest&) override { return {}; }
  uint32_t read_enrolment(const pb::Server&, const pb::Enrolment&, const std::string&) override { return 0; }
  std::optional<pb::AccessRecord> read_note(const std::string&, const std::string&) override { return {}; }
  bool has_unsigned_past() const override { return false; }
  pb::Enrolment sign_enrolment(const pb::Server&, int64_t) override { return {}; }
  std::vector<pb::Command::Note> notes_missing_from(const pb::ClusterConfig&) const override { return {}; }
};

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
  NoConsensus consensus;
  NoSignatures signatures;
  MemoryDisk disk;
  Store store{disk, {.log_bytes = 1}};
  Context context{{pool, executor, pool[1], consensus, disk, store, signatures}, {}};
  StoreWorker worker{context, {[] {}, [](const std::exception_ptr&) {}}};
};

TEST_F(StoreWorkerTest, ASlowScrubDoesNotKeepOldStepsFromBeingDeleted) {
  for (int step = 0; step < 100; ++step) advance();
  EXPECT_LT(store.versions(SampleRun::kRun).size(), 30);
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
