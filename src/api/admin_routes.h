// The part of the HTTP API that is for operators, and what the command line needs to call it. Every POST must be
// signed.
#pragma once

#include <vector>

#include "cluster/node.h"
#include "env/http.h"
#include "platform/trust/command_authorizer.h"
#include "query/service.h"

namespace driftwell {

// GET the pb::Cluster configuration as JSON, with the keys of its notes but not their values. It is this server's last
// known one, unless `?current=1` asks for all that has been committed.
constexpr const char* kConfigPath = "/v1/admin/config";
// POST: the server connects to the HOST:PORT in the body, for `doctor`. It sends nothing, and does not say what it
// found.
constexpr const char* kDialBackPath = "/v1/admin/dial-back";
// GET the last `trust-disks` that this server knows of, as a pb::TrustOrder in JSON. It needs no leader, since the next
// such order is given while there is none.
constexpr const char* kTrustOrderPath = "/v1/admin/trust-order";
// POST the name of the server that is asked. It drops its commits and digests, and answers once it has the leader's.
constexpr const char* kHistoryResetPath = "/v1/admin/history-reset";
// POST one slice of the first step of an announced run, as made by `encode_upload`. It is durable when the answer
// comes.
constexpr const char* kSlicePath = "/v1/admin/slices";

constexpr size_t kMaxUploadBytes = 512 << 20;
Bytes encode_upload(const SliceRecord& base);

std::vector<Route> admin_routes(Clock& clock, Node& node, Store& store, QueryService& queries,
                                const AccessList& access);

}  // namespace driftwell
