// Turns the list of holds into the steps that repair looks after, each with its number of copies. It is a pure
// function.
#pragma once

#include "cluster/repair/repair_plan.h"
#include "cluster/retention/inputs.h"

namespace driftwell {

struct RepairCircumstances {
  RunId run = 0;              // With which the epoch opened.
  std::optional<Step> start;  // That run's newest step that was whole then.
  bool is_stepping = false;   // Its newest step gets its copies from the step itself.
  bool is_anyone_leaving = false;
};

std::map<RunStep, WantedStep> steps_to_repair(const RetentionInputs& inputs, const RepairCircumstances& epoch);

}  // namespace driftwell
