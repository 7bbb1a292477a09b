#include "query/answers/mass_models.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <numeric>

#include "dynamics/grid_choice.h"
#include "query/answers/cache_key.h"
#include "query/answers/samples.h"
#include "query/holder/smooth_potential.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using Box = MassModels::Box;
using Tile = MassModels::Tile;

constexpr Box kAllSpace{-INFINITY, -INFINITY, -INFINITY, INFINITY, INFINITY, INFINITY};

// journal/energy-and-the-sky.md has the measurements behind these.

// The first tree is planned from a sample of this size. A run that is no larger gets a leaf for each particle.
constexpr double kSampleCount = 16384;
// So does a family of up to so many, such as black holes, which the sample would miss.
constexpr uint64_t kMostInASmallFamily = 1024;
constexpr size_t kMostSampledInLeaf = 6;
// A leaf's roughness is the share of the potential that depends on how its mass is arranged. Errors are about a tenth
// of it. Leaves are split down to the first value, and a model that stays above the second is not used.
constexpr double kWantedRoughness = 4e-3, kWorstRoughness = 2e-2;
// A leaf's graininess is the greatest share of the potential by which it can err beside its heaviest particle.
// Leaves are split down to the first value, and a model that stays above the second is not used.
constexpr double kWantedGraininess = 2e-3, kWorstGraininess = 4e-3;
// So many of a family can be heavy. The share of space in which a well shows falls with the square of their number.
constexpr double kMostHeavyParticles = 65'536;
constexpr size_t kMaxSplitCells = 24'000;           // The model then takes up to 4 MB, and the sums of a census 16 MB.
constexpr size_t kMaxSplitCellsForGrains = 18'000;  // The rest is for the rough leaves that this uncovers.
constexpr int kMaxRounds = 24;
constexpr int kMaxTilesInAQuery = 64;   // With those that are halved. Each takes seconds.
constexpr uint64_t kFewestToFill = 64;  // About as many cells as a zoom on the whole of a lump makes.
// A census counts masses in 2^-26 of this share of their total, which is as fine as its words allow.
constexpr int kMassUnitBits = -34;
constexpr double kOpeningOfEstimates = 1;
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
  double graininess;    // It is 0 unless the lump has a heavy particle.
  double missing_well;  // The same for any particle.
  size_t family;
  Lump lump;
};

[[noreturn]] void refuse_so_much_structure() {
  throw HttpError(413,
                  "there are too many separate systems or heavy particles here to model their potential in one query; "
                  "choose a smaller sphere or box, or use `driftwell export --forces`");
}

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

GridBox bounds_of(const Box& box, const Grid& grid) {
  GridBox bounds;
  for (int axis = 0; axis < 3; ++axis) {
    bounds.low[axis] = position_on_grid(grid, axis, box[axis]).value_or(INT64_MIN);
    bounds.high[axis] = std::max(position_on_grid(grid, axis, box[3 + axis]).value_or(INT64_MAX), bounds.low[axis]);
  }
  return bounds;
}

// Particles over this mass are heavy. They are all of a small family. In a larger one they stand out from the crowd,
// which is too large to be told apart, and must not take their room.
double mass_of_the_crowd(const Family& family) {
  constexpr double kStandingOut = 2;
  std::vector<std::pair<double, double>> counts;
  for (const Lump& lump : family.lumps) counts.emplace_back(lump.heaviest, lump.heavy_count);
  std::ranges::sort(counts, std::greater());
  double heavier = 0;
  for (const auto& [mass, count] : counts) {
    heavier += count;
    if (heavier > kMostHeavyParticles) return kStandingOut * mass;
  }
  return 0;
}

// How much of the well of a lump's heaviest particle its cloud can lack, at this distance from the lump's centre.
double lost_well(const Lump& lump, double leaf_width, double softening, double gap) {
  const double offset = std::min(lump.radius * std::sqrt(lump.mass / lump.heaviest - 1), leaf_width);
  const double nearest = std::max(gap - offset, 0.0), sharp = softening * softening + nearest * nearest;
  return lump.heaviest * (1 / std::sqrt(sharp) - 1 / std::sqrt(sharp + offset * offset + lump.radius * lump.radius));
}

// A lump is judged at the region's nearest point, by its quadrupole's greatest possible size there and by its lost
// well, over the potential of all the other mass.
std::vector<RoughLump> judge_lumps(const pb::MassModel& model, const std::vector<Family>& families,
                                   const GridBox& region) {
  SmoothPotential potential(model, kOpeningOfEstimates);
  const Physics& physics = potential.physics();
  std::vector<RoughLump> found;
  Particles probes;
  for (size_t index = 0; index < families.size(); ++index) {
    const Family& family = families[index];
    const double softening = physics.softening[family.any_type] / physics.grid.position_unit;
    const double crowd = mass_of_the_crowd(family);
    for (const Lump& lump : family.lumps) {
      if (lump.radius == 0) continue;
      Particle probe{.type = family.any_type};
      double squared_gap = 0;
      for (int axis = 0; axis < 3; ++axis) {
        const int64_t centre = CensusTree::coordinate_of(lump.centre[axis]);
        probe.position[axis] = std::clamp(centre, region.low[axis], region.high[axis]);
        const auto gap = static_cast<double>(static_cast<__int128>(centre) - probe.position[axis]);
        squared_gap += gap * gap;
      }
      if (squared_gap == 0) probe.mass = lump.mass;
      probes.push_back(probe);
      const double variance = lump.radius * lump.radius, squared = variance + softening * softening + squared_gap;
      const double quadrupole =
          physics.G * lump.mass / physics.grid.position_unit * variance / (squared * std::sqrt(squared));
      const double width = std::ldexp(1, family.tree->leaves[lump.leaf].width_bits);
      const double well =
          physics.G / physics.grid.position_unit * lost_well(lump, width, softening, std::sqrt(squared_gap));
      found.push_back({quadrupole, lump.heaviest > crowd ? well : 0, well, index, lump});
    }
  }
  std::vector<uint32_t> all(probes.size());
  std::iota(all.begin(), all.end(), 0);
  std::vector<double> potentials(probes.size());
  potential.evaluate(probes, all, potentials.data());
  for (size_t i = 0; i < found.size(); ++i) {
    found[i].roughness /= std::abs(potentials[i]);
    found[i].graininess /= std::abs(potentials[i]);
    found[i].missing_well /= std::abs(potentials[i]);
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

// Each half has as many of the box's lumps, and so needs about as many cells. The cut is across their longest extent.
std::array<Box, 2> halves_of(const Box& box, const std::vector<Family>& families, const Grid& grid) {
  std::array<std::vector<double>, 3> places;
  for (const Family& family : families) {
    for (const Lump& lump : family.lumps) {
      Vector place;
      bool is_inside = true;
      for (int axis = 0; axis < 3; ++axis) {
        place[axis] = grid.position(axis, CensusTree::coordinate_of(lump.centre[axis]));
        is_inside &= place[axis] >= box[axis] && place[axis] < box[3 + axis];
      }
      for (int axis = 0; axis < 3 && is_inside; ++axis) places[axis].push_back(place[axis]);
    }
  }
  const size_t count = places[0].size();
  if (count == 0) refuse_so_much_structure();
  for (std::vector<double>& along : places) std::ranges::sort(along);
  const auto extent = [&](int axis) { return places[axis][3 * count / 4] - places[axis][count / 4]; };
  const int axis = std::ranges::max(std::array{0, 1, 2}, {}, extent);
  std::array halves{box, box};
  halves[0][3 + axis] = halves[1][axis] = places[axis][count / 2];
  return halves;
}

Tile fit(StepReader& reader, const Box& box) {
  const GridBox region = bounds_of(box, reader.physics().grid);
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
    double roughness = 0, graininess = 0, missing_well = 0;
    bool is_refined = false;
    pb::MassModel model;
    reader.compute(kItemsInLeaf * lumps, [&] {
      model = model_of(reader.physics(), families);
      const std::vector<RoughLump> judged = judge_lumps(model, families, region);
      const std::vector<RoughLump> rough = those_over(judged, &RoughLump::roughness, kWantedRoughness);
      const std::vector<RoughLump> grainy = those_over(judged, &RoughLump::graininess, kWantedGraininess);
      roughness = rough.empty() ? 0 : rough.front().roughness;
      graininess = grainy.empty() ? 0 : grainy.front().graininess;
      for (const RoughLump& lump : judged) missing_well = std::max(missing_well, lump.missing_well);
      // A few leaves that are just over what is wanted are not worth another census.
      is_refined =
          round < kMaxRounds &&
          ((roughness > 2 * kWantedRoughness && refine(families, rough, zoom_into, kMaxSplitCells)) ||
           (graininess > kWorstGraininess && refine(families, grainy, part_heaviest, kMaxSplitCellsForGrains)));
    });
    spdlog::debug("census {} of the mass has {} lumps, with a roughness of {:.2g} and a graininess of {:.2g}", round,
                  lumps, roughness, graininess);
    if (is_refined) continue;
    if (roughness <= kWorstRoughness && graininess <= kWorstGraininess) return {std::move(model), missing_well};
    return {.halves = halves_of(box, families, reader.physics().grid)};
  }
}

bool needs_model(const pb::Selection& selection) {
  return std::ranges::any_of(selection.cuts(), needs_mass_model, &pb::Selection::Cut::quantity);
}

bool needs_model(const pb::Binning& binning) {
  return std::ranges::any_of(binning.axes(), needs_mass_model, &pb::Binning::Axis::quantity) ||
         std::ranges::any_of(binning.moments(), needs_mass_model, &pb::Binning::Moment::first);
}

void give_model(pb::QueryTask& task, const pb::MassModel& model) {
  if (needs_model(task.selection())) *task.mutable_selection()->mutable_mass_model() = model;
  if (needs_model(task.binning())) *task.mutable_binning()->mutable_mass_model() = model;
}

// Whatever its cuts on the potential say.
bool may_select_any(StepReader& reader, pb::Selection selection) {
  const auto needs_it = [](const pb::Selection::Cut& cut) { return needs_mass_model(cut.quantity()); };
  auto& cuts = *selection.mutable_cuts();
  cuts.erase(std::remove_if(cuts.begin(), cuts.end(), needs_it), cuts.end());
  selection.clear_galaxy();
  return std::ranges::any_of(reader.count_types(selection), [](uint64_t count) { return count > 0; });
}

}  // namespace

MassModels::MassModels(const ViewWatch& watch, uint64_t limit_bytes)
    : memo_(watch, std::clamp(limit_bytes / kLimitOverMemo, kLeastRememberedBytes, kMostRememberedBytes),
            [](const Tile& tile) { return tile.model ? tile.model->ByteSizeLong() : 0; }) {}

std::shared_ptr<const Tile> MassModels::get(StepReader& reader, const Box& box) {
  auto tile = memo_.get(cache_key(reader, fmt::format("{}", box)), kRememberedFor, [&] { return fit(reader, box); });
  reader.set_urgency(pb::QueryTask::BULK);
  if (tile->model) reader.note_missing_well(tile->missing_well);
  return tile;
}

void MassModels::complete(StepReader& reader, pb::QueryTask& task) {
  if (!lacks_mass_model(task)) return;
  if (const auto all = get(reader, kAllSpace); all->model) give_model(task, *all->model);
}

void MassModels::for_each_tile(StepReader& reader, const pb::QueryTask& task,
                               const std::function<void(pb::QueryTask)>& visit) {
  int tiles = 0;
  for (std::vector<Box> waiting{kAllSpace}; !waiting.empty();) {
    const Box box = waiting.back();
    waiting.pop_back();
    pb::QueryTask part = task;
    *part.mutable_selection() = within_box(task.selection(), box);
    if (!may_select_any(reader, part.selection())) continue;
    if (++tiles > kMaxTilesInAQuery) refuse_so_much_structure();
    const std::shared_ptr<const Tile> tile = get(reader, box);
    if (tile->model) {
      give_model(part, *tile->model);
      visit(std::move(part));
    } else {
      waiting.insert(waiting.end(), tile->halves.begin(), tile->halves.end());
    }
  }
}

bool MassModels::sweep() { return memo_.sweep(kRememberedFor); }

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
