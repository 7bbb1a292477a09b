// Decides whether a server may add commits to its histories. Nobody signs commits, so a hostile member can invent them.
// A commit with a far number would do lasting harm, since a run's kept steps are spread over its whole length.
#pragma once

#include <string>

#include "cluster/consensus/rules.h"

namespace driftwell {

// Why no honest leader can have made these commits, or nothing. `config` has been checked, and comes with them.
std::string check_commits(const KnownHistory& known, const pb::ClusterConfig& config, const Commits& commits);

}  // namespace driftwell
