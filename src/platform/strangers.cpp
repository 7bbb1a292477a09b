#include "platform/strangers.h"

namespace driftwell {
namespace {

// OpenSSL makes room for the length that a greeting announces. With the longest, a connection took 225 kB.
constexpr uint64_t kBytesOfStranger = 256 << 10;
// One port's strangers may take one part in so many of the memory and of the files.
constexpr uint64_t kShareOfStrangers = 8;
constexpr size_t kMinStrangers = 16;  // A browser alone opens six connections.

}  // namespace

size_t room_for_strangers(uint64_t memory_bytes, size_t open_files) {
  return std::max<size_t>(kMinStrangers, std::min(memory_bytes / kBytesOfStranger, open_files) / kShareOfStrangers);
}

std::string origin_of(const boost::asio::ip::address& address) {
  constexpr size_t kNetworkBytes = 8;
  if (address.is_v4() || address.to_v6().is_v4_mapped()) return address.to_string();
  auto bytes = address.to_v6().to_bytes();
  std::fill(bytes.begin() + kNetworkBytes, bytes.end(), 0);
  return boost::asio::ip::address_v6(bytes).to_string();
}

}  // namespace driftwell
