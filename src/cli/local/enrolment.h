// Readies a run's folder for its servers to start: the slices, the cluster configuration and the token. No server may
// be running.
#pragma once

#include <functional>
#include <vector>

#include "cli/local/run_folder.h"
#include "cluster/node.h"
#include "formats/initial_conditions.h"

namespace driftwell {

// Each returns what all the members' disks then say.

// `settings` has all of the run that does not come from the initial conditions. Calls `poll` often, which may throw.
MetadataRecord found_pool(const RunFolder& folder, const std::vector<pb::Server>& members, const InitialConditions& ic,
                          const pb::Run& settings, const std::function<void()>& poll);

// `revise` returns the run that must be able to go on, and may change its settings, or throw. No file is changed
// before it returns. The folders of servers that are no longer members are removed, last of all.
MetadataRecord enrol_again(const RunFolder& folder, const std::vector<pb::Server>& members,
                           const std::function<RunId(MetadataRecord&)>& revise);

}  // namespace driftwell
