// The server's side of one HTTP connection: reads requests, checks their tokens, and writes the routes' answers.
#pragma once

#include <atomic>
#include <vector>

#include "platform/http/http_server.h"
#include "platform/http/http_socket.h"

namespace driftwell {

// Returns when the connection is over. `serving` is true while an authorised request is being answered.
void run_http_session(HttpSocket& socket, const HttpServerConfig& config, const std::vector<Route>& routes,
                      std::atomic<bool>& serving);

}  // namespace driftwell
