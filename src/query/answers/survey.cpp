#include "query/answers/survey.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "query/holder/census.h"

namespace driftwell {
namespace {

// journal/finding-satellites.md has the measurements behind these.

// A type with no more particles than this, such as black holes, is not sampled, but taken whole.
constexpr uint64_t kMaxOfRareType = 1000;
// A cell of the census is split if it has more than this many of the sample, and probably more than so many in all.
constexpr double kMostSampledInLeaf = 6;
constexpr double kMostInLeaf = 16;
// A system is surely found if it has this many particles in the sample on average, and so many in the census.
constexpr double kSampledOfSmallest = 20;
constexpr double kCountedOfSmallest = 100;
// Finding the peaks takes about as long for one parcel as encoding this many items of an answer.
constexpr uint64_t kItemsInParcel = 60;

// A zoomed sample has about this many particles from each of several nested cubes. Each cube holds so many times the
// particles of the one inside it, and the innermost reaches at least so many of the peak's radii.
constexpr double kSampledInCube = 4000;
constexpr double kGrowthOfCubes = 8;
constexpr double kInnerCubeInRadii = 3;

double total_count(const Cells& types) {
  const std::vector<uint64_t> counts = types.counts();
  return static_cast<double>(std::accumulate(counts.begin(), counts.end(), uint64_t{0}));
}

double mean_mass(const Cells& types) {
  const std::vector<double> masses = types.masses();
  return std::accumulate(masses.begin(), masses.end(), 0.0) / std::max(total_count(types), 1.0);
}

double resolution_count(const Cells& types, uint64_t sample_count) {
  return std::max(kCountedOfSmallest,
                  std::ceil(kSampledOfSmallest * total_count(types) / static_cast<double>(sample_count)));
}

void draw_first_sample(StepReader& reader, const Cells& types, PeakSurvey& survey) {
  uint32_t rare_types = 0;
  for (int type = 0; type < kTypes; ++type) {
    const bool is_rare = survey.share < 1 && types.count(type) <= kMaxOfRareType;
    if (types.count(type) > 0) (is_rare ? rare_types : survey.common_types) |= 1U << type;
  }
  std::vector<pb::Selection> selections{survey.selection};
  thin(selections.front(), survey.share);
  if (rare_types != 0) selections.emplace_back(survey.selection).set_types(rare_types);
  std::vector<Particles> drawn = reader.pick_each(selections, positions_only());
  survey.sample = std::move(drawn.front());
  if (rare_types != 0) survey.rare = std::move(drawn.back());
  if (favour_heavy_if_misjudged(survey.selection, types, survey.sample)) {
    pb::Selection thinned = survey.selection;
    thin(thinned, survey.share);
    survey.sample = std::move(reader.pick_each({&thinned, 1}, positions_only()).front());
  }
}

struct Cube {
  double half_width;
  double share;
};

// From the inside out. The last is infinite.
std::vector<Cube> nested_cubes(const PeakSurvey& survey, const DensityPeak& peak) {
  std::vector<std::pair<double, double>> counts_by_reach;  // A parcel counts as soon as a cube may touch it.
  for (const Parcel& parcel : survey.parcels) {
    counts_by_reach.emplace_back(reach_from(peak.centre, parcel.centre) - std::sqrt(parcel.variance),
                                 parcel.count / survey.parcel_share);
  }
  std::ranges::sort(counts_by_reach);
  std::vector<Cube> cubes;
  double inside = 0, wanted = kSampledInCube;
  for (const auto& [reach, count] : counts_by_reach) {
    if (inside + count > wanted && inside > 0 && reach >= kInnerCubeInRadii * peak.radius) {
      cubes.push_back({reach, std::min(kSampledInCube / inside, 1.0)});
      wanted = kGrowthOfCubes * std::max(inside, wanted);
    }
    inside += count;
  }
  cubes.push_back({INFINITY, std::min(kSampledInCube / inside, 1.0)});
  return cubes;
}

}  // namespace

PeakSurvey survey_peaks(StepReader& reader, const pb::Selection& selection, const Cells& types, uint64_t sample_count) {
  PeakSurvey survey{.selection = selection};
  if (!(mean_mass(types) > 0)) return survey;
  survey.share = std::min(static_cast<double>(sample_count) / total_count(types), 1.0);
  draw_first_sample(reader, types, survey);
  const Physics& physics = reader.physics();
  survey.softening = INFINITY;
  for (const uint8_t type : survey.sample.type) survey.softening = std::min(survey.softening, physics.softening[type]);

  pb::Census census;
  census.set_mean_mass(mean_mass(types));
  reader.compute(survey.sample.size(), [&] {
    const auto most_in_leaf = static_cast<size_t>(std::max(kMostSampledInLeaf, kMostInLeaf * survey.share));
    census.set_tree(plan_census(survey.sample, most_in_leaf, survey.softening / physics.grid.position_unit));
  });
  // In a large selection the cells limit what is found, and not the noise in them. The holders' fixed samples are then
  // enough, unless they would miss heavy bodies.
  if (resolution_count(types, sample_count) * kFixedSampleShare >= 2 * kCountedOfSmallest &&
      !survey.selection.has_favour()) {
    survey.parcel_share = kFixedSampleShare;
  }
  pb::Selection counted = selection;
  thin(counted, survey.parcel_share);
  const Sums sums = reader.take_census(counted, census);
  reader.compute(sums.words.size(), [&] { survey.parcels = parcels_of(census, sums, physics.grid); });
  reader.compute(kItemsInParcel * survey.parcels.size(),
                 [&] { survey.peaks = find_density_peaks(survey.parcels, survey.softening); });
  return survey;
}

void add_resolution(std::vector<Array>& arrays, const Cells& types, uint64_t sample_count) {
  double particle_mass = mean_mass(types);
  for (int type = 0; type < kTypes; ++type) {
    const auto count = static_cast<double>(types.count(type));
    if (count >= kCountedOfSmallest) particle_mass = std::max(particle_mass, types.mass(type) / count);
  }
  const double count = resolution_count(types, sample_count);
  arrays.push_back(make_scalar("resolution_count", static_cast<uint64_t>(count)));
  arrays.push_back(make_scalar("resolution_mass", count * particle_mass));
}

std::vector<Particles> draw_zoomed_samples(StepReader& reader, const PeakSurvey& survey,
                                           std::span<const DensityPeak> peaks) {
  if (peaks.empty()) return {};
  std::vector<std::vector<Cube>> cubes;
  std::vector<pb::Selection> selections;
  for (const DensityPeak& peak : peaks) {
    reader.compute(survey.parcels.size(), [&] { cubes.push_back(nested_cubes(survey, peak)); });
    for (const Cube& cube : cubes.back()) {
      const bool is_last = std::isinf(cube.half_width);
      selections.push_back(is_last ? survey.selection : within_cube(survey.selection, peak.centre, cube.half_width));
      thin(selections.back(), cube.share);
    }
  }
  const std::vector<Particles> drawn = reader.pick_each(selections);

  std::vector<Particles> samples(peaks.size());
  auto next = drawn.begin();
  for (size_t peak = 0; peak < peaks.size(); ++peak) {
    double covered = 0;
    for (const Cube& cube : cubes[peak]) {
      const Particles& particles = *next++;
      for (size_t i = 0; i < particles.size(); ++i) {
        if (reach_from(peaks[peak].centre, position_of(reader.physics().grid, particles, i)) < covered) continue;
        Particle particle = particles.get(i);
        particle.mass /= chance_of_keeping(survey.selection, cube.share, particle.mass);
        samples[peak].push_back(particle);
      }
      covered = cube.half_width;
    }
  }
  return samples;
}

}  // namespace driftwell
