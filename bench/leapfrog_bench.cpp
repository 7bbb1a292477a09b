// The cost, on one thread, of all that a step does to a particle besides gravity. A server's eight slices take turns,
// so that each comes from memory and not from cache.
#include <fmt/format.h>
#include <tbb/global_control.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <random>

#include "dynamics/leapfrog.h"
#include "dynamics/replay.h"
#include "world/random_particles.h"

namespace driftwell {
namespace {

constexpr size_t kParticles = 2'000'000, kSlices = 8, kSteps = 15;

// The median, over the steps, of the nanoseconds that each phase takes for a particle.
class Stopwatch {
 public:
  template <class Work>
  void time(const std::string& phase, size_t step, const Work& work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    phases_[phase][step] += std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - start).count();
  }
  void print() {
    for (auto& [phase, times] : phases_) {
      std::sort(times.begin(), times.end());
      fmt::print("  {:14}{:6.2f} ns\n", phase, times[kSteps / 2] / kParticles);
    }
  }

 private:
  std::map<std::string, std::array<double, kSteps>> phases_;
};

// Cuts at random particles, so that the slices are unequal and their ends ragged.
Cuts ragged_cuts(const Particles& particles) {
  std::vector<Key> keys, starts{Key{}};
  for (size_t i = 0; i < 10 * kSlices; ++i) keys.push_back(key_of(particles.get(i).position, particles.id[i]));
  std::sort(keys.begin(), keys.end());
  for (size_t slice = 1; slice < kSlices; ++slice) starts.push_back(keys[10 * slice]);
  return Cuts(starts);
}

void measure(double dt) {
  Physics physics{.softening = {0, 0.01, 0.01, 0.01}, .dt = dt};
  physics.grid = {.position_unit = 0x1p-24, .velocity_unit = 0x1p-24};
  const Particles all = random_particles(kParticles, 1, 24, 24);
  const Cuts cuts = ragged_cuts(all);
  std::vector<Particles> backups(kSlices);
  for (const Cuts::Stray stray : cuts.strays(all, SIZE_MAX)) backups[stray.range].push_back(all.get(stray.index));
  std::vector<SliceStepper> owners;
  for (const Particles& slice : backups) owners.emplace_back(physics, slice);
  const auto pull = static_cast<float>(0.1 / force_units(physics).acceleration);
  const std::vector<Force> forces(kParticles, Force{{pull, -pull / 3, pull / 7}, -1});

  std::vector<Bytes> last_kicks(kSlices);
  Stopwatch watch;
  double migrants = 0, change_bytes = 0, packed_bytes = 0;
  for (size_t step = 0; step < kSteps; ++step) {
    std::vector<std::map<size_t, Particles>> departures(kSlices);
    std::vector<Bytes> bytes(kSlices);
    const auto each_slice = [&](const char* phase, const auto& work) {
      for (size_t i = 0; i < kSlices; ++i) watch.time(phase, step, [&] { work(i); });
    };
    each_slice("depart", [&](size_t i) { departures[i] = owners[i].depart(cuts, i); });
    each_slice("arrive", [&](size_t i) {
      for (auto& [range, batch] : departures[i]) {
        migrants += batch.size();
        owners[range].arrive(std::move(batch));
      }
    });
    each_slice("finish", [&](size_t i) {
      bytes[i] = *owners[i].finish(std::span(forces).first(owners[i].particles().size())).change;
      owners[i].forget(1);
      change_bytes += bytes[i].size();
    });
    each_slice("apply_change", [&](size_t i) { apply_change(physics, bytes[i], backups[i], last_kicks[i]); });
    each_slice("strays", [&](size_t i) { cuts.strays(backups[i], i); });
    each_slice("tally", [&](size_t i) { tally(backups[i]); });
    each_slice("pack", [&](size_t i) { packed_bytes += (bytes[i] = pack(backups[i])).size(); });
    each_slice("unpack", [&](size_t i) { unpack(bytes[i]); });
  }
  constexpr double kAll = kParticles * kSteps;
  fmt::print("{:.1f}% migrate; a particle takes {:.2f} B in a change and {:.1f} B packed\n", 100 * migrants / kAll,
             change_bytes / kAll, packed_bytes / kAll);
  watch.print();
}

}  // namespace
}  // namespace driftwell

int main() {
  const tbb::global_control one_thread(tbb::global_control::max_allowed_parallelism, 1);
  for (const double dt : {0.015, 0.15}) driftwell::measure(dt);
}
