#include "query/answers/samples.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace driftwell {
namespace {

// A type gets at least the greater of these in a weighted sample, if it has so many particles.
constexpr double kMinOfAType = 100;
constexpr double kMinShareOfAType = 0.05;

// Each particle stands for those that the sample left out in its place, and each type gets its whole mass.
void give_masses(Particles& sample, const pb::Selection& selection, const std::array<double, kTypes>& shares,
                 std::vector<double> type_masses) {
  std::array<double, kTypes> sampled{};
  std::vector<size_t> standing_for_others;
  for (size_t i = 0; i < sample.size(); ++i) {
    const double chance = chance_of_keeping(selection, shares[sample.type[i]], sample.mass[i]);
    if (chance == 1) {
      type_masses[sample.type[i]] -= sample.mass[i];
    } else if (sample.mass[i] > 0) {
      sampled[sample.type[i]] += sample.mass[i] /= chance;
      standing_for_others.push_back(i);
    }
  }
  for (const size_t i : standing_for_others)
    sample.mass[i] *= std::max(type_masses[sample.type[i]], 0.0) / sampled[sample.type[i]];
}

// Sorted by ID. Types with the same share are fetched in one scan.
Particles draw_types(StepReader& reader, const pb::Selection& selection, const std::array<double, kTypes>& shares) {
  std::map<double, uint32_t> types_by_share;
  for (size_t type = 0; type < kTypes; ++type) {
    if (shares[type] > 0) types_by_share[shares[type]] |= 1U << type;
  }
  std::vector<pb::Selection> parts;
  for (const auto& [share, type_bits] : types_by_share) {
    pb::Selection& part = parts.emplace_back(selection);
    part.set_types(type_bits);
    thin(part, share);
  }
  Particles drawn;
  for (const Particles& part : reader.pick_each(parts)) drawn.append(part);
  return types_by_share.size() > 1 ? sorted_by_id(drawn) : drawn;
}

}  // namespace

void thin(pb::Selection& selection, double share) {
  if (share < 1) selection.set_sample((selection.has_sample() ? selection.sample() : 1) * share);
}

Cells count_types(StepReader& reader, const pb::Selection& selection) {
  pb::Binning by_type;
  by_type.set_count(true);
  by_type.set_mass_words(2);
  *by_type.add_axes() = type_axis();
  return {reader, selection, by_type};
}

bool favour_heavy_if_misjudged(pb::Selection& selection, const Cells& types, const Particles& sample) {
  std::array<double, kTypes> sampled_count{}, sampled_mass{};
  for (size_t i = 0; i < sample.size(); ++i) {
    ++sampled_count[sample.type[i]];
    sampled_mass[sample.type[i]] += sample.mass[i];
  }
  std::array<double, kTypes> scatter{};
  for (size_t i = 0; i < sample.size(); ++i) {
    const double excess = sample.mass[i] - sampled_mass[sample.type[i]] / sampled_count[sample.type[i]];
    scatter[sample.type[i]] += excess * excess;
  }
  double count = 0, mass = 0, misjudged = 0;
  for (size_t type = 0; type < kTypes; ++type) {
    const auto of_type = static_cast<double>(types.count(type));
    count += of_type;
    mass += types.mass(type);
    const double stands_for = of_type / std::max(sampled_count[type], 1.0);
    misjudged += std::abs(sampled_mass[type] * stands_for - types.mass(type));
    // The total may be right by luck, as with one star of a binary in a sample of a half. This is its standard error.
    misjudged += std::sqrt(scatter[type] * stands_for * std::max(stands_for - 1, 0.0));
  }
  if (!(mass > 0) || misjudged * static_cast<double>(sample.size()) < mass) return false;
  selection.mutable_favour()->set_mean_mass(mass / count);
  selection.mutable_favour()->set_greatest_share(selection.has_sample() ? selection.sample() : 1);
  return true;
}

double chance_of_keeping(const pb::Selection& selection, double share, double mass) {
  return std::min(1.0, selection.has_favour() ? share * std::max(1.0, mass / selection.favour().mean_mass()) : share);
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

WeightedSample draw_weighted_sample(StepReader& reader, pb::Selection selection, const Cells& types, uint64_t count) {
  WeightedSample sample{.is_whole = true};
  double selected = 0;
  for (size_t type = 0; type < kTypes; ++type) {
    selected += static_cast<double>(types.count(type));
    sample.selected_mass += types.mass(type);
  }
  const auto wanted = static_cast<double>(count);
  const double fewest = std::max(kMinOfAType, kMinShareOfAType * wanted);
  std::array<double, kTypes> shares{};
  for (size_t type = 0; type < kTypes; ++type) {
    if (types.count(type) == 0) continue;
    shares[type] = std::min(std::max(wanted / selected, fewest / static_cast<double>(types.count(type))), 1.0);
    sample.is_whole &= shares[type] == 1;
  }
  sample.particles = draw_types(reader, selection, shares);
  if (favour_heavy_if_misjudged(selection, types, sample.particles))
    sample.particles = draw_types(reader, selection, shares);
  sample.own_masses = sample.particles.mass;
  give_masses(sample.particles, selection, shares, types.masses());
  return sample;
}

pb::Selection within_box(pb::Selection selection, const std::array<double, 6>& box) {
  if (selection.box().empty()) selection.mutable_box()->Assign(box.begin(), box.end());
  for (int axis = 0; axis < 3; ++axis) {
    selection.set_box(axis, std::max(box[axis], selection.box(axis)));
    selection.set_box(3 + axis, std::min(box[3 + axis], selection.box(3 + axis)));
  }
  return selection;
}

pb::Selection within_cube(pb::Selection selection, const Vector& centre, double half_width) {
  const auto [x, y, z] = centre;
  return within_box(std::move(selection),
                    {x - half_width, y - half_width, z - half_width, x + half_width, y + half_width, z + half_width});
}

}  // namespace driftwell
