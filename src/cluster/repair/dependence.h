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
};

Dependence judge_dependence(ServerId server, Leaving::Presence presence, const InventoryFindings& found);

}  // namespace driftwell
