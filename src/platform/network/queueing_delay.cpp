#include "platform/network/queueing_delay.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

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

// TCP probes for a lost tail after two round trips, sends it again after a timeout of about three, and doubles that.
Duration expected_stall(int socket) {
  using namespace std::chrono_literals;
  constexpr int kRoundTrips = 10;
  constexpr Duration kLateAcknowledgement = 60ms;  // TCP may put one off for 40 ms, and that is no queue.
  constexpr Duration kLongest = 1500ms;            // A peer can make its round trips as long as it likes.
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_min_rtt == 0) return {};
  const std::chrono::microseconds delay(int64_t{info.tcpi_rtt} + info.tcpi_rttvar - info.tcpi_min_rtt);
  return std::clamp<Duration>(kRoundTrips * (delay - kLateAcknowledgement), {}, kLongest);
}

TcpDelivery delivery(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_min_rtt == 0) return {};
  return {info.tcpi_bytes_acked, std::chrono::microseconds(info.tcpi_min_rtt),
          std::chrono::microseconds(info.tcpi_rtt)};
}

}  // namespace driftwell
