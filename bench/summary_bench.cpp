// Compares two ways to answer the page's picture and `centres` without reading every particle: from the summaries of
// the blocks' directory, and from the fixed sample. It has a tenth of the particles of 80 servers, and a tenth of the
// pixels of a large window, so that a pixel holds as many particles as it does there.
//
//   summary_bench FOLDER    also writes the pictures there
#include <fmt/format.h>

#include <chrono>
#include <fstream>

#include "query/answers/cells.h"
#include "query/answers/image.h"
#include "store/sample_run.h"

namespace driftwell {
namespace {

constexpr size_t kSlices = 64, kParticles = 16'000'000;
constexpr size_t kColumns = 444, kRows = 284;
constexpr uint32_t kStars = 1 << 2 | 1 << 3, kHalo = 1 << 1;
constexpr Vector kNucleus{-13, -3, 0};

using Slices = std::vector<std::unique_ptr<ServedSlice>>;

struct View {
  const char* name;
  Vector centre;
  double width;
  uint32_t types;

  double pixel() const { return width / kColumns; }
};

struct Picture {
  std::vector<double> mass = std::vector<double>(kColumns * kRows);
  size_t bytes = 0;
};

Picture from_particles(const Slices& slices, const Grid& grid, const View& view, double share) {
  pb::Selection selection;
  selection.set_types(view.types);
  selection.set_sample(share);
  pb::Binning binning;
  binning.mutable_centre()->Assign(view.centre.begin(), view.centre.end());
  binning.set_mass_words(1);
  *binning.add_axes() = make_axis(pb::QUANTITY_Y, kRows, -view.pixel() * kRows / 2, view.pixel() * kRows / 2);
  *binning.add_axes() = make_axis(pb::QUANTITY_X, kColumns, -view.width / 2, view.width / 2);
  Picture picture;
  std::vector<uint64_t> words;
  Sums sums;
  for (const auto& slice : slices) {
    Binner binner(binning, grid, words);
    Selector(selection, grid).scan(*slice, {}, binner);
    const Bytes encoded = binner.encode_sums();
    picture.bytes += encoded.size();
    sums.add(encoded);
  }
  const Cells cells(binning, grid, std::move(sums));
  picture.mass = cells.each([&](size_t cell) { return cells.mass(cell) / share; });
  return picture;
}

double mass_of(const IndexedBlock& block, uint32_t types) {
  double mass = 0;
  for (const auto& species : block.species) mass += (types >> species.type & 1) * species.count * species.mass;
  return mass;
}

// Spreads each block's mass evenly over its box. A block would travel as four coordinates and a mass.
Picture from_summaries(const Slices& slices, const Grid& grid, const View& view) {
  constexpr size_t kBytesOfASummary = 4 * sizeof(uint16_t) + sizeof(float);
  constexpr std::array<double, 2> kPixels{kColumns, kRows};
  Picture picture;
  for (const auto& slice : slices) {
    for (const IndexedBlock& block : slice->blocks()) {
      std::array<double, 2> low, high;
      for (int axis = 0; axis < 2; ++axis) {
        const auto place = [&](int64_t at) {
          return (grid.position(axis, at) - view.centre[axis]) / view.pixel() + kPixels[axis] / 2;
        };
        low[axis] = place(block.box.low[axis]);
        high[axis] = place(block.box.high[axis]);
      }
      const double per_area = mass_of(block, view.types) / (high[0] - low[0]) / (high[1] - low[1]);
      if (per_area == 0 || high[0] < 0 || high[1] < 0 || low[0] >= kColumns || low[1] >= kRows) continue;
      picture.bytes += kBytesOfASummary;
      const auto overlap = [&](int axis, int pixel) {
        return std::min<double>(high[axis], pixel + 1) - std::max<double>(low[axis], pixel);
      };
      for (int row = static_cast<int>(std::max(low[1], 0.0)); row < std::min(high[1], kPixels[1]); ++row) {
        for (int column = static_cast<int>(std::max(low[0], 0.0)); column < std::min(high[0], kPixels[0]); ++column) {
          picture.mass[row * kColumns + column] += per_area * overlap(0, column) * overlap(1, row);
        }
      }
    }
  }
  return picture;
}

// The share of the mass that lies in the wrong square of `side` pixels.
double misplaced(const Picture& picture, const Picture& exact, size_t side) {
  std::vector<double> differences(kColumns * kRows);
  double total = 0, wrong = 0;
  for (size_t i = 0; i < exact.mass.size(); ++i) {
    differences[i / kColumns / side * kColumns + i % kColumns / side] += picture.mass[i] - exact.mass[i];
    total += exact.mass[i];
  }
  for (const double difference : differences) wrong += std::abs(difference) / 2;
  return wrong / total;
}

// Shrinking spheres over the middles of the blocks' boxes, for as long as they hold eight blocks.
Vector nucleus_from_summaries(const Slices& slices, const Grid& grid, Vector centre, double least_radius) {
  for (double radius = 3; radius >= least_radius; radius *= 0.98) {
    Vector moment{};
    double weight = 0;
    size_t inside = 0;
    for (const auto& slice : slices) {
      for (const IndexedBlock& block : slice->blocks()) {
        Vector offset;
        for (int axis = 0; axis < 3; ++axis) {
          offset[axis] = grid.position(axis, block.box.low[axis] / 2 + block.box.high[axis] / 2) - centre[axis];
        }
        const double depth = 1 - std::pow(std::hypot(offset[0], offset[1], offset[2]) / radius, 2);
        if (depth <= 0) continue;
        ++inside;
        weight += depth * mass_of(block, ~0U);
        for (int axis = 0; axis < 3; ++axis) moment[axis] += depth * mass_of(block, ~0U) * offset[axis];
      }
    }
    if (inside < 8) break;
    for (int axis = 0; axis < 3; ++axis) centre[axis] += moment[axis] / weight;
  }
  return centre;
}

void compare(const std::string& folder) {
  const SampleRun run(kSlices, kParticles, 5);
  const Grid& grid = run.physics().grid;
  Slices slices;
  for (SliceId slice = 0; slice < kSlices; ++slice) {
    const SharedBytes payload = share(pack_indexed(run.particles(slice)));
    slices.push_back(std::make_unique<ServedSlice>(nullptr, SliceKey{}, *payload, payload));
    slices.back()->sample();
  }

  for (const View& view :
       {View{"stars", {}, 120, kStars}, View{"halo", {}, 120, kHalo}, View{"disc", kNucleus, 20, kStars}}) {
    const Picture exact = from_particles(slices, grid, view, 1);
    const auto report = [&](const char* design, const std::function<Picture()>& make) {
      const auto start = std::chrono::steady_clock::now();
      const Picture picture = make();
      const std::chrono::duration<double, std::milli> time = std::chrono::steady_clock::now() - start;
      const auto lit = std::ranges::count_if(picture.mass, [](double mass) { return mass > 0; });
      fmt::print(
          "{:6}{:10}{:7.1f} ms{:7} kB, {:3}% lit; mass misplaced by over 1, 4 and 16 pixels: {:.1f}, {:.1f} and "
          "{:.1f}%\n",
          view.name, design, time.count(), picture.bytes / 1000, 100 * lit / picture.mass.size(),
          100 * misplaced(picture, exact, 1), 100 * misplaced(picture, exact, 4), 100 * misplaced(picture, exact, 16));
      const double white = std::ranges::max(exact.mass);
      std::ofstream(fmt::format("{}/{}-{}.png", folder, view.name, design))
          << picture_response(picture.mass, kColumns, white / 1e5, white).body;
    };
    report("exact", [&] { return from_particles(slices, grid, view, 1); });
    report("sample", [&] { return from_particles(slices, grid, view, kFixedSampleShare); });
    report("summaries", [&] { return from_summaries(slices, grid, view); });
  }

  const double softening = run.physics().softening[3];
  for (const Vector& truth : {kNucleus, Vector{26, 6, 0}}) {
    const Vector found = nucleus_from_summaries(slices, grid, {truth[0] + 1, truth[1], truth[2]}, 2 * softening);
    fmt::print("Summaries miss a nucleus by {:.2f} softenings of {:.3f}\n",
               std::hypot(found[0] - truth[0], found[1] - truth[1], found[2] - truth[2]) / softening, softening);
  }
}

}  // namespace
}  // namespace driftwell

int main(int count, char** arguments) { driftwell::compare(count > 1 ? arguments[1] : "."); }
