// The routes by which an operator reads and changes one server's list of tokens and revocations. They need no leader.
#pragma once

#include <vector>

#include "cluster/node.h"
#include "env/http.h"
#include "platform/trust/credentials.h"

namespace driftwell {

// GET gives a pb::AccessReport as JSON. POST takes a serialized pb::SignedRecord, which is in force and on this
// server's disk when the answer comes.
constexpr const char* kAccessPath = "/v1/admin/access";

std::vector<Route> access_routes(const Node& node, Credentials& credentials);

}  // namespace driftwell
