#include "cluster/consensus/member_key.h"

#include "base/bytes.h"
#include "proto/cluster.pb.h"

namespace driftwell {

pb::MemberKeys keys_of(const pb::ClusterConfig& config) {
  pb::MemberKeys keys;
  for (const pb::MemberEntry& member : config.members()) {
    const pb::Server& server = member.server();
    if (!server.credential().empty())
      keys.add_fingerprints(member_key(server.credential(), server.name(), server.lab()));
  }
  return keys;
}

uint64_t checksum_of(const pb::MemberKeys& keys) {
  return keys.fingerprints().empty() ? 0 : checksum(keys.SerializeAsString());
}

}  // namespace driftwell
