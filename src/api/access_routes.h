// The routes by which an operator reads and changes one server's list of tokens and revocations. They need no leader.
#pragma once

#include <vector>

#include "cluster/node.h"
#include "env/http.h"
#include "platform/trust/credentials.h"
#include "query/service.h"

namespace driftwell {

// GET gives a pb::AccessReport as JSON. POST takes a serialized pb::SignedRecord, which is in force and on this
// server's disk when the answer comes. The report has this server's own records, which lack none that has been
// committed only if `?current=1` asks for that.
constexpr const char* kAccessPath = "/v1/admin/access";
// POST takes a host certificate (platform/trust/certificates.h), which this server then shows to HTTPS clients.
constexpr const char* kHostCertificatePath = "/v1/admin/host-certificate";

std::vector<Route> access_routes(const Node& node, Credentials& credentials, QueryService& queries);

}  // namespace driftwell
