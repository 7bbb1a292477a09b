// How long the packets of a TCP connection wait in queues on their way. The kernel measures it, so a busy CPU at either
// end plays no part.
#pragma once

#include <optional>

#include "env/runtime.h"

namespace driftwell {

// By how much the present round trip exceeds the shortest. Empty unless something was acknowledged `within` this time.
std::optional<Duration> queueing_delay(int socket, Duration within);

// How many packets the connection has had to send again. A short queue that is full shows no delay, but drops packets.
uint32_t retransmissions(int socket);

// How much longer the connection stands still after two losses in a row than it would with empty queues.
Duration expected_stall(int socket);

struct TcpDelivery {
  uint64_t acknowledged_bytes = UINT64_MAX;  // A kernel that does not tell is taken to deliver everything at once.
  Duration shortest_round_trip{};            // Of the last five minutes.
  Duration present_round_trip{};
};
TcpDelivery delivery(int socket);

}  // namespace driftwell
