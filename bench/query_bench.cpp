// What queries cost a holder, on one server's worth of a merger in eight slices: CPU time, and bytes stored and read.
// The argument of most benchmarks is the number of particles in a block. 0 stands for plain bases, which must be loaded
// whole.
#include <benchmark/benchmark.h>

#include <numeric>

#include "env/memory_disk.h"
#include "query/answers/cells.h"
#include "query/answers/image.h"
#include "query/holder/binner.h"
#include "query/holder/picker.h"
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

Bytes base_of(SliceId slice, size_t block_particles) {
  const Particles& particles = sample_run().particles(slice);
  return block_particles == 0 ? pack(particles) : pack_indexed(particles, block_particles);
}

class CountingDisk : public MemoryDisk {
 public:
  Bytes read(const std::string& name, uint64_t offset, size_t size) override {
    Bytes bytes = MemoryDisk::read(name, offset, size);
    bytes_read += bytes.size();
    return bytes;
  }

  uint64_t bytes_read = 0;
};

// The slices in a store, and open for reading.
struct Holding {
  explicit Holding(size_t block_particles) {
    for (SliceRecord& record : sample_run().bases()) {
      record.payload = share(base_of(record.info.slice, block_particles));
      store.write({record});
      slices.push_back(ServedSlice::open(store, {record.info.version, record.info.slice}));
    }
  }

  CountingDisk disk;
  Store store{disk, {}};
  std::vector<std::shared_ptr<ServedSlice>> slices;
};

// Times `scan` with the blocks that it needs in memory, and counts the bytes that it reads when they are not.
void measure(benchmark::State& state, const std::function<size_t(const ServedSlice&)>& scan) {
  Holding holding(state.range(0));
  for (const auto& slice : holding.slices) slice->id_table();
  holding.disk.bytes_read = 0;
  size_t sent = 0;
  for (const auto& slice : holding.slices) sent += scan(*slice);
  state.counters["read_kB"] = static_cast<double>(holding.disk.bytes_read) / 1e3;
  state.counters["sent_kB"] = static_cast<double>(sent) / 1e3;
  for (auto _ : state) {
    for (const auto& slice : holding.slices) benchmark::DoNotOptimize(scan(*slice));
  }
}

void write_bases(benchmark::State& state) {
  size_t bytes = 0;
  sample_run();
  for (auto _ : state) {
    bytes = 0;
    for (SliceId slice = 0; slice < kSlices; ++slice) bytes += base_of(slice, state.range(0)).size();
  }
  state.counters["bytes_a_particle"] = static_cast<double>(bytes) / kParticles;
}

void load_slices(benchmark::State& state) {
  Holding holding(state.range(0));
  for (auto _ : state) {
    for (SliceId slice = 0; slice < kSlices; ++slice) {
      benchmark::DoNotOptimize(holding.store.load(sample_run().physics(), slice, sample_run().version()));
    }
  }
}

// The two ways to a served step's particles. Here the argument is a number of steps.
void replay_log(benchmark::State& state) {
  SampleRun run(kSlices, kParticles, 5);
  MemoryDisk disk;
  Store store(disk, {});
  store.write(run.bases());
  for (int64_t step = 0; step < state.range(0); ++step) store.write(run.step());
  for (auto _ : state) {
    for (SliceId slice = 0; slice < kSlices; ++slice) {
      benchmark::DoNotOptimize(store.load(run.physics(), slice, run.version()));
    }
  }
}

// With no step to undo, it stops after the copy, which is the part that the step's own thread does.
void copy_and_rewind(benchmark::State& state) {
  std::vector<SliceStepper> steppers;
  for (SliceId slice = 0; slice < kSlices; ++slice) {
    SliceStepper& stepper = steppers.emplace_back(sample_run().physics(), sample_run().particles(slice));
    for (int step = 0; step < 3; ++step) {
      stepper.depart(Cuts({Key{}}), 0);
      stepper.finish(std::vector<Force>(stepper.particles().size()));
    }
  }
  for (auto _ : state) {
    for (const SliceStepper& stepper : steppers) {
      SliceStepper copy = stepper;
      copy.rewind(state.range(0));
      if (state.range(0) > 0) benchmark::DoNotOptimize(tally(copy.particles()));
    }
  }
}

void index_ids(benchmark::State& state) {
  const Holding holding(state.range(0));
  for (auto _ : state) {
    for (SliceId slice = 0; slice < kSlices; ++slice) {
      ServedSlice::open(holding.store, {sample_run().version(), slice})->id_table();
    }
  }
}

void draw_fixed_samples(benchmark::State& state) {
  const Holding holding(state.range(0));
  for (const auto& slice : holding.slices) {
    std::vector<uint8_t> numbers(slice->blocks().size());
    std::iota(numbers.begin(), numbers.end(), 0);
    for (const ColumnGroup group : kColumnGroups) slice->read(group, numbers, true);
  }
  for (auto _ : state) {
    for (const auto& slice : holding.slices) benchmark::DoNotOptimize(SliceSample::draw(*slice, 0));
  }
}

pb::Selection sphere(double radius) {
  pb::Selection selection;
  for (const double value : {kCore[0], kCore[1], kCore[2], radius}) selection.add_sphere(value);
  return selection;
}

// As in a pool of 80 servers, where one ID in 80 is on this one.
pb::Selection id_list() {
  pb::Selection selection;
  std::mt19937_64 random(1);
  while (selection.ids_size() < 1000) selection.add_ids(random() % (80 * kParticles));
  return selection;
}

void pick(benchmark::State& state, const pb::Selection& selection) {
  const Selector selector(selection, sample_run().physics().grid);
  pb::Pick task;
  task.set_max_per_part(UINT64_MAX);
  measure(state,
          [&](const ServedSlice& slice) { return pick_particles(slice, {}, selector, task).particles().size(); });
}

pb::Binning::Axis axis(pb::Quantity quantity, uint32_t bins, double low, double high, bool logarithmic = false) {
  pb::Binning::Axis made;
  made.set_quantity(quantity);
  made.set_bins(bins);
  made.set_low(low);
  made.set_high(high);
  made.set_logarithmic(logarithmic);
  return made;
}

pb::Binning cells(const std::vector<pb::Binning::Axis>& axes, bool fine) {
  pb::Binning binning;
  binning.mutable_centre()->Assign(kCore.begin(), kCore.end());
  binning.mutable_axes()->Assign(axes.begin(), axes.end());
  binning.set_count(fine);
  binning.set_mass_words(fine ? 2 : 1);
  return binning;
}

pb::Binning profile(bool kinematics) {
  pb::Binning binning = cells({axis(pb::QUANTITY_R, 32, 3, 300, true)}, true);
  const std::array moments{std::pair(pb::QUANTITY_VR, pb::QUANTITY_ONE), std::pair(pb::QUANTITY_VR, pb::QUANTITY_VR),
                           std::pair(pb::QUANTITY_SPEED, pb::QUANTITY_SPEED)};
  for (const auto& [first, second] : std::span(moments).first(kinematics ? moments.size() : 0)) {
    pb::Binning::Moment& moment = *binning.add_moments();
    moment.set_first(first);
    moment.set_second(second);
  }
  binning.set_for_dispersions(kinematics);
  return binning;
}

// In a turned frame, with the mean and dispersion of a quantity and this many Fourier terms.
pb::Binning of_a_disc(pb::Binning binning, pb::Quantity averaged, int harmonics) {
  for (const double component : {1.0, 0.0, 0.0, 0.0, 0.8, 0.6, 0.0, -0.6, 0.8})
    binning.mutable_orientation()->add_axes(component);
  add_moment(binning, averaged);
  add_moment(binning, averaged, averaged);
  for (int m = 1; m <= harmonics; ++m) {
    add_moment(binning, cosine_of(m));
    add_moment(binning, sine_of(m));
  }
  return binning;
}

// By default, over a sphere that holds most of the particles.
void bin(benchmark::State& state, const pb::Binning& binning, double radius = 300) {
  const pb::Selection selection = sphere(radius);
  const Selector selector(selection, sample_run().physics().grid);
  std::vector<uint64_t> words;
  measure(state, [&](const ServedSlice& slice) {
    Binner binner(binning, sample_run().physics().grid, words);
    selector.scan(slice, {}, binner);
    return binner.encode_sums().size();
  });
}

pb::Binning picture(double half_width) {
  return cells(
      {axis(pb::QUANTITY_Y, 1024, -half_width, half_width), axis(pb::QUANTITY_X, 1024, -half_width, half_width)},
      false);
}

std::vector<Bytes> sums_of_slices(const pb::Binning& binning) {
  const Holding holding(kIndexedBlockParticles);
  const pb::Selection everything;
  std::vector<uint64_t> words;
  std::vector<Bytes> parts;
  for (const auto& slice : holding.slices) {
    Binner binner(binning, sample_run().physics().grid, words);
    Selector(everything, sample_run().physics().grid).scan(*slice, {}, binner);
    parts.push_back(binner.encode_sums());
  }
  return parts;
}

// What a holder or a relay does before it sends the sums of several slices on.
void merge(benchmark::State& state, const pb::Binning& binning) {
  const std::vector<Bytes> parts = sums_of_slices(binning);
  for (auto _ : state) {
    const Bytes total = merge_sums(std::vector<ByteView>(parts.begin(), parts.end()));
    state.counters["sent_kB"] = static_cast<double>(total.size()) / 1e3;
  }
}

void make_png(benchmark::State& state, const pb::Binning& binning) {
  Sums sums;
  for (const Bytes& part : sums_of_slices(binning)) sums.add(part);
  const std::vector<double> density(sums.words.begin(), sums.words.end());
  for (auto _ : state) {
    const HttpResponse response = picture_response(density, binning.axes(1).bins(), std::nullopt, std::nullopt);
    state.counters["sent_kB"] = static_cast<double>(response.body.size()) / 1e3;
  }
}

pb::Binning histogram() {
  return cells({axis(pb::QUANTITY_R, 128, 0, 300), axis(pb::QUANTITY_VR, 128, -600, 600)}, true);
}

void block_sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(1024)->Arg(4096)->Arg(16384)->Unit(benchmark::kMillisecond);
}

BENCHMARK(write_bases)->Arg(0)->Apply(block_sizes);
BENCHMARK(load_slices)->Arg(0)->Apply(block_sizes);
BENCHMARK(replay_log)->Arg(9)->Arg(48)->Unit(benchmark::kMillisecond);
BENCHMARK(copy_and_rewind)->Arg(0)->Arg(2)->Unit(benchmark::kMillisecond);
BENCHMARK(index_ids)->Apply(block_sizes);
BENCHMARK(draw_fixed_samples)->Apply(block_sizes);
BENCHMARK_CAPTURE(pick, cutout, sphere(1))->Apply(block_sizes);
BENCHMARK_CAPTURE(pick, id_list, id_list())->Apply(block_sizes);
BENCHMARK_CAPTURE(bin, count, cells({}, true))->Apply(block_sizes);
BENCHMARK_CAPTURE(bin, mass_profile, profile(false))->Apply(block_sizes);
BENCHMARK_CAPTURE(bin, kinematic_profile, profile(true))->Apply(block_sizes);
BENCHMARK_CAPTURE(bin, fourier_rings,
                  of_a_disc(cells({axis(pb::QUANTITY_CYLINDRICAL_R, 64, 0, 300)}, true), pb::QUANTITY_VPHI, 6))
    ->Apply(block_sizes);
BENCHMARK_CAPTURE(bin, velocity_map,
                  of_a_disc(cells({axis(pb::QUANTITY_Y, 256, -300, 300), axis(pb::QUANTITY_X, 256, -300, 300)}, false),
                            pb::QUANTITY_VLOS, 0))
    ->Apply(block_sizes);
BENCHMARK_CAPTURE(bin, histogram, histogram())->Apply(block_sizes);
BENCHMARK_CAPTURE(bin, picture, picture(300))->Apply(block_sizes);
BENCHMARK_CAPTURE(bin, close_picture, picture(30))->Apply(block_sizes);
BENCHMARK_CAPTURE(bin, picture_of_a_small_sphere, picture(20), 20)->Apply(block_sizes);
BENCHMARK_CAPTURE(merge, histogram, histogram())->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(merge, picture, picture(300))->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(merge, close_picture, picture(30))->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(make_png, close_picture, picture(30))->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace driftwell

BENCHMARK_MAIN();
