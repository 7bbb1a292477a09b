// What it costs a holder to make steps durable, in two forms: a base and a log of changes, or whole slices each step.
// Usage: store_bench FOLDER [PARTICLES [STEPS [SEED]]]. It runs on one thread, and FOLDER should be on a real disk.
#include <tbb/global_control.h>

#include <chrono>
#include <ctime>

#include "platform/posix_disk.h"
#include "store/sample_run.h"

namespace driftwell {
namespace {

constexpr size_t kSlices = 8;
constexpr uint64_t kStepsRetained = 45;  // 45 s of them, at one a second.
constexpr uint64_t kLoadEvery = 7;

struct Cost {
  double cpu_s = 0;
  double wall_s = 0;
  double longest_s = 0;
  int calls = 0;

  template <class Work>
  void add(const Work& work) {
    const std::clock_t cpu = std::clock();
    const auto wall = std::chrono::steady_clock::now();
    work();
    const double took = std::chrono::duration<double>(std::chrono::steady_clock::now() - wall).count();
    cpu_s += static_cast<double>(std::clock() - cpu) / CLOCKS_PER_SEC;
    wall_s += took;
    longest_s = std::max(longest_s, took);
    ++calls;
  }

  void print(const char* what) const {
    if (calls == 0) return;
    fmt::print("  {:<26} cpu {:6.1f} ms, wall {:6.1f} ms, longest {:6.1f} ms\n", what, 1e3 * cpu_s / calls,
               1e3 * wall_s / calls, 1e3 * longest_s);
  }
};

struct Holder {
  explicit Holder(const std::filesystem::path& folder) : disk(folder), store(disk, {}) {}

  void take(const SampleRun& run, const std::vector<SliceRecord>& records) {
    const Version& version = run.version();
    const StepRange recent{version.step - std::min(kStepsRetained, version.step.value)};
    store.retain(Retention{{{version.run, {run.physics(), {recent}}}}, version});
    for (const SliceRecord& record : records) sent += record.payload->size();
    write.add([&] { store.write(records); });
    garbage.add([&] {
      while (store.collect_garbage()) continue;
    });
    most_stored = std::max(most_stored, store.bytes_stored());
    if (version.step.value % kLoadEvery != 0) return;
    for (const SliceRecord& record : records) {
      const SliceId slice = record.info.slice;
      SliceState before = store.load(run.physics(), slice, {version.run, version.step - 1, version.epoch});
      load.add([&] { store.load(run.physics(), slice, version); });
      roll.add([&] { store.load(run.physics(), slice, version, std::move(before)); });
    }
  }

  void print(const char* form, double particle_steps, uint64_t first_bytes) {
    fmt::print("{}: {:.2f} bytes sent and {:.2f} written a particle-step, at most {} MB stored\n", form,
               static_cast<double>(sent) / particle_steps,
               static_cast<double>(disk.bytes_written() - first_bytes) / particle_steps, most_stored / 1'000'000);
    Cost open;
    open.add([&] { Store(disk, {.read_only = true}); });
    encode.print("pack a step");
    write.print("write a step");
    garbage.print("fold and delete, a step");
    load.print("load a slice");
    roll.print("the same, from step before");
    open.print("open the store");
  }

  PosixDisk disk;
  Store store;
  uint64_t sent = 0;
  uint64_t most_stored = 0;
  Cost encode, write, garbage, load, roll;
};

void compare(const std::filesystem::path& folder, size_t particles, size_t steps, uint64_t seed) {
  SampleRun run(kSlices, particles, seed);
  Holder changes(folder / "changes");
  Holder whole(folder / "whole");
  changes.store.write(run.bases());
  const uint64_t first_bytes = changes.disk.bytes_written();
  for (size_t step = 0; step < steps; ++step) {
    const std::vector<SliceRecord> changed = run.step();
    std::vector<SliceRecord> bases;
    whole.encode.add([&] { bases = run.bases(); });
    changes.take(run, run.version().step.value % changes.store.options().compaction_steps == 0 ? bases : changed);
    whole.take(run, bases);
  }
  changes.print("base and log", static_cast<double>(particles * steps), first_bytes);
  whole.print("whole slices", static_cast<double>(particles * steps), 0);
}

}  // namespace
}  // namespace driftwell

int main(int argc, char** argv) {
  if (argc < 2 || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: store_bench NEW_FOLDER [PARTICLES [STEPS [SEED]]]\n");
    return 2;
  }
  const auto number = [&](int index, uint64_t otherwise) {
    return argc > index ? std::stoull(argv[index]) : otherwise;
  };
  const tbb::global_control one_thread(tbb::global_control::max_allowed_parallelism, 1);
  driftwell::compare(argv[1], number(2, 2'000'000), number(3, 144), number(4, 1));
  std::filesystem::remove_all(argv[1]);
}
