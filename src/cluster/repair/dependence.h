// Decides from an inventory whether a departing server is still needed. It is a pure function.
#pragma once

#include "cluster/consensus/quorum.h"
#include "cluster/repair/departures.h"
#include "cluster/repair/repair_plan.h"

namespace driftwell {

struct InventoryFindings {
  const pb::ClusterConfig& config;
  const Participants& participants;
  const std::set<ServerId>& present;  // Those that have answered.
  std::set<ServerId> leaving;
  std::map<RunStep, WantedStep> wanted;
  const RepairPlan& plan;
  // Where each run's history ended when the server was known to get no more steps. Later runs are not listed.
  const std::map<RunId, Step>& ends;
};

Dependence judge_dependence(ServerId server, const Leaving& state, const InventoryFindings& found);

}  // namespace driftwell
