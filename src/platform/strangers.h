// The limits on strangers, which are connections that have not yet shown who they are. Every port that the network can
// reach applies them, so that strangers can take neither a server's memory and files nor another address's place.
#pragma once

#include <algorithm>
#include <boost/asio/ip/address.hpp>
#include <chrono>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace driftwell {

// How many strangers one port may have, on a server that may use this much memory and have this many files open.
size_t room_for_strangers(uint64_t memory_bytes, size_t open_files);

// Names the machine that an address belongs to. One machine can use any address of its IPv6 network.
std::string origin_of(const boost::asio::ip::address& address);

template <class Connection>
struct Stranger {
  Connection* connection;
  std::string_view origin;
  std::chrono::nanoseconds since;
};

// Takes the oldest connection of the origin that has the most out of `strangers`, which must not be empty.
template <class Connection>
Connection& take_first_to_cut(std::vector<Stranger<Connection>>& strangers) {
  std::unordered_map<std::string_view, size_t> counts;
  for (const auto& stranger : strangers) ++counts[stranger.origin];
  const auto first = std::max_element(strangers.begin(), strangers.end(), [&](const auto& a, const auto& b) {
    return a.origin == b.origin ? a.since > b.since
                                : std::pair(counts[a.origin], -a.since) < std::pair(counts[b.origin], -b.since);
  });
  Connection& connection = *first->connection;
  strangers.erase(first);
  return connection;
}

}  // namespace driftwell
