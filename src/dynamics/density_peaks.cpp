#include "dynamics/density_peaks.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/give_way.h"
#include "dynamics/portable_math.h"

namespace driftwell {
namespace {

// A density is measured over at least this many particles, and paths lead through at least so many neighbours.
constexpr double kFewestForDensity = 32;
constexpr size_t kFewestNeighbours = 16;
// In a smooth field, the logarithm of a contrast stays below the first of these, which comes from the shapes of the
// parcels, plus the second over the root of the number of particles.
constexpr double kContrastOfShapes = 0.5;
constexpr double kContrastOfNoise = 3;
constexpr double kLeastRadiusInSoftenings = 0.25;  // It keeps the density of a single heavy body finite.

// Particles whose masses differ by more than this factor sample the field apart.
constexpr double kSpanOfAPopulation = 64;

// The number of equal particles that would have the same shot noise.
double effective_count(const Parcel& parcel) {
  return std::clamp(parcel.mass * parcel.mass / parcel.squared_masses, 1.0, parcel.count);
}

Parcel joined(const Parcel& a, const Parcel& b) {
  Parcel sum{
      .mass = a.mass + b.mass, .squared_masses = a.squared_masses + b.squared_masses, .count = a.count + b.count};
  const double of_a = a.mass / sum.mass, of_b = b.mass / sum.mass;
  for (int axis = 0; axis < 3; ++axis) sum.centre[axis] = a.centre[axis] + of_b * (b.centre[axis] - a.centre[axis]);
  sum.variance = of_a * a.variance + of_b * b.variance + of_a * of_b * squared_distance(a.centre, b.centre);
  return sum;
}

size_t count_of_neighbours(double particles_in_parcel) {
  return std::max(kFewestNeighbours, static_cast<size_t>(kFewestForDensity / particles_in_parcel));
}

// A parcel together with as many of its neighbours as a density needs.
struct Patch {
  Parcel sum;
  double radius = 0;
  double density = 0;
};

Patch patch_of(std::span<const Parcel> parcels, size_t index, std::span<const uint32_t> neighbours, double least_count,
               double least_radius) {
  Parcel sum = parcels[index];
  for (const uint32_t neighbour : neighbours) {
    if (sum.count >= least_count && effective_count(sum) >= kFewestForDensity) break;
    sum = joined(sum, parcels[neighbour]);
  }
  const double radius = std::sqrt(sum.variance + least_radius * least_radius);
  return {sum, radius, sum.mass / (4 * std::numbers::pi / 3 * radius * radius * radius)};
}

// The parcels whose particles have roughly one mass, the heaviest population first.
std::vector<std::vector<uint32_t>> populations_of(std::span<const Parcel> parcels) {
  const auto particle_mass = [&](uint32_t i) { return parcels[i].squared_masses / parcels[i].mass; };
  std::vector<uint32_t> heaviest_first(parcels.size());
  std::iota(heaviest_first.begin(), heaviest_first.end(), 0);
  std::ranges::stable_sort(heaviest_first, std::greater(), particle_mass);
  std::vector<std::vector<uint32_t>> populations(1);
  double count = 0, lightest = 0;
  for (const uint32_t i : heaviest_first) {
    if (particle_mass(i) < lightest) {
      populations.emplace_back();
      count = lightest = 0;
    }
    populations.back().push_back(i);
    count += effective_count(parcels[i]);
    if (lightest == 0 && count >= kFewestInAPopulation) lightest = particle_mass(i) / kSpanOfAPopulation;
  }
  return populations;
}

// A coarse particle among fine ones stands for mass that is spread as widely as its own kind is. So each population's
// density is measured among its own parcels, and the densities are added. A patch is that of the densest population.
std::vector<Patch> patches_of_populations(std::span<const Parcel> parcels,
                                          std::span<const std::vector<uint32_t>> populations, double least_radius) {
  std::vector<Patch> patches(parcels.size());
  std::vector<double> densities(parcels.size());
  std::vector<PointTree::Found> nearest;
  std::vector<uint32_t> neighbours;
  for (const std::vector<uint32_t>& population : populations) {
    std::vector<Vector> centres;
    double count = 0, effective = 0;
    for (const uint32_t i : population) {
      centres.push_back(parcels[i].centre);
      count += parcels[i].count;
      effective += effective_count(parcels[i]);
    }
    const auto size = static_cast<double>(population.size());
    const PointTree tree(centres);
    for (size_t i = 0; i < parcels.size(); ++i) {
      give_way();
      tree.find_nearest(parcels[i].centre, 1 + count_of_neighbours(effective / size), nearest);
      neighbours.clear();
      for (const auto& [squared_radius, k] : nearest) neighbours.push_back(population[k]);
      // A population that ends before this place counts as if its nearest patch were spread as far.
      const double reach = std::max(least_radius, std::sqrt(nearest.front().first));
      const Patch patch = patch_of(parcels, neighbours.front(), std::span(neighbours).subspan(1), count / size, reach);
      densities[i] += patch.density;
      if (patch.density > patches[i].density) patches[i] = patch;
    }
  }
  for (size_t i = 0; i < parcels.size(); ++i) patches[i].density = densities[i];
  return patches;
}

// The regions above a falling level of density. Each is named after its highest peak, and peaks are numbered in the
// order in which they appear. When two regions meet, the lower peak has found its saddle.
class Regions {
 public:
  uint32_t begin(const Patch& summit) {
    const auto region = static_cast<uint32_t>(regions_.size());
    regions_.push_back({.joined_to = region, .summit = summit});
    return region;
  }

  uint32_t current(uint32_t region) {
    while (regions_[region].joined_to != region) {
      region = regions_[region].joined_to = regions_[regions_[region].joined_to].joined_to;
    }
    return region;
  }

  // Takes two different current regions. The one with the higher peak goes on.
  void meet(uint32_t one, uint32_t other, const Vector& saddle, double level) {
    Region& lower = regions_[std::max(one, other)];
    lower.joined_to = std::min(one, other);
    const double by_chance = kContrastOfShapes + kContrastOfNoise / std::sqrt(effective_count(lower.summit.sum));
    lower.prominence = portable::log(lower.summit.density / level) / by_chance;
    lower.saddle_distance = std::sqrt(squared_distance(saddle, lower.summit.sum.centre));
  }

  std::vector<DensityPeak> peaks() const {
    std::vector<DensityPeak> peaks;
    for (const Region& region : regions_) {
      const Patch& summit = region.summit;
      peaks.push_back({.centre = summit.sum.centre,
                       .radius = summit.radius,
                       .density = summit.density,
                       .prominence = region.prominence,
                       .saddle_distance = region.saddle_distance});
    }
    return peaks;
  }

 private:
  struct Region {
    uint32_t joined_to = 0;
    Patch summit;
    double prominence = INFINITY;
    double saddle_distance = INFINITY;
  };

  std::vector<Region> regions_;
};

std::vector<DensityPeak> map_landscape(std::span<const Parcel> parcels, double softening) {
  std::vector<Vector> centres;
  double count = 0;
  for (const Parcel& parcel : parcels) {
    centres.push_back(parcel.centre);
    count += parcel.count;
  }
  const double mean_count = count / static_cast<double>(parcels.size());
  const Neighbours neighbours(centres, count_of_neighbours(mean_count));

  // A thin disc or stream looks denser in a smaller patch, so all patches get about the same number of particles.
  const double least_radius = kLeastRadiusInSoftenings * softening;
  std::vector<Patch> patches;
  if (const auto populations = populations_of(parcels); populations.size() > 1) {
    patches = patches_of_populations(parcels, populations, least_radius);
  } else {
    for (uint32_t i = 0; i < parcels.size(); ++i)
      patches.push_back(patch_of(parcels, i, neighbours.of(i), mean_count, least_radius));
  }
  std::vector<std::pair<double, uint32_t>> densest_first(parcels.size());
  for (uint32_t i = 0; i < parcels.size(); ++i) densest_first[i] = {-patches[i].density, i};
  std::ranges::sort(densest_first);

  constexpr uint32_t kNone = UINT32_MAX;
  Regions regions;
  // For each parcel, the peak to which its denser neighbours lead. For each peak, the one beyond its saddle.
  std::vector<uint32_t> uphill(parcels.size(), kNone), across_saddle(parcels.size(), kNone);
  for (const auto& [key, i] : densest_first) {
    uint32_t side = kNone;  // A neighbour's peak, in the highest region that has been met here.
    for (const uint32_t neighbour : neighbours.of(i)) {
      const uint32_t other_side = uphill[neighbour];
      if (other_side == kNone) continue;
      if (side == kNone) side = uphill[i] = other_side;
      const uint32_t region = regions.current(side), other = regions.current(other_side);
      if (region == other) continue;
      if (other < region) side = other_side;
      across_saddle[std::max(region, other)] = side;
      regions.meet(region, other, parcels[i].centre, patches[i].density);
    }
    if (side == kNone) uphill[i] = regions.begin(patches[i]);
  }
  std::vector<DensityPeak> peaks = regions.peaks();
  for (size_t i = 0; i < parcels.size(); ++i) {
    uint32_t peak = uphill[i];
    while (!peaks[peak].is_significant()) peak = across_saddle[peak];
    peaks[peak].mass += parcels[i].mass;
  }
  return peaks;
}

}  // namespace

std::vector<DensityPeak> find_density_peaks(std::vector<Parcel> parcels, double softening) {
  std::erase_if(parcels, [](const Parcel& parcel) { return !(parcel.mass > 0); });
  if (parcels.empty()) return {};
  return map_landscape(parcels, softening);
}

}  // namespace driftwell
