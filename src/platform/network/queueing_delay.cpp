#include "platform/network/queueing_delay.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace driftwell {

std::optional<Duration> queueing_delay(int socket, Duration within) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_min_rtt == 0) return std::nullopt;
  if (std::chrono::milliseconds(info.tcpi_last_ack_recv) > within) return std::nullopt;
  return std::chrono::microseconds(info.tcpi_rtt) - std::chrono::microseconds(info.tcpi_min_rtt);
}

uint32_t retransmissions(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  return ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 ? info.tcpi_total_retrans : 0;
}

Delivery delivery(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_min_rtt == 0) return {};
  return {info.tcpi_bytes_acked, std::chrono::microseconds(info.tcpi_min_rtt)};
}

}  // namespace driftwell
