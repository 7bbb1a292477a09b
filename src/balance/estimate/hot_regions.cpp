#include "balance/estimate/hot_regions.h"

#include <cmath>

namespace driftwell::balance {
namespace {

// The lower quartile, by particles, so that it holds even if half of them are hot.
double usual_density(const std::vector<Bin>& bins) {
  constexpr size_t kSamples = 256;
  double total = 0;
  for (const Bin& bin : bins) total += bin.count;
  std::vector<double> densities;
  double count = 0;
  for (const Bin& bin : bins) {
    count += bin.count;
    while (count * kSamples > total * static_cast<double>(densities.size())) densities.push_back(bin.work / bin.count);
  }
  if (densities.empty()) return 0;
  std::sort(densities.begin(), densities.end());
  return densities[densities.size() / 4];
}

double overlap(double begin, double end, double other_begin, double other_end) {
  return std::max(0.0, std::min(end, other_end) - std::max(begin, other_begin));
}

}  // namespace

std::vector<HotRegions::Region> HotRegions::find_regions(const std::vector<Bin>& bins, size_t servers) const {
  const double threshold = usual_density_ * (regions_.empty() ? kHotDensity : kStillHotDensity);
  std::vector<Region> found;
  std::vector<double> works;
  double place = 0;
  double share = 0;
  for (const Bin& bin : bins) {
    share += bin.work / static_cast<double>(servers);
    const double begin = place;
    place += bin.count;
    if (bin.count == 0 || bin.work <= threshold * bin.count) continue;
    const Region* last = found.empty() ? nullptr : &found.back();
    if (!last || begin - last->end.place > kBridgedGap * (last->end.place - last->begin.place)) {
      found.push_back({.begin = {begin}});
      works.push_back(0);
    }
    found.back().end.place = place;
    works.back() += bin.work;
    found.back().density = works.back() / (place - found.back().begin.place);
  }
  std::erase_if(found, [&](const Region& region) {
    return region.density * (region.end.place - region.begin.place) < kMinHotWork * share;
  });
  return found;
}

void HotRegions::observe(const std::vector<Bin>& bins, size_t servers) {
  usual_density_ = usual_density(bins);
  std::vector<Region> found = find_regions(bins, servers);
  for (Region& region : found) {
    const double width = region.end.place - region.begin.place;
    const auto old = std::find_if(regions_.begin(), regions_.end(), [&](const Region& other) {
      const double common = overlap(region.begin.place, region.end.place, other.begin.place, other.end.place);
      return common > std::max(width, other.end.place - other.begin.place) / 3;
    });
    if (old == regions_.end()) continue;
    region.age = std::min(old->age + 1, kHotSmoothedSteps);
    for (Edge Region::*side : {&Region::begin, &Region::end}) {
      const Edge& before = (*old).*side;
      Edge& edge = region.*side;
      edge.velocity = before.velocity + (edge.place - before.place - before.velocity) / region.age;
    }
  }
  regions_ = std::move(found);
}

void HotRegions::predict(Draft& draft, double steps) const {
  for (const Region& region : regions_) {
    // A galaxy's centre can move by its own width in each step. It then counts as ordinary work of its slice, which it
    // leaves far less often (journal/trials/who-is-last.md).
    const bool is_narrow = region.end.place - region.begin.place < kNarrowRegion * draft.mean_owned;
    if (is_narrow && region.age < kStepsToFollowANarrowRegion) continue;
    const double begin = region.begin.place + steps * region.begin.velocity;
    const double end = region.end.place + steps * region.end.velocity;
    double place = 0;
    for (DraftBin& bin : draft.bins) {
      const double bin_begin = place;
      place += bin.count;
      const double was_hot = overlap(bin_begin, place, region.begin.place, region.end.place);
      const double will_be_hot = overlap(bin_begin, place, begin, end);
      if (will_be_hot > 0 || (bin.count == 0 && place > begin && place < end)) bin.hot = true;
      const double least = std::min(bin.work, bin.count * usual_density_);
      if (will_be_hot < was_hot) bin.work = least + (bin.work - least) * will_be_hot / was_hot;
      if (will_be_hot > was_hot) bin.work += (will_be_hot - was_hot) * (region.density - usual_density_);
    }
  }
  if (!regions_.empty()) draft.recount();
}

}  // namespace driftwell::balance
