// What the kernel has measured on a TCP connection, and how long its packets thus wait in queues on their way. A busy
// CPU at either end plays no part.
#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "env/runtime.h"

namespace driftwell {

// It changes only while bytes are on their way.
struct TcpDelivery {
  uint64_t acknowledged_bytes = UINT64_MAX;  // A kernel that does not tell is taken to deliver everything at once.
  Duration shortest_round_trip{};            // Of the last five minutes.
  Duration present_round_trip{};
  Duration round_trip_spread{};
  // Packets that had to be sent again. A short queue that is full shows no delay, but drops packets.
  uint32_t retransmissions = 0;
  size_t segment_bytes = 0;
  size_t window_segments = 0;
  size_t threshold_segments = 0;  // Below this the window doubles in each round trip.
  Duration timeout{};

  bool is_known() const { return acknowledged_bytes != UINT64_MAX; }
  Duration queueing_delay() const { return present_round_trip - shortest_round_trip; }
  // How much longer the connection stands still after two losses in a row than it would with empty queues.
  Duration expected_stall() const;
};
TcpDelivery measure_delivery(int socket);
using DeliveryGauge = std::function<TcpDelivery(int socket)>;

struct LinkQueue {
  std::string_view lab;  // At the far end.
  bool is_in_use = false;
  bool is_full = false;  // When it was last in use.
};
// Whether the queues on a server's links are at its own end.
bool is_own_end_congested(std::span<const LinkQueue> links, std::string_view own_lab);

}  // namespace driftwell
