// What a server's last few steps have left for the steps after them. It outlasts epochs, so that the first step of a
// new one needs no empty round to learn who sends migrants to whom.
//
// Either all workers of a round follow a forecast or none does. So each server names its versions in the prepare round,
// and the opening plan lists those that have the version from which it starts.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "run/distribution.h"
#include "run/params.h"
#include "store/store.h"

namespace driftwell {

// Used on the loop.
struct KeptForecasts {
  // A new epoch may start from any step that this server does not know to be committed, or from the one before.
  void keep(const Version& version, SharedDistribution distribution) {
    distributions[version] = std::move(distribution);
    if (distributions.size() > kRunAheadSteps + 1) distributions.erase(distributions.begin());
  }

  std::map<Version, SharedDistribution> distributions;  // All are of one run and epoch.
  std::map<ServerId, SharedBytes> peers_targets;        // See RunContext.
};

}  // namespace driftwell
