// For tests that run real TCP connections under a virtual clock. The kernel keeps real time: it puts off
// acknowledgements, paces its packets and sends some again, all the more on crowded cores. These aids keep that from
// showing in virtual time.
#pragma once

#include <sys/ioctl.h>

#include <boost/asio/ip/tcp.hpp>
#include <filesystem>
#include <thread>

#include "platform/network/queueing_delay.h"

namespace driftwell {

struct ManualClock final : Clock {
  Instant now() const override { return time; }
  void after(Duration, Task) override {}

  Instant time = std::chrono::hours(1);
};

// Stands in for `measure_delivery`, on a steady path without losses. Only the count of bytes is the kernel's.
inline TcpDelivery measure_steady_path(int socket) {
  using namespace std::chrono_literals;
  return {.acknowledged_bytes = measure_delivery(socket).acknowledged_bytes,
          .shortest_round_trip = 50us,
          .present_round_trip = 50us,
          .segment_bytes = 65'000,
          .window_segments = 10,
          .threshold_segments = SIZE_MAX,
          .timeout = 200ms};
}

// Whether the kernel will yet do something for this descriptor without being asked: finish a call, or deliver bytes for
// which the peer has room.
inline bool is_under_way(int descriptor) {
  constexpr size_t kPeersWindowAt = 228;  // Of tcpi_snd_wnd, which the C library's tcp_info lacks.
  struct {
    tcp_info head;
    std::array<char, kPeersWindowAt - sizeof(tcp_info)> skipped;
    uint32_t peers_window;
  } info{};
  socklen_t size = sizeof info;
  if (::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return false;
  if (info.head.tcpi_state != TCP_ESTABLISHED) return info.head.tcpi_state == TCP_SYN_SENT;
  const int on = 1;
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);  // Sends an acknowledgement that was put off.
  int unacknowledged = 0;
  ::ioctl(descriptor, TIOCOUTQ, &unacknowledged);
  return unacknowledged > 0 && info.peers_window >= info.head.tcpi_snd_mss;
}

// Waits until nothing is under way on any connection of this process. Call it before the virtual clock moves.
inline void await_kernel() {
  for (;; std::this_thread::sleep_for(std::chrono::microseconds(100))) {
    bool is_busy = false;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      is_busy |= is_under_way(std::stoi(entry.path().filename()));
    }
    if (!is_busy) return;
  }
}

// A free port that the kernel gives to nobody else. The test's own server may listen on it, and calls are refused while
// none does.
class HeldPort {
 public:
  HeldPort() {
    socket_.set_option(boost::asio::socket_base::reuse_address(true));
    socket_.bind({boost::asio::ip::address_v4::loopback(), 0});
  }
  uint16_t number() const { return socket_.local_endpoint().port(); }

 private:
  boost::asio::io_context context_;
  boost::asio::ip::tcp::socket socket_{context_, boost::asio::ip::tcp::v4()};
};

}  // namespace driftwell
