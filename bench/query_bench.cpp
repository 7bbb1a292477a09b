// What the kernels of queries cost a holder, in CPU time, on one server's worth of a merger in eight slices.
#include <benchmark/benchmark.h>

#include <deque>

#include "query/answers/cells.h"
#include "query/holder/binner.h"
#include "store/sample_run.h"

namespace driftwell {
namespace {

constexpr SliceId kSlices = 8;
constexpr size_t kParticles = 2'000'000;
constexpr std::array kCore{-13.0, -3.0, 0.0};

const SampleRun& sample_run() {
  static const SampleRun run(kSlices, kParticles, 5);
  return run;
}

std::deque<CachedSlice> fresh_slices() {
  std::deque<CachedSlice> slices;
  for (SliceId slice = 0; slice < kSlices; ++slice) {
    const Particles& particles = sample_run().particles(slice);
    slices.emplace_back(SliceState{{.box = bounds(particles)}, particles});
  }
  return slices;
}

size_t count_selected(const std::deque<CachedSlice>& slices, const pb::Selection& selection) {
  const Selector selector(selection, sample_run().physics().grid);
  size_t count = 0;
  for (const CachedSlice& slice : slices) selector.scan(slice, [&](IndexSpan block) { count += block.size(); });
  return count;
}

pb::Selection cutout() {
  pb::Selection selection;
  for (const double value : {kCore[0], kCore[1], kCore[2], 0.5}) selection.add_sphere(value);
  return selection;
}

pb::Selection id_list() {
  pb::Selection selection;
  std::mt19937_64 random(1);
  while (selection.ids_size() < 1000) selection.add_ids(random() % (16 * kParticles));
  return selection;
}

void again(benchmark::State& state, const pb::Selection& selection) {
  const std::deque<CachedSlice> slices = fresh_slices();
  state.counters["selected"] = static_cast<double>(count_selected(slices, selection));
  for (auto _ : state) benchmark::DoNotOptimize(count_selected(slices, selection));
}

// Includes making the sketches, or the table of IDs.
void first_of_a_step(benchmark::State& state, const pb::Selection& selection) {
  std::deque<CachedSlice> slices;
  for (auto _ : state) {
    state.PauseTiming();
    slices = fresh_slices();
    state.ResumeTiming();
    benchmark::DoNotOptimize(count_selected(slices, selection));
  }
}

void bin(benchmark::State& state, pb::Binning binning, const std::array<double, 3>& reach) {
  const std::deque<CachedSlice> slices = fresh_slices();
  binning.mutable_centre()->Assign(kCore.begin(), kCore.end());
  pb::Selection selection;
  confine(selection, binning, reach);
  const Selector selector(selection, sample_run().physics().grid);
  state.counters["selected"] = static_cast<double>(count_selected(slices, selection));
  for (auto _ : state) {
    Binner binner(binning, sample_run().physics().grid);
    for (const CachedSlice& slice : slices) {
      selector.scan(slice, [&](IndexSpan block) { binner.add(slice.particles(), block); });
    }
    state.counters["bytes"] = static_cast<double>(binner.sums().encode().size());
  }
}

void profile(benchmark::State& state) {
  const auto radius = static_cast<double>(state.range(0));
  pb::Binning binning;
  *binning.add_axes() = make_axis(pb::QUANTITY_R, 32, radius / 100, radius, true);
  binning.set_count(true);
  binning.set_mass_words(2);
  bin(state, binning, {radius, radius, radius});
}

void projection(benchmark::State& state) {
  pb::Binning binning;
  for (const auto quantity : {pb::QUANTITY_Y, pb::QUANTITY_X})
    *binning.add_axes() = make_axis(quantity, 1024, -150, 150);
  binning.set_mass_words(1);
  bin(state, binning, {150, 150, INFINITY});
}

BENCHMARK_CAPTURE(again, cutout, cutout())->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(again, id_list, id_list())->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(first_of_a_step, cutout, cutout())->Unit(benchmark::kMillisecond)->Iterations(10);
BENCHMARK_CAPTURE(first_of_a_step, id_list, id_list())->Unit(benchmark::kMillisecond)->Iterations(10);
BENCHMARK(profile)->Arg(5)->Arg(50)->Arg(5000)->Unit(benchmark::kMillisecond);
BENCHMARK(projection)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace driftwell

BENCHMARK_MAIN();
