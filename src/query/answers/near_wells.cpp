#include "query/answers/near_wells.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>

#include "dynamics/migration.h"
#include "query/answers/cache_key.h"
#include "query/holder/smooth_potential.h"

namespace driftwell {
namespace {

// They take about 25 MB while they are compared.
constexpr uint64_t kMostInAPatch = 65'536;
// As a share of the potential. Smaller ones are like the model's errors elsewhere.
constexpr double kLeastCorrection = 5e-4;

// The gravity of some neighbouring leaves of one family, on the particles in one box.
struct Patch {
  int family = 0;
  std::span<const CoarseLeaf> leaves;
  GridBox targets;
};

GridBox zone_of(std::span<const CoarseLeaf> leaves) {
  GridBox zone;
  for (const CoarseLeaf& leaf : leaves) zone += leaf.zone;
  return zone;
}

// Boxes that touch on the grid give boxes that share no particle, however their edges are rounded.
std::array<double, 6> box_of(const GridBox& bounds, const Grid& grid) {
  std::array<double, 6> box{};
  for (int axis = 0; axis < 3; ++axis) {
    box[axis] = grid.position(axis, bounds.low[axis]);
    box[3 + axis] = bounds.high[axis] == INT64_MAX ? INFINITY : grid.position(axis, bounds.high[axis] + 1);
  }
  return box;
}

// Leaves are parted along the walls of their tree, so that the zones of the two halves hardly overlap. The targets of a
// single leaf are parted across their longest extent. Empty if they are all in one place.
std::vector<Patch> halves_of(const Patch& patch) {
  if (patch.leaves.size() > 1) {
    const CensusTree::Corner &first = patch.leaves.front().low, &last = patch.leaves.back().low;
    const auto parting_bit = [&](int axis) { return std::bit_floor(first[axis] ^ last[axis]); };
    const int axis = std::ranges::max(std::array{0, 1, 2}, {}, parting_bit);
    const auto is_low = [&](const CoarseLeaf& leaf) { return (leaf.low[axis] & parting_bit(axis)) == 0; };
    const size_t count = std::ranges::partition_point(patch.leaves, is_low) - patch.leaves.begin();
    DW_CHECK(count > 0 && count < patch.leaves.size());
    const std::span low = patch.leaves.first(count), high = patch.leaves.subspan(count);
    return {{patch.family, low, zone_of(low)}, {patch.family, high, zone_of(high)}};
  }
  const GridVector &low = patch.targets.low, &high = patch.targets.high;
  if (low == high) return {};
  const auto width = [&](int axis) { return static_cast<uint64_t>(high[axis]) - static_cast<uint64_t>(low[axis]); };
  const int axis = std::ranges::max(std::array{0, 1, 2}, {}, width);
  std::vector halves{patch, patch};
  halves[0].targets.high[axis] = std::midpoint(low[axis], high[axis]);
  halves[1].targets.low[axis] = halves[0].targets.high[axis] + 1;
  return halves;
}

bool has_leaf(const Patch& patch, uint32_t leaf) {
  return std::ranges::binary_search(patch.leaves, leaf, {}, &CoarseLeaf::leaf);
}

pb::MassModel clouds_of(const pb::MassModel& model, const Patch& patch) {
  const pb::MassModel::Family& all = model.families(patch.family);
  pb::MassModel clouds;
  *clouds.mutable_physics() = model.physics();
  pb::MassModel::Family& few = *clouds.add_families();
  few.set_types(all.types());
  few.set_tree(all.tree());
  for (int i = 0; i < all.leaves_size(); ++i) {
    if (!has_leaf(patch, all.leaves(i))) continue;
    few.add_leaves(all.leaves(i));
    for (int axis = 0; axis < 3; ++axis) few.add_offsets(all.offsets(3 * i + axis));
    few.add_masses(all.masses(i));
    few.add_radii(all.radii(i));
  }
  return clouds;
}

// The true potentials that the patch's leaves give the targets. `around` has those leaves' particles among others. Both
// are sorted by ID.
std::vector<double> true_potentials(const Physics& physics, const pb::MassModel::Family& family, const Patch& patch,
                                    const Particles& around, Particles targets) {
  const CensusTree tree(family.tree());
  LeafFinder finder(tree);
  Indices all(targets.size());
  std::iota(all.begin(), all.end(), 0);
  const std::vector<uint64_t> ids = targets.id;
  Particles world = std::move(targets);
  std::ranges::fill(world.mass, 0);
  for (size_t i = 0; i < around.size(); ++i) {
    if (!has_leaf(patch, finder.find(CensusTree::corner_of(around, i)))) continue;
    const auto target = std::ranges::lower_bound(ids, around.id[i]);
    if (target != ids.end() && *target == around.id[i]) {
      world.mass[target - ids.begin()] = around.mass[i];
    } else {
      world.push_back(around.get(i));
    }
  }
  std::vector<double> potentials;
  const double unit = force_units(physics).potential;
  for (const Force& force : compute_potentials(physics, world, all)) potentials.push_back(unit * force.potential);
  return potentials;
}

std::vector<Correction> compare(const Physics& physics, const pb::MassModel& model, const Patch& patch,
                                const Particles& around, const Particles& targets) {
  const std::vector<double> truth = true_potentials(physics, model.families(patch.family), patch, around, targets);
  Indices doubtful(targets.size());
  std::iota(doubtful.begin(), doubtful.end(), 0);
  std::vector<double> smooth(targets.size());
  SmoothPotential(clouds_of(model, patch)).evaluate(targets, doubtful, smooth.data());
  const auto error = [&](uint32_t i) { return truth[i] - smooth[i]; };
  const auto is_small = [&](uint32_t i, double potential) {
    return std::abs(error(i)) <= kLeastCorrection * std::abs(potential);
  };
  std::erase_if(doubtful, [&](uint32_t i) { return is_small(i, truth[i]); });

  std::vector<double> whole(doubtful.size());
  SmoothPotential(model, SmoothPotential::kRoughOpening).evaluate(targets, doubtful, whole.data());
  std::vector<Correction> corrections;
  for (size_t k = 0; k < doubtful.size(); ++k) {
    const uint32_t i = doubtful[k];
    if (is_small(i, whole[k])) continue;
    const auto along = [&](int axis) { return physics.grid.position(axis, targets.position[axis][i]); };
    corrections.push_back({targets.id[i], {along(0), along(1), along(2)}, static_cast<float>(error(i))});
  }
  return corrections;
}

// Empty if the patch must be halved.
std::optional<std::vector<Correction>> correct(StepReader& reader, const pb::MassModel& model, const Patch& patch) {
  const Physics& physics = reader.physics();
  const pb::Selection targets = within_box({}, box_of(patch.targets, physics.grid));
  const std::array counts = reader.count_types(targets);
  if (std::accumulate(counts.begin(), counts.end(), uint64_t{0}) > kMostInAPatch && !halves_of(patch).empty())
    return std::nullopt;

  std::array<double, 6> zone = box_of(zone_of(patch.leaves), physics.grid);
  for (int axis = 3; axis < 6; ++axis) zone[axis] = std::nextafter(zone[axis], INFINITY);
  pb::Selection around = within_box({}, zone);
  around.set_types(model.families(patch.family).types());
  const std::vector<Particles> found = reader.pick_each(std::array{around, targets}, positions_only());
  std::vector<Correction> corrections;
  reader.compute(kItemsPerForce * (found[0].size() + found[1].size()),
                 [&] { corrections = compare(physics, model, patch, found[0], found[1]); });
  return corrections;
}

// Whatever its cuts on the potential say.
bool may_select_any(StepReader& reader, pb::Selection selection) {
  const auto needs_it = [](const pb::Selection::Cut& cut) { return needs_mass_model(cut.quantity()); };
  auto& cuts = *selection.mutable_cuts();
  cuts.erase(std::remove_if(cuts.begin(), cuts.end(), needs_it), cuts.end());
  selection.clear_galaxy();
  return std::ranges::any_of(reader.count_types(selection), [](uint64_t count) { return count > 0; });
}

bool is_in_box(const pb::Selection& selection, const Vector& position) {
  const auto is_between = [&](int axis) {
    return position[axis] >= selection.box(axis) && position[axis] < selection.box(3 + axis);
  };
  return selection.box().empty() || std::ranges::all_of(std::array{0, 1, 2}, is_between);
}

}  // namespace

NearWells::NearWells(const ViewWatch& watch, uint64_t remembered_bytes, Duration remembered_for)
    : remembered_for_(remembered_for), memo_(watch, remembered_bytes, [](const Corrections& corrections) {
        return corrections ? corrections->size() * sizeof(Correction) : 0;
      }) {}

std::vector<Correction> NearWells::find(StepReader& reader, const FittedModel& model, const pb::Selection& selection,
                                        size_t most) {
  std::vector<Patch> waiting;
  for (size_t family = 0; family < model.coarse.size(); ++family) {
    const std::vector<CoarseLeaf>& leaves = model.coarse[family];
    if (!leaves.empty()) waiting.push_back({static_cast<int>(family), leaves, zone_of(leaves)});
  }
  std::map<uint64_t, Correction> sums;
  while (!waiting.empty() && sums.size() <= most) {
    const Patch patch = waiting.back();
    waiting.pop_back();
    const std::string key = cache_key(reader, fmt::format("{} {} {} {} {}", patch.family, patch.leaves.front().leaf,
                                                          patch.leaves.size(), patch.targets.low, patch.targets.high));
    if (!memo_.find(key) &&
        !may_select_any(reader, within_box(selection, box_of(patch.targets, reader.physics().grid))))
      continue;
    const auto known = memo_.get(key, remembered_for_, [&] { return correct(reader, model.model, patch); });
    const Corrections& corrections = *known;
    if (!corrections) {
      std::ranges::copy(halves_of(patch), std::back_inserter(waiting));
      continue;
    }
    for (const Correction& one : *corrections) {
      if (is_in_box(selection, one.position))
        sums.try_emplace(one.id, Correction{one.id, one.position}).first->second.potential += one.potential;
    }
  }
  std::vector<Correction> found;
  found.reserve(sums.size());
  for (const auto& entry : sums) found.push_back(entry.second);
  return found;
}

}  // namespace driftwell
