#include "dynamics/serial_run.h"

#include <tbb/parallel_sort.h>

#include "gravity/tree/arena.h"
#include "world/chunks.h"

namespace driftwell {
namespace {

constexpr ServerId kSelf = 1;

// Building the tree gathers neighbours, which is quicker when they are near in memory too, once the particles
// outgrow the caches (journal/decisions/evolve.md).
Particles along_curve(Particles particles) {
  std::vector<std::pair<Key, size_t>> order(particles.size());
  for_chunks(particles.size(), [&](Chunk chunk) {
    for (size_t i = chunk.begin; i < chunk.end; ++i) {
      const auto& position = particles.position;
      order[i] = {key_of({position[0][i], position[1][i], position[2][i]}, particles.id[i]), i};
    }
  });
  tbb::parallel_sort(order.begin(), order.end());
  const auto reorder = [&](auto& column) {
    std::remove_reference_t<decltype(column)> sorted;
    sorted.reserve(column.size());
    fmm::ask_for_huge_pages(sorted.data(), column.size() * sizeof column[0]);
    sorted.resize(column.size());
    for_chunks(column.size(), [&](Chunk chunk) {
      for (size_t i = chunk.begin; i < chunk.end; ++i) sorted[i] = column[order[i].second];
    });
    column = std::move(sorted);
  };
  Particles::for_columns(reorder, particles);
  return particles;
}

}  // namespace

SerialRun::SerialRun(const Physics& physics, Particles particles)
    : physics_(physics),
      decomposition_(std::make_shared<Decomposition>(Decomposition{Cuts({Key{}}), {kSelf}})),
      stepper_(physics, along_curve(std::move(particles))),
      gravity_(physics) {}

void SerialRun::find_paths(BlackHoleFollower::Part part) {
  while (part) part = black_holes_.hear(std::array{std::move(*part)});
}

void SerialRun::drift() {
  pass_.reset();
  if (physics_.has_hole_substeps()) find_paths(black_holes_.begin_step(physics_, {&stepper_}, is_first_step_));
  is_first_step_ = false;
  stepper_.depart(decomposition_->cuts, 0);
}

std::span<const Force> SerialRun::compute_forces() {
  pass_.reset();
  pass_ = gravity_.begin(kSelf, decomposition_, {{0, &particles()}}, {RangeForecast()});
  finish_alone(*pass_, particles().size());
  return pass_->forces(0);
}

SliceStepper::Finished SerialRun::kick_and_drift() {
  std::span<const Force> forces = pass_->forces(0);
  if (physics_.has_hole_substeps()) {
    black_holes_.step().kick(std::array{black_holes_.step().pulls_of(std::array{&particles()})});
    find_paths(black_holes_.end_step({&stepper_}, *pass_));
    forces = black_holes_.forces(0);
  }
  SliceStepper::Finished finished =
      stepper_.finish(forces, SliceStepper::Record::nothing, pass_->doubtful_forces(0), forces.size());
  stepper_.forget(0);
  return finished;
}

}  // namespace driftwell
