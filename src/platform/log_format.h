// The format of a server's log. A message may quote what a client or a peer has sent, and the operator reads the log to
// find whom to revoke. So each message is one line of bounded length, whatever it holds.
#pragma once

#include <spdlog/formatter.h>

#include <memory>

namespace driftwell {

std::unique_ptr<spdlog::formatter> make_server_log_format();

}  // namespace driftwell
