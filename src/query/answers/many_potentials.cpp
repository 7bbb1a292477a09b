#include "query/answers/many_potentials.h"

#include <algorithm>
#include <deque>
#include <numeric>

#include "dynamics/migration.h"
#include "query/holder/fields.h"

namespace driftwell {
namespace {

constexpr size_t kTargetsInAGroup = 1024;
// These bound the memory of the questions that are under way.
constexpr size_t kMostQuestions = 32;
constexpr size_t kMostTargetsAsked = 300'000;

GridBox box_of(const Particles& particles, std::span<const uint32_t> places) {
  GridBox box;
  for (int axis = 0; axis < 3; ++axis) {
    for (const uint32_t i : places) {
      box.low[axis] = std::min(box.low[axis], particles.position[axis][i]);
      box.high[axis] = std::max(box.high[axis], particles.position[axis][i]);
    }
  }
  return box;
}

void divide(const Particles& targets, std::span<uint32_t> places, std::vector<std::span<const uint32_t>>& groups) {
  const GridBox box = box_of(targets, places);
  if (places.size() <= kTargetsInAGroup || box.low == box.high) return groups.push_back(places);
  const auto width = [&](int axis) {
    return static_cast<uint64_t>(box.high[axis]) - static_cast<uint64_t>(box.low[axis]);
  };
  const int axis = std::ranges::max(std::array{0, 1, 2}, {}, width);
  const int64_t middle = std::midpoint(box.low[axis], box.high[axis]);
  const auto is_low = [&](uint32_t i) { return targets.position[axis][i] <= middle; };
  const size_t low = std::partition(places.begin(), places.end(), is_low) - places.begin();
  divide(targets, places.first(low), groups);
  divide(targets, places.subspan(low), groups);
}

}  // namespace

ManyPotentials::ManyPotentials(StepReader& reader) : reader_(reader) {
  for (const pb::StepMap::Slice& slice : reader.map().slices()) {
    if (slice.count() > 0) slices_.push_back(slice.id());
  }
  std::deque<std::function<Sums()>> asked;
  while (outlines_.size() < slices_.size()) {
    while (asked.size() < std::min(kMostQuestions, slices_.size() - outlines_.size()))
      asked.push_back(reader.begin_field_of(slices_[outlines_.size() + asked.size()], {}, pb::FieldAt::OUTLINE));
    const Sums sums = asked.front()();
    asked.pop_front();
    outlines_.emplace_back(sums);
  }
}

std::vector<size_t> ManyPotentials::add_far_slices(const Particles& targets, Group group,
                                                   std::span<double> potentials) const {
  const Physics& physics = reader_.physics();
  const GridBox box = box_of(targets, group);
  double depth = 0;
  for (const SliceOutline& outline : outlines_) depth += outline.least_depth(physics, box);

  Particles world;
  for (const uint32_t i : group)
    world.push_back({.id = world.size(), .type = targets.type[i], .position = targets.get(i).position});
  std::vector<size_t> near;
  for (size_t slice = 0; slice < outlines_.size(); ++slice) {
    if (!outlines_[slice].stand_in(physics, box, depth, world)) near.push_back(slice);
  }
  if (world.size() == group.size()) return near;
  std::vector<uint32_t> tracers(group.size());
  std::iota(tracers.begin(), tracers.end(), 0);
  const std::vector<Force> forces = compute_potentials(physics, world, tracers);
  for (size_t i = 0; i < group.size(); ++i) potentials[group[i]] += forces[i].potential;
  return near;
}

std::vector<Force> ManyPotentials::at(const Particles& targets) {
  if (targets.empty()) return {};
  std::vector<uint32_t> order(targets.size());
  std::iota(order.begin(), order.end(), 0);
  std::vector<Group> groups;
  reader_.compute(targets.size(), [&] { divide(targets, order, groups); });
  std::vector<double> potentials(targets.size());
  std::vector<std::vector<Group>> near(slices_.size());
  for (const Group group : groups) {
    reader_.compute(kItemsPerForce * (group.size() + slices_.size()), [&] {
      for (const size_t slice : add_far_slices(targets, group, potentials)) near[slice].push_back(group);
    });
  }

  std::deque<std::pair<Indices, std::function<Sums()>>> asked;
  size_t targets_asked = 0;
  const auto take_answer = [&] {
    const auto& [places, answer] = asked.front();
    const std::vector<Force> forces = tree_potentials(answer());
    if (forces.size() != places.size()) throw DataError("some potentials are missing");
    for (size_t i = 0; i < places.size(); ++i) potentials[places[i]] += forces[i].potential;
    targets_asked -= places.size();
    asked.pop_front();
  };
  for (size_t slice = 0; slice < slices_.size(); ++slice) {
    Indices places;
    for (const Group group : near[slice]) places.insert(places.end(), group.begin(), group.end());
    if (places.empty()) continue;
    targets_asked += places.size();
    while (asked.size() == kMostQuestions || (!asked.empty() && targets_asked > kMostTargetsAsked)) take_answer();
    auto answer = reader_.begin_field_of(slices_[slice], gather(targets, places), pb::FieldAt::TREE_POTENTIAL);
    asked.emplace_back(std::move(places), std::move(answer));
  }
  while (!asked.empty()) take_answer();

  std::vector<Force> forces(targets.size());
  for (size_t i = 0; i < forces.size(); ++i) forces[i].potential = static_cast<float>(potentials[i]);
  return forces;
}

}  // namespace driftwell
