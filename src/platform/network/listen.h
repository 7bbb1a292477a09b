// Opening a port for other servers.
#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "platform/address.h"

namespace driftwell {

// The host is a number. A wildcard takes both IPv4 and IPv6 where it can. Throws Error.
void listen_for_servers(boost::asio::ip::tcp::acceptor& acceptor, const Address& address);

}  // namespace driftwell
