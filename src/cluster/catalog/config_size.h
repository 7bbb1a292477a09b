// Bounds the part of a cluster configuration that nobody signs: holds, alerts, replays, the leader's notes and so on.
//
// A hostile leader could fill a configuration right up to any limit, so that the next honest change would exceed it.
// There are therefore two limits. Every server refuses a configuration that is oversized. A leader that inherits one of
// half that size, which honest leaders never come near, rebuilds it first (repair/config_rebuild.h).
#pragma once

#include "cluster/consensus/signatures.h"

namespace driftwell {

constexpr int kMaxHolds = 1 << 15;
constexpr size_t kMaxRetentionBytes = 4 << 20;

// Its checkpoint, and the next. These holds never make a leader rebuild the configuration.
constexpr int kHoldsOfARun = 2;

bool is_oversized(const pb::Retention& retention);
bool is_oversized(const pb::ClusterConfig& config, Signatures& signatures);
bool is_half_full(const pb::ClusterConfig& config, Signatures& signatures);

}  // namespace driftwell
