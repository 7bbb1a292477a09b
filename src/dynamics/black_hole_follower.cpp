#include "dynamics/black_hole_follower.h"

#include "world/chunks.h"

namespace driftwell {
namespace {

// Recoils seldom widen the range of the paths by more than this. If they do, the neighbours are gathered again.
constexpr double kRoomForRecoils = 1.02;

}  // namespace

BlackHoleFollower::Part BlackHoleFollower::begin_step(const Physics& physics, Slices slices, bool takes_census) {
  physics_ = physics;
  slices_ = std::move(slices);
  range_ = 0;
  if (!takes_census) {
    DW_CHECK(step_);
    step_ = BlackHoleStep(physics_, step_->holes_afterwards());
    return next_part();
  }
  step_.reset();
  Particles holes;
  for (const SliceStepper* slice : slices_) holes.append(black_holes_among(slice->particles()));
  return pack(holes);
}

BlackHoleFollower::Part BlackHoleFollower::hear(std::span<const Bytes> parts) {
  if (step_) {
    step_->recoil(parts);
  } else {
    Particles holes;
    for (const Bytes& part : parts) holes.append(unpack(part));
    step_.emplace(physics_, holes);
  }
  return next_part();
}

BlackHoleFollower::Part BlackHoleFollower::end_step(Slices slices, const ForcePass& pass) {
  slices_ = std::move(slices);
  range_ = 0;
  forces_.resize(slices_.size());
  for (size_t i = 0; i < slices_.size(); ++i) {
    const size_t count = pass.forces(i).size();
    if (count > forces_[i].capacity() || count + count / 8 < forces_[i].capacity()) {  // Little memory lies idle.
      forces_[i] = std::vector<Force>();
      forces_[i].reserve(count + count / 32);
    }
    step_->complete_forces(slices_[i]->particles(), pass.forces(i), forces_[i]);
  }
  return next_part();
}

BlackHoleFollower::Part BlackHoleFollower::next_part() {
  const BlackHolePaths& paths = step_->next_drift();
  if (paths.is_complete()) {
    neighbours_.clear();
    for (SliceStepper* slice : std::exchange(slices_, {})) slice->set_paths(step_->paths());
    return std::nullopt;
  }
  if (paths.range() > range_) gather_neighbours(paths);
  tbb::parallel_for(size_t{0}, neighbours_.size(), [&](size_t i) {
    for (size_t stop = stops_passed_; stop < paths.recoils().size(); ++stop) paths.pass_stop(neighbours_[i], stop);
  });
  stops_passed_ = paths.recoils().size();
  std::vector<const Particles*> batches;
  for (const Particles& batch : neighbours_) batches.push_back(&batch);
  return paths.near_pulls_of(batches);
}

void BlackHoleFollower::gather_neighbours(const BlackHolePaths& paths) {
  range_ = kRoomForRecoils * paths.range();
  stops_passed_ = 0;
  neighbours_.assign(1, {});
  for (size_t i = 0; i < slices_.size(); ++i) {
    const Particles& particles = slices_[i]->particles();
    const std::span<const Force> kick = step_->paths().after_kick ? forces(i) : std::span<const Force>();
    const auto gather_chunk = [&](Chunk chunk) {
      return paths.neighbours_at_first_stop(particles, chunk.begin, chunk.end, kick, range_);
    };
    for (const Particles& found : map_chunks(particles.size(), gather_chunk)) {
      if (neighbours_.back().size() + found.size() > kChunkParticles) neighbours_.emplace_back();
      neighbours_.back().append(found);
    }
  }
}

}  // namespace driftwell
