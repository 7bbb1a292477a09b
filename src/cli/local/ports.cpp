#include "cli/local/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <random>

namespace driftwell {
namespace {

// Linux gives ports from 32768 up to outgoing connections, which could take one while its server is down.
constexpr int kLowestPort = 12000;
constexpr int kBlockPorts = 40;
constexpr int kBlocks = (32768 - kLowestPort) / kBlockPorts;

// A socket with an abstract name is a lock that needs no file, has the same reach as a port, and dies with its owner.
Descriptor claim_block(int first_port) {
  Descriptor claim(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "driftwell-ports-{}", first_port);
  if (::bind(claim.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) return Descriptor();
  return claim;
}

bool is_free(int port) {
  const Descriptor probe(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int yes = 1;
  ::setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(static_cast<uint16_t>(port))};
  return ::bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

bool are_free(int first, int count) {
  for (int port = first; port < first + count; ++port) {
    if (!is_free(port)) return false;
  }
  return true;
}

}  // namespace

PortReservation::PortReservation(size_t servers, int ports_each, const std::vector<uint16_t>& earlier) {
  std::vector<int> order;  // A block that comes twice cannot be claimed again.
  for (const uint16_t port : earlier) {
    if (port >= kLowestPort) order.push_back((port - kLowestPort) / kBlockPorts);
  }
  // A random start keeps a new run off the ports of one that has just ended, whose clients may still be calling.
  const auto start = static_cast<int>(std::random_device()() % kBlocks);
  for (int i = 0; i < kBlocks; ++i) order.push_back(start + i);
  for (size_t i = 0; i < order.size() && firsts_.size() < servers; ++i) {
    const int block = kLowestPort + order[i] % kBlocks * kBlockPorts;
    Descriptor claim = claim_block(block);
    if (!claim) continue;
    for (int first = block; first + ports_each <= block + kBlockPorts && firsts_.size() < servers;
         first += ports_each) {
      if (are_free(first, ports_each)) firsts_.push_back(static_cast<uint16_t>(first));
    }
    claims_.push_back(std::move(claim));
  }
  if (firsts_.size() < servers) throw Error("this machine has free ports for only {} servers", firsts_.size());
}

}  // namespace driftwell
