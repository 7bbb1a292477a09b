#include "query/answers/survey.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "query/holder/census.h"

namespace driftwell {
namespace {

// journal/decisions/finding-satellites.md has the measurements behind these.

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
  const bool is_large = resolution_count(types, sample_count) * kFixedSampleShare >= 2 * kCountedOfSmallest;
  const double counted_share = is_large && !survey.selection.has_favour() ? kFixedSampleShare : 1;
  pb::Selection counted = selection;
  thin(counted, counted_share);
  const Sums sums = reader.take_census(counted, census);
  std::vector<Parcel> parcels;
  reader.compute(sums.words.size(), [&] { parcels = parcels_of(census, sums, physics.grid); });
  reader.compute(kItemsInParcel * parcels.size(),
                 [&] { survey.peaks = find_density_peaks(std::move(parcels), survey.softening); });
  for (DensityPeak& peak : survey.peaks) peak.mass /= counted_share;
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

}  // namespace driftwell
