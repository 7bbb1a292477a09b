// The configuration's list of alerts is bounded. An alert's *kind* is the first word of its key.
#pragma once

#include <optional>
#include <string>

#include "proto/pool.pb.h"

namespace driftwell {

// The index of the alert that gives way to one with this key in a full list, or nothing if the new one is to be left
// out. The most numerous kind gives way, so no flood hides another kind. And conditions that are raised again and again
// come to rest, instead of evicting each other for ever.
std::optional<int> alert_to_evict(const pb::ClusterConfig& config, const std::string& key);

}  // namespace driftwell
