// Network addresses as people write them, and the ports that a server uses.
#pragma once

#include <cstdint>
#include <string>

namespace driftwell {

// A server listens for other servers on its first port, and for HTTP three above it. The two between are not used.
constexpr uint16_t kDefaultPort = 7400;
constexpr int kHttpPortOffset = 3;
constexpr int kPortsPerServer = 4;

struct Address {
  std::string host;  // A name or a number, without brackets.
  uint16_t port = 0;

  // Reads "HOST", "HOST:PORT" or "[IPV6]:PORT". Throws InputError.
  static Address parse(const std::string& text, uint16_t default_port = kDefaultPort);

  std::string text() const;
  Address plus(int ports) const { return {host, static_cast<uint16_t>(port + ports)}; }
  bool numeric() const;
  bool loopback() const;
  bool wildcard() const { return host == "0.0.0.0" || host == "::"; }
};

std::string host_name();

}  // namespace driftwell
