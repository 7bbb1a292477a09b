// Makes the model of a step's mass from which holders compute potentials (query/holder/smooth_potential.h). It takes a
// census, splits the leaves whose smoothing would show, and repeats that. The model does not depend on the slices.
//
// A model has a bounded size, and is used only if it is accurate. If that of all space is not, space is halved again
// and again into tiles. Each tile has a model of all the mass, which is accurate within that tile. The tiles depend on
// the step alone, so a particle has the same potential in every query.
#pragma once

#include "query/answers/step_reader.h"
#include "query/memo.h"

namespace driftwell {

// Remembers the recent ones. Any thread. Methods block, and throw as the reader does. They make the reader's urgency
// bulk, since a potential costs about as much as a force.
class MassModels {
 public:
  // `limit_bytes` is the whole server's memory.
  MassModels(const ViewWatch& watch, uint64_t limit_bytes);

  // Gives the task the model of all space, if it needs one and that is accurate.
  void complete(StepReader& reader, pb::QueryTask& task);
  // Divides a task that still lacks a model into one for each tile in which it selects anything, with that tile's
  // model. Throws a 413 if those are too many.
  void for_each_tile(StepReader& reader, const pb::QueryTask& task, const std::function<void(pb::QueryTask)>& visit);

  // Forgets old models, and returns whether any are left.
  bool sweep();

  using Box = std::array<double, 6>;  // As in a selection.
  struct Tile {
    std::optional<pb::MassModel> model;
    double missing_well = 0;      // The greatest graininess that is left, with that of the crowd.
    std::array<Box, 2> halves{};  // If it has none.
  };

 private:
  std::shared_ptr<const Tile> get(StepReader& reader, const Box& box);

  Memo<Tile> memo_;
};

bool lacks_mass_model(const pb::QueryTask& task);

// Adds to a task's frames what only its step can tell: the unit of proper motions, and the model of all space.
void complete_frames(StepReader& reader, pb::QueryTask& task);

}  // namespace driftwell
