#include "query/answers/mass_models.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <numeric>

#include "dynamics/portable_math.h"
#include "query/answers/cache_key.h"
#include "query/answers/samples.h"
#include "query/holder/smooth_potential.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using Box = std::array<double, 6>;  // As in a selection.

constexpr Box kAllSpace{-INFINITY, -INFINITY, -INFINITY, INFINITY, INFINITY, INFINITY};

// journal/decisions/energy-and-the-sky.md has the measurements behind these.

// The first tree is planned from a sample of this size. A run that is no larger gets a leaf for each particle.
constexpr double kSampleCount = 16384;
// So does a family of up to so many, such as black holes, which the sample would miss.
constexpr uint64_t kMostInASmallFamily = 4096;
constexpr size_t kMostSampledInLeaf = 6;
// A leaf's roughness is the share of the potential that depends on how its mass is arranged. Errors are about a tenth
// of it. Leaves are split down to the first value, and those that stay above the second are corrected.
constexpr double kWantedRoughness = 4e-3, kWorstRoughness = 8e-3;
// A leaf's graininess is the greatest share of the potential by which it can err beside its heaviest particle.
// Leaves are split down to the first value where that pays, and those that stay above the second are corrected.
constexpr double kWantedGraininess = 2e-3, kWorstGraininess = 4e-3;
constexpr size_t kMostCorrections = 200'000;        // In one task, where they take 2.4 MB.
constexpr size_t kMaxSplitCells = 24'000;           // The model then takes up to 4 MB, and the sums of a census 16 MB.
constexpr size_t kMaxSplitCellsForGrains = 18'000;  // The rest is for the rough leaves that this uncovers.
constexpr int kMaxRounds = 24;
constexpr uint64_t kFewestToFill = 64;  // About as many cells as a zoom on the whole of a lump makes.
// A census counts masses in 2^-26 of this share of their total, which is as fine as its words allow.
constexpr int kMassUnitBits = -34;
// Judging a leaf takes about as long as encoding this many items of an answer.
constexpr uint64_t kItemsInLeaf = 100;

constexpr uint64_t kLeastRememberedBytes = 12 << 20, kMostRememberedBytes = 64 << 20, kLimitOverMemo = 32;
constexpr Duration kRememberedFor = 5min;

// The types that have one softening length.
struct Family {
  pb::Selection selection;
  uint8_t any_type = 0;
  uint64_t count = 0;
  double mass = 0;
  pb::Census census;
  std::optional<CensusTree> tree;  // Empty until the census has been taken.
  std::vector<Lump> lumps;
};

struct RoughLump {
  double roughness;
  double graininess;
  double depth;  // Of the potential against which both are measured.
  size_t family;
  Lump lump;
};

std::vector<Family> plan_families(StepReader& reader) {
  const Physics& physics = reader.physics();
  const Cells types = count_types(reader, {});
  std::map<double, Family> by_softening;
  for (uint8_t type = 0; type < kTypes; ++type) {
    Family& family = by_softening[physics.softening[type]];
    family.selection.set_types(family.selection.types() | 1U << type);
    family.any_type = type;
    family.count += types.count(type);
    family.mass += types.mass(type);
  }
  const auto total = static_cast<double>(reader.commit().tally().count());
  std::vector<Family> families;
  for (const auto& entry : by_softening) {
    if (entry.second.mass == 0) continue;
    Family& family = families.emplace_back(entry.second);
    const double share = family.count <= kMostInASmallFamily ? 1 : kSampleCount / total;
    pb::Selection thinned = family.selection;
    thin(thinned, share);
    const Particles sample = std::move(reader.pick_each({&thinned, 1}, positions_only()).front());
    const double softening = entry.first / physics.grid.position_unit;
    family.census.set_tree(share < 1 ? plan_census(sample, kMostSampledInLeaf, softening / 2)
                                     : plan_census(sample, 1, softening / 16));
    family.census.set_mean_mass(std::ldexp(1, std::ilogb(family.mass) + kMassUnitBits));
    family.census.set_names_loners(true);
  }
  return families;
}

pb::MassModel model_of(const Physics& physics, const std::vector<Family>& families) {
  pb::MassModel model;
  *model.mutable_physics() = to_wire(physics);
  for (const Family& family : families) {
    pb::MassModel::Family& out = *model.add_families();
    out.set_types(family.selection.types());
    out.set_tree(family.census.tree());
    for (const Lump& lump : family.lumps) {
      out.add_leaves(lump.leaf);
      for (int axis = 0; axis < 3; ++axis)
        out.add_offsets(lump.centre[axis] - family.tree->leaves[lump.leaf].low[axis]);
      out.add_masses(lump.mass);
      out.add_radii(static_cast<float>(lump.radius));
    }
  }
  return model;
}

// How much of the well of a lump's heaviest particle its cloud can lack.
double lost_well(const Lump& lump, double leaf_width, double softening) {
  const double offset = std::min(lump.radius * std::sqrt(lump.mass / lump.heaviest - 1), leaf_width);
  const double squared_blur = offset * offset + lump.radius * lump.radius;
  return lump.heaviest * (1 / softening - 1 / std::sqrt(softening * softening + squared_blur));
}

// A lump is judged by its quadrupole's greatest possible size and by its lost well, over the potential of all the other
// mass at its centre.
std::vector<RoughLump> judge_lumps(const pb::MassModel& model, const std::vector<Family>& families) {
  SmoothPotential potential(model, SmoothPotential::kRoughOpening);
  const Physics& physics = potential.physics();
  std::vector<RoughLump> found;
  Particles probes;
  for (size_t index = 0; index < families.size(); ++index) {
    const Family& family = families[index];
    const double softening = physics.softening[family.any_type] / physics.grid.position_unit;
    for (const Lump& lump : family.lumps) {
      if (lump.radius == 0) continue;
      Particle probe{.type = family.any_type, .mass = lump.mass};
      for (int axis = 0; axis < 3; ++axis) probe.position[axis] = CensusTree::coordinate_of(lump.centre[axis]);
      probes.push_back(probe);
      const double variance = lump.radius * lump.radius, squared = variance + softening * softening;
      const double quadrupole =
          physics.G * lump.mass / physics.grid.position_unit * variance / (squared * std::sqrt(squared));
      const double width = std::ldexp(1, family.tree->leaves[lump.leaf].width_bits);
      const double well = physics.G / physics.grid.position_unit * lost_well(lump, width, softening);
      found.push_back({quadrupole, well, 0, index, lump});
    }
  }
  std::vector<uint32_t> all(probes.size());
  std::iota(all.begin(), all.end(), 0);
  std::vector<double> potentials(probes.size());
  potential.evaluate(probes, all, potentials.data());
  for (size_t i = 0; i < found.size(); ++i) {
    found[i].depth = std::abs(potentials[i]);
    found[i].roughness /= found[i].depth;
    found[i].graininess /= found[i].depth;
  }
  return found;
}

// The worst first.
std::vector<RoughLump> those_over(std::vector<RoughLump> lumps, double RoughLump::*measure, double limit) {
  std::erase_if(lumps, [&](const RoughLump& one) { return !(one.*measure > limit); });
  std::ranges::stable_sort(lumps, std::greater(), measure);
  return lumps;
}

// A leaf that is evenly filled has a radius of half its width, and its eight parts are a quarter as rough. But a few
// particles would leave nearly all of so many cells empty. Only the cells that hold their centre are split, which parts
// them as surely.
CensusTree::Zoom zoom_into(const RoughLump& rough, const CensusTree& tree) {
  const Lump& lump = rough.lump;
  const double half_width = std::ldexp(0.5, tree.leaves[lump.leaf].width_bits);
  if (lump.count < kFewestToFill) return {lump.leaf, lump.centre, 0, std::min(lump.radius, half_width)};
  const double width = (rough.roughness > 4 * kWantedRoughness ? 0.8 : 1.6) * lump.radius;
  return {lump.leaf, lump.centre, 2 * lump.radius, std::min(width, half_width)};
}

// Splits the cells that hold the lump's centre, down to about the distance of its other particles from the heaviest.
CensusTree::Zoom part_heaviest(const RoughLump& grainy, const CensusTree& tree) {
  const Lump& lump = grainy.lump;
  const double half_width = std::ldexp(0.5, tree.leaves[lump.leaf].width_bits);
  const double share_of_others = std::max(1 - lump.heaviest / lump.mass, 0x1p-52);
  return {lump.leaf, lump.centre, 0, std::min(lump.radius * std::sqrt(2 / share_of_others), half_width)};
}

// To part a heavy particle from many light ones spares fetching them all. It does not pay among its equals.
bool is_worth_parting(const RoughLump& grainy) {
  return static_cast<double>(grainy.lump.count) > kFewestToFill * grainy.lump.heavy_count;
}

// In grid steps. Further out, neither the lump's quadrupole nor the whole well of its heaviest particle can show.
double reach_of_errors(const Physics& physics, const RoughLump& one) {
  const double scale = physics.G / (one.depth * physics.grid.position_unit);
  const double cubed = scale * one.lump.mass * one.lump.radius * one.lump.radius / kWantedRoughness;
  constexpr double kLongest = 0x1p63;
  const double well = scale * one.lump.heaviest / kWantedGraininess;
  if (!(cubed < kLongest * kLongest * kLongest && well < kLongest)) return kLongest;
  return std::min(std::max(portable::exp(portable::log(std::max(cubed, 1.0)) / 3), well), kLongest);
}

bool is_coarse(const RoughLump& one) { return one.roughness > kWorstRoughness || one.graininess > kWorstGraininess; }

// The well of a coarse leaf is corrected as far as `reach_of_errors`, where it has fallen to the wanted graininess.
double missing_well(const std::vector<RoughLump>& judged) {
  double greatest = 0;
  for (const RoughLump& one : judged)
    greatest = std::max(greatest, is_coarse(one) ? std::min(one.graininess, kWantedGraininess) : one.graininess);
  return greatest;
}

std::vector<std::vector<CoarseLeaf>> coarse_leaves(const Physics& physics, const std::vector<Family>& families,
                                                   const std::vector<RoughLump>& judged) {
  std::vector<std::vector<CoarseLeaf>> leaves(families.size());
  for (const RoughLump& one : judged) {
    if (!is_coarse(one)) continue;
    const auto& [low, width_bits] = families[one.family].tree->leaves[one.lump.leaf];
    const auto margin = static_cast<uint64_t>(reach_of_errors(physics, one));
    GridBox zone;
    for (int axis = 0; axis < 3; ++axis) {
      const uint64_t high = low[axis] + ((uint64_t{1} << width_bits) - 1);
      zone.low[axis] = CensusTree::coordinate_of(low[axis] - std::min(margin, low[axis]));
      zone.high[axis] = CensusTree::coordinate_of(high + std::min(margin, UINT64_MAX - high));
    }
    leaves[one.family].push_back({one.lump.leaf, low, zone});
  }
  return leaves;
}

// Splits as many of the first as there is room for. Returns false if that changes nothing.
bool refine(std::vector<Family>& families, std::span<const RoughLump> rough, decltype(zoom_into) zoom,
            size_t most_cells) {
  for (; !rough.empty(); rough = rough.first(rough.size() / 2)) {
    std::vector<std::vector<CensusTree::Zoom>> zooms(families.size());
    for (const RoughLump& one : rough) zooms[one.family].push_back(zoom(one, *families[one.family].tree));
    std::vector<Bytes> trees;
    size_t split_cells = 0;
    for (size_t i = 0; i < families.size(); ++i)
      split_cells += trees.emplace_back(families[i].tree->refined(zooms[i])).size();
    if (split_cells > most_cells) continue;
    for (size_t i = 0; i < families.size(); ++i) {
      if (trees[i] != families[i].census.tree()) families[i].tree.reset();
      families[i].census.set_tree(trees[i]);
    }
    return std::ranges::any_of(families, [](const Family& family) { return !family.tree; });
  }
  return false;
}

// Each half has as many of them. The cut is across their longest extent. Empty if that does not part them.
std::optional<std::array<Box, 2>> halves_of(const std::vector<Correction>& corrections) {
  std::array<std::vector<double>, 3> places;
  for (int axis = 0; axis < 3; ++axis) {
    for (const Correction& correction : corrections) places[axis].push_back(correction.position[axis]);
    std::ranges::sort(places[axis]);
  }
  const size_t count = corrections.size();
  const auto extent = [&](int axis) { return places[axis][3 * count / 4] - places[axis][count / 4]; };
  const int axis = std::ranges::max(std::array{0, 1, 2}, {}, extent);
  if (places[axis][count / 2] == places[axis].front()) return std::nullopt;
  std::array halves{kAllSpace, kAllSpace};
  halves[0][3 + axis] = halves[1][axis] = places[axis][count / 2];
  return halves;
}

FittedModel fit(StepReader& reader) {
  reader.set_urgency(pb::QueryTask::WIDE);
  std::vector<Family> families = plan_families(reader);
  for (int round = 1;; ++round) {
    uint64_t lumps = 0;
    for (Family& family : families) {
      if (!family.tree) {
        family.tree.emplace(family.census.tree());
        family.lumps = lumps_of(family.census, *family.tree, reader.take_census(family.selection, family.census));
      }
      lumps += family.lumps.size();
    }
    double roughness = 0, graininess = 0;
    bool is_refined = false;
    FittedModel fitted;
    reader.compute(kItemsInLeaf * lumps, [&] {
      fitted.model = model_of(reader.physics(), families);
      const std::vector<RoughLump> judged = judge_lumps(fitted.model, families);
      fitted.coarse = coarse_leaves(reader.physics(), families, judged);
      fitted.missing_well = missing_well(judged);
      const std::vector<RoughLump> rough = those_over(judged, &RoughLump::roughness, kWantedRoughness);
      std::vector<RoughLump> grainy = those_over(judged, &RoughLump::graininess, kWantedGraininess);
      std::erase_if(grainy, std::not_fn(is_worth_parting));
      roughness = rough.empty() ? 0 : rough.front().roughness;
      graininess = grainy.empty() ? 0 : grainy.front().graininess;
      // A few leaves that are just over what is wanted are not worth another census.
      is_refined =
          round < kMaxRounds &&
          ((roughness > kWorstRoughness && refine(families, rough, zoom_into, kMaxSplitCells)) ||
           (graininess > kWorstGraininess && refine(families, grainy, part_heaviest, kMaxSplitCellsForGrains)));
    });
    spdlog::debug("census {} of the mass has {} lumps, with a roughness of {:.2g} and a graininess of {:.2g}", round,
                  lumps, roughness, graininess);
    if (!is_refined) return fitted;
  }
}

bool needs_model(const pb::Selection& selection) {
  return std::ranges::any_of(selection.cuts(), needs_mass_model, &pb::Selection::Cut::quantity);
}

bool needs_model(const pb::Binning& binning) {
  return std::ranges::any_of(binning.axes(), needs_mass_model, &pb::Binning::Axis::quantity) ||
         std::ranges::any_of(binning.moments(), needs_mass_model, &pb::Binning::Moment::first);
}

void give_model(pb::QueryTask& task, pb::MassModel model, const std::vector<Correction>& corrections) {
  for (const Correction& correction : corrections) {
    model.add_corrected_ids(correction.id);
    model.add_corrections(correction.potential);
  }
  if (needs_model(task.selection())) *task.mutable_selection()->mutable_mass_model() = model;
  if (needs_model(task.binning())) *task.mutable_binning()->mutable_mass_model() = model;
}

uint64_t remembered_bytes(uint64_t limit_bytes) {
  return std::clamp(limit_bytes / kLimitOverMemo, kLeastRememberedBytes, kMostRememberedBytes);
}

size_t bytes_of(const FittedModel& fitted) {
  size_t bytes = fitted.model.ByteSizeLong();
  for (const std::vector<CoarseLeaf>& leaves : fitted.coarse) bytes += leaves.size() * sizeof(CoarseLeaf);
  return bytes;
}

}  // namespace

MassModels::MassModels(const ViewWatch& watch, uint64_t limit_bytes)
    : memo_(watch, remembered_bytes(limit_bytes), bytes_of),
      near_wells_(watch, remembered_bytes(limit_bytes) / 2, kRememberedFor) {}

std::shared_ptr<const FittedModel> MassModels::get(StepReader& reader) {
  auto fitted = memo_.get(cache_key(reader), kRememberedFor, [&] { return fit(reader); });
  reader.set_urgency(pb::QueryTask::BULK);
  reader.note_missing_well(fitted->missing_well);
  return fitted;
}

void MassModels::complete(StepReader& reader, pb::QueryTask& task) {
  if (!lacks_mass_model(task)) return;
  const std::shared_ptr<const FittedModel> fitted = get(reader);
  const std::vector<Correction> corrections = near_wells_.find(reader, *fitted, task.selection(), kMostCorrections);
  if (corrections.size() <= kMostCorrections) give_model(task, fitted->model, corrections);
}

void MassModels::for_each_part(StepReader& reader, pb::QueryTask task,
                               const std::function<void(pb::QueryTask)>& visit) {
  const std::shared_ptr<const FittedModel> fitted = get(reader);
  std::vector<Correction> corrections = near_wells_.find(reader, *fitted, task.selection(), kMostCorrections);
  if (corrections.size() > kMostCorrections) {
    if (const std::optional halves = halves_of(std::exchange(corrections, {}))) {
      for (const Box& half : *halves) {
        pb::QueryTask part = task;
        *part.mutable_selection() = within_box(task.selection(), half);
        for_each_part(reader, std::move(part), visit);
      }
      return;
    }
    corrections = near_wells_.find(reader, *fitted, task.selection(), SIZE_MAX);
  }
  give_model(task, fitted->model, std::exchange(corrections, {}));
  visit(std::move(task));
}

bool MassModels::sweep() {
  const bool has_patches = near_wells_.sweep();
  return memo_.sweep(kRememberedFor) || has_patches;
}

bool lacks_mass_model(const pb::QueryTask& task) {
  const auto lacks = [](const auto& message) { return needs_model(message) && !message.has_mass_model(); };
  return lacks(task.selection()) || lacks(task.binning());
}

void complete_frames(StepReader& reader, pb::QueryTask& task) {
  reader.pool().mass_models.complete(reader, task);
  const auto complete = [&](auto& message) {
    if (message.orientation().observer().empty()) return;
    constexpr double kMilliarcsecondsInRadian = 180 * 3600e3 / std::numbers::pi,
                     kSecondsInYear = kSecondsInGigayear / 1e9;
    message.mutable_orientation()->set_proper_motion_unit(kMilliarcsecondsInRadian * kSecondsInYear /
                                                          reader.units().time_s());
  };
  complete(*task.mutable_selection());
  if (task.has_binning()) complete(*task.mutable_binning());
}

}  // namespace driftwell
