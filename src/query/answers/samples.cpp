#include "query/answers/samples.h"

#include <algorithm>
#include <map>

#include "query/answers/cells.h"

namespace driftwell {
namespace {

// A type gets at least the greater of these in a weighted sample, if it has so many particles.
constexpr double kMinOfAType = 100;
constexpr double kMinShareOfAType = 0.05;

void give_masses(Particles& sample, const std::vector<double>& type_masses) {
  std::array<double, kTypes> sampled{};
  for (size_t i = 0; i < sample.size(); ++i) sampled[sample.type[i]] += sample.mass[i];
  for (size_t i = 0; i < sample.size(); ++i) {
    if (sample.mass[i] > 0) sample.mass[i] *= type_masses[sample.type[i]] / sampled[sample.type[i]];
  }
}

}  // namespace

void thin(pb::Selection& selection, double share) {
  if (share < 1) selection.set_sample((selection.has_sample() ? selection.sample() : 1) * share);
}

pb::Pick positions_only() {
  pb::Pick pick;
  pick.set_without_velocities(true);
  return pick;
}

Particles draw_sample(StepReader& reader, pb::Selection selection, uint64_t count, const pb::Pick& pick) {
  uint64_t selected = reader.commit().tally().count();
  if (selection.ByteSizeLong() > 0) {
    pb::Binning counting;
    counting.set_count(true);
    selected = reader.bin(selection, counting).words[0];
  }
  if (selected > count) thin(selection, static_cast<double>(count) / static_cast<double>(selected));
  return std::move(reader.pick_each({&selection, 1}, pick).front());
}

WeightedSample draw_weighted_sample(StepReader& reader, const pb::Selection& selection, uint64_t count) {
  pb::Binning by_type;
  by_type.set_count(true);
  by_type.set_mass_words(2);
  *by_type.add_axes() = type_axis();
  const Cells types(reader, selection, by_type);

  WeightedSample sample;
  double selected = 0;
  for (size_t type = 0; type < kTypes; ++type) {
    selected += static_cast<double>(types.count(type));
    sample.selected_mass += types.mass(type);
  }
  const auto wanted = static_cast<double>(count);
  const double fewest = std::max(kMinOfAType, kMinShareOfAType * wanted);
  std::map<double, uint32_t> types_by_share;  // Types with the same share are fetched in one scan.
  for (size_t type = 0; type < kTypes; ++type) {
    if (types.count(type) == 0) continue;
    const double share = std::max(wanted / selected, fewest / static_cast<double>(types.count(type)));
    types_by_share[std::min(share, 1.0)] |= 1U << type;
  }
  std::vector<pb::Selection> parts;
  for (const auto& [share, type_bits] : types_by_share) {
    pb::Selection& part = parts.emplace_back(selection);
    part.set_types(type_bits);
    thin(part, share);
  }
  for (const Particles& part : reader.pick_each(parts)) sample.particles.append(part);
  if (types_by_share.size() > 1) sample.particles = sorted_by_id(sample.particles);
  give_masses(sample.particles, types.masses());
  sample.is_whole = types_by_share.empty() || types_by_share.begin()->first == 1;
  return sample;
}

pb::Selection within_cube(pb::Selection selection, const Vector& centre, double half_width) {
  const bool had_box = !selection.box().empty();
  selection.mutable_box()->Resize(6, 0);
  for (int axis = 0; axis < 3; ++axis) {
    const double low = centre[axis] - half_width, high = centre[axis] + half_width;
    selection.set_box(axis, had_box ? std::max(low, selection.box(axis)) : low);
    selection.set_box(3 + axis, had_box ? std::min(high, selection.box(3 + axis)) : high);
  }
  return selection;
}

}  // namespace driftwell
