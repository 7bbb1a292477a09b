// The little that the consensus reads of a cluster configuration, beside its members (quorum.h). To the consensus, a
// run is the name of one history. catalog/runs.h has what else there is to know.
#pragma once

#include <utility>

#include "base/ids.h"
#include "proto/pool.pb.h"

namespace driftwell {

// An epoch is a count above random bits, so that candidates who cannot hear each other still choose different ones.
constexpr int kEpochRandomBits = 24;

constexpr int kMaxAlerts = 256;

// Of two cluster configurations, the one with the later version wins.
using ConfigVersion = std::pair<uint64_t, uint64_t>;
inline ConfigVersion config_version(const pb::ClusterConfig& config) { return {config.epoch(), config.revision()}; }

// These return null if there is no such run.
const pb::Run* find_run(const pb::ClusterConfig& config, RunId id);
pb::Run* find_run(pb::ClusterConfig& config, RunId id);
// A history may grow only while its run is not suspended. Any number of side runs may be in that state.
inline bool is_side_run(const pb::Run& run) { return run.share() > 0; }
// Of the other runs, only this one may. Its steps carry the appends. Its ID is 0 if there is none.
const pb::Run& active_run(const pb::ClusterConfig& config);

// Removes the labs' certificates to which no member refers.
void drop_unused_certificates(pb::ClusterConfig& config);

}  // namespace driftwell
