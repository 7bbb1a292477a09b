// Converts a cluster configuration that an earlier release has stored. The metadata log calls this once, as it is read,
// so no honest leader ever sends a `legacy_` field.
#pragma once

#include "base/ids.h"
#include "proto/pool.pb.h"

namespace driftwell {

// Changes nothing in a configuration of this release. `legacy_floor` is the oldest recent step, as release 0.1 noted
// it.
pb::ClusterConfig upgrade_config(pb::ClusterConfig config, Step legacy_floor);

}  // namespace driftwell
