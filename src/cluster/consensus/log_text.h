// Describes senders and their messages for the log, from which an operator finds out whom to revoke.
#pragma once

#include <string>

#include "net/overlay.h"
#include "proto/pool.pb.h"

namespace driftwell {

// As in "c of the lab east".
std::string name_and_lab(const pb::ClusterConfig& config, ServerId server);
// As in "c of the lab east, forwarded by a of the lab west".
std::string describe(const pb::ClusterConfig& config, const net::Path& path);
// Text that a peer chose is quoted and cut short, so that it cannot pass for a line of the log.
std::string quote_briefly(std::string_view text);
std::string describe(const pb::Command& command);

}  // namespace driftwell
