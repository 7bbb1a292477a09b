// Has the kernel drop the first packet of new connections from some addresses. Accepting a connection costs CPU time
// even if it is closed at once, and no meter can limit that. A client whose packet is dropped tries again by itself.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <vector>

namespace driftwell {

// More would not fit in the memory that Linux allows a socket for this.
constexpr size_t kMaxFilteredAddresses = 32;

// Replaces the listening socket's list. An IPv6 address stands for its network, as in `origin_of`. Open connections go
// on. It does nothing where the kernel has no socket filters.
void drop_new_connections(int listening_socket, const std::vector<boost::asio::ip::address>& from);

}  // namespace driftwell
