#pragma once

#include <string>

namespace driftwell {

// What one server says of another when it vouches for it, in pb::MemberKeys or in a reference. The name and the lab
// belong to it, because the holder of an invitation can sign a certificate with any name for the same key.
inline std::string member_key(const std::string& fingerprint, const std::string& name, const std::string& lab) {
  return fingerprint + '\n' + name + '\n' + lab;
}

}  // namespace driftwell
