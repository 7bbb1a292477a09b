// Makes the model of a step's mass from which holders compute potentials (query/holder/smooth_potential.h). It takes a
// census, splits the leaves whose smoothing would show, and repeats that. The model does not depend on the slices.
#pragma once

#include "query/answers/step_reader.h"
#include "query/memo.h"

namespace driftwell {

// Remembers the recent ones. Any thread.
class MassModels {
 public:
  explicit MassModels(const ViewWatch& watch);

  // A model that is accurate within the selection's sphere or box. Blocks, and throws as the reader does, or a 413 if
  // there is too much structure. It makes the reader's urgency bulk, since a potential costs about as much as a force.
  std::shared_ptr<const pb::MassModel> get(StepReader& reader, const pb::Selection& selection);

  // Forgets old models, and returns whether any are left.
  bool sweep();

 private:
  struct Fitted {
    pb::MassModel model;
    double roughness = 0;  // Of its worst leaf.
  };

  Memo<Fitted> memo_;
};

// Adds to a task's frames what only its step can tell: the unit of proper motions, and the model of the mass.
void complete_frames(StepReader& reader, pb::QueryTask& task);

}  // namespace driftwell
