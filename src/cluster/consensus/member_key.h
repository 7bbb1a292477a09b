#pragma once

#include <cstdint>
#include <string>

namespace driftwell {

namespace pb {
class ClusterConfig;
class MemberKeys;
}  // namespace pb

// What one server says of another when it vouches for it, in pb::MemberKeys or in a reference. The name and the lab
// belong to it, because the holder of an invitation can sign a certificate with any name for the same key.
inline std::string member_key(const std::string& fingerprint, const std::string& name, const std::string& lab) {
  return fingerprint + '\n' + name + '\n' + lab;
}

pb::MemberKeys keys_of(const pb::ClusterConfig& config);
uint64_t checksum_of(const pb::MemberKeys& keys);

}  // namespace driftwell
