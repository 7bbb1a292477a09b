// Keeps thousands of finished runs out of every change of the cluster configuration. The runs form blocks by their
// numbers, and a block is named by its checksum. A configuration that is sent or written is abridged: in place of each
// block that its reader has, it lists one entry that names it. Configurations in memory share their equal blocks.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "proto/pool.pb.h"

namespace driftwell {

// It has blocks only if `unabridged` has made it.
using SharedConfig = std::shared_ptr<const pb::ClusterConfig>;
using RunEntries = google::protobuf::RepeatedPtrField<pb::Run>;

std::set<uint64_t> blocks_of(const SharedConfig& config);
// The runs of each block, by its checksum. They last as long as the configuration.
std::map<uint64_t, const RunEntries*> runs_by_block(const SharedConfig& config);

pb::ClusterConfig abridged(const SharedConfig& config, const std::set<uint64_t>& known_blocks);
// This one must read every run.
pb::ClusterConfig abridged(const pb::ClusterConfig& config, const std::set<uint64_t>& known_blocks);

// A later release may compute other checksums, so the journal's entries are matched by their first run.
enum class MatchBlocks { by_checksum, by_first_run };
// Throws DataError if `known` lacks a block.
SharedConfig unabridged(pb::ClusterConfig config, const SharedConfig& known,
                        MatchBlocks match = MatchBlocks::by_checksum);

}  // namespace driftwell
