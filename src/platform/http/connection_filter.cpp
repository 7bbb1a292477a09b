#include "platform/http/connection_filter.h"

#include <linux/filter.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/endian/conversion.hpp>

namespace driftwell {
namespace {

// The filter sees a packet from its TCP header on, and reaches the IP header through a special offset.
constexpr uint32_t kTcpFlags = 13;
constexpr auto kIpHeader = static_cast<uint32_t>(SKF_NET_OFF);
constexpr uint32_t kIpv4Source = kIpHeader + 12, kIpv6Source = kIpHeader + 8;
constexpr sock_filter kPass = BPF_STMT(BPF_RET | BPF_K, UINT32_MAX);
constexpr sock_filter kDrop = BPF_STMT(BPF_RET | BPF_K, 0);

// The bits `mask` of the `size` bytes at `offset` must equal `value`.
struct Condition {
  uint16_t size = BPF_W;
  uint32_t offset = 0;
  uint32_t value = 0;
  uint32_t mask = UINT32_MAX;
};

std::vector<Condition> conditions_for(boost::asio::ip::address address) {
  if (address.is_v6() && address.to_v6().is_v4_mapped()) {
    address = boost::asio::ip::make_address_v4(boost::asio::ip::v4_mapped, address.to_v6());
  }
  const auto version = [](uint32_t number) { return Condition{BPF_B, kIpHeader, number << 4, 0xF0}; };
  if (address.is_v4()) return {version(4), {BPF_W, kIpv4Source, address.to_v4().to_uint()}};
  const auto bytes = address.to_v6().to_bytes();
  return {version(6),
          {BPF_W, kIpv6Source, boost::endian::load_big_u32(bytes.data())},
          {BPF_W, kIpv6Source + 4, boost::endian::load_big_u32(bytes.data() + 4)}};
}

// Appends code that gives the verdict if all conditions hold, and otherwise goes on.
void add_rule(std::vector<sock_filter>& program, const std::vector<Condition>& conditions, sock_filter verdict) {
  constexpr size_t kCodeOfCondition = 3;
  size_t left = conditions.size();
  for (const Condition& condition : conditions) {
    const auto to_next_rule = static_cast<uint8_t>(kCodeOfCondition * --left + 1);
    program.push_back({static_cast<uint16_t>(BPF_LD | condition.size | BPF_ABS), 0, 0, condition.offset});
    program.push_back({BPF_ALU | BPF_AND | BPF_K, 0, 0, condition.mask});
    program.push_back({BPF_JMP | BPF_JEQ | BPF_K, 0, to_next_rule, condition.value});
  }
  program.push_back(verdict);
}

}  // namespace

void drop_new_connections(int listening_socket, const std::vector<boost::asio::ip::address>& from) {
  // An accepted connection inherits the filter, so only the packet that opens a connection may be dropped.
  std::vector<sock_filter> program;
  add_rule(program, {{BPF_B, kTcpFlags, 0, TH_SYN}}, kPass);
  for (const auto& address : from) add_rule(program, conditions_for(address), kDrop);
  program.push_back(kPass);
  const sock_fprog filter{static_cast<uint16_t>(program.size()), program.data()};
  // An old list must not stay in force.
  if (from.empty() || ::setsockopt(listening_socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) != 0) {
    const int unused = 0;
    ::setsockopt(listening_socket, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused);
  }
}

}  // namespace driftwell
