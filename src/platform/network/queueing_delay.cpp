#include "platform/network/queueing_delay.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace driftwell {

// TCP probes for a lost tail after two round trips, sends it again after a timeout of about three, and doubles that.
Duration TcpDelivery::expected_stall() const {
  using namespace std::chrono_literals;
  constexpr int kRoundTrips = 10;
  constexpr Duration kLateAcknowledgement = 60ms;  // TCP may put one off for 40 ms, and that is no queue.
  constexpr Duration kLongest = 1500ms;            // A peer can make its round trips as long as it likes.
  return std::clamp<Duration>(kRoundTrips * (queueing_delay() + round_trip_spread - kLateAcknowledgement), {},
                              kLongest);
}

TcpDelivery measure_delivery(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_min_rtt == 0) return {};
  using std::chrono::microseconds;
  return {info.tcpi_bytes_acked,       microseconds(info.tcpi_min_rtt),
          microseconds(info.tcpi_rtt), microseconds(info.tcpi_rttvar),
          info.tcpi_total_retrans,     info.tcpi_snd_mss,
          info.tcpi_snd_cwnd,          info.tcpi_snd_ssthresh,
          microseconds(info.tcpi_rto)};
}

// A queue toward a single peer may be at that peer's end. So may those toward one lab, if the way to another is free.
bool is_own_end_congested(std::span<const LinkQueue> links, std::string_view own_lab) {
  const auto is_queued = [](const LinkQueue& link) { return link.is_in_use && link.is_full; };
  const auto queued = std::ranges::count_if(links, is_queued);
  if (queued < 2 || 2 * queued <= std::ranges::count_if(links, &LinkQueue::is_in_use)) return false;
  const std::string_view lab = std::ranges::find_if(links, is_queued)->lab;
  const auto is_queued_elsewhere = [&](const LinkQueue& link) { return is_queued(link) && link.lab != lab; };
  const auto is_a_free_way_out = [&](const LinkQueue& link) {
    return !link.is_full && link.lab != lab && link.lab != own_lab;
  };
  return lab == own_lab || std::ranges::any_of(links, is_queued_elsewhere) ||
         std::ranges::none_of(links, is_a_free_way_out);
}

}  // namespace driftwell
