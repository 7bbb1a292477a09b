// Decides whether a server may add commits to its histories. Nobody signs commits, so a hostile member can invent them.
// A commit with a far number would do lasting harm, since a run's kept steps are spread over its whole length.
#pragma once

#include <optional>
#include <string>

#include "cluster/catalog/history.h"
#include "env/runtime.h"

namespace driftwell {

// What a server knows for certain.
struct KnownHistory {
  const pb::ClusterConfig& committed;
  const Histories& histories;
  std::optional<Duration> age;  // How long ago it knew every commit. An empty or damaged disk does not tell.
};

// Why no honest leader can have made these commits, or nothing. `config` has been checked, and comes with them.
std::string check_commits(const KnownHistory& known, const pb::ClusterConfig& config, const Commits& commits);

}  // namespace driftwell
