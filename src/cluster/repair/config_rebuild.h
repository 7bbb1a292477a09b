// Rebuilds the cluster configuration after a hostile leader may have written it. What the operator or a lab has signed
// stays as it is. Of everything else, only what this file names is carried over, and only within bounds. The leader
// does this whenever a lab or a server is revoked, and when it inherits a configuration that needs it.
//
// It loses nothing that honest leaders have promised. Replays under way start again, and a failed run tries its step
// again.
#pragma once

#include "cluster/consensus/signatures.h"
#include "cluster/retention/inputs.h"
#include "proto/cluster.pb.h"

namespace driftwell {

// Whether the configuration is half full (config_size.h), or has holds on ranges of steps that no honest leader makes.
// A leader might not last long enough with it to carry out a revocation.
bool needs_rebuilding(const pb::ClusterConfig& config, Signatures& signatures);

// `config` is `inputs.config`. Returns some sentences for the operator, or nothing.
std::string rebuild_config(pb::ClusterConfig& config, const RetentionInputs& inputs, const pb::Floor& floor,
                           Signatures& signatures);

}  // namespace driftwell
