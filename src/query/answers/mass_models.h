// Makes the model of a step's mass from which holders compute potentials (query/holder/smooth_potential.h). It takes a
// census, splits the leaves whose smoothing would show, and repeats that. The model does not depend on the slices.
//
// A model has a bounded size. Whatever it has no room for is put back by corrections to single particles
// (near_wells.h).
#pragma once

#include "query/answers/near_wells.h"

namespace driftwell {

// Remembers the recent ones. Any thread. Methods block, and throw as the reader does. They make the reader's urgency
// bulk, since a potential costs about as much as a force.
class MassModels {
 public:
  // `limit_bytes` is the whole server's memory.
  MassModels(const ViewWatch& watch, uint64_t limit_bytes);

  // Gives the task the model, if it needs one and the corrections for its selection fit.
  void complete(StepReader& reader, pb::QueryTask& task);
  // Divides a task that still lacks a model by boxes, until the corrections of each part fit.
  void for_each_part(StepReader& reader, pb::QueryTask task, const std::function<void(pb::QueryTask)>& visit);

  // Forgets old models, and returns whether any are left.
  bool sweep();

 private:
  std::shared_ptr<const FittedModel> get(StepReader& reader);

  Memo<FittedModel> memo_;
  NearWells near_wells_;
};

bool lacks_mass_model(const pb::QueryTask& task);

// Adds to a task's frames what only its step can tell: the unit of proper motions, and the model of the mass.
void complete_frames(StepReader& reader, pb::QueryTask& task);

}  // namespace driftwell
