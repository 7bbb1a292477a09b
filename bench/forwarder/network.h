// What happens to packets between hosts. It reads no clock and does no input or output.
//
// A packet queues for its sender's uplink, travels for its route's delay, on which each segment may be lost, and queues
// for its receiver's downlink. A full queue drops what arrives. The packets of one route keep their order.
#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <map>
#include <mutex>
#include <random>
#include <vector>

#include "forwarder/packet.h"

namespace driftwell::forwarder {

using Span = std::chrono::nanoseconds;
using Moment = std::chrono::steady_clock::time_point;

struct RouteSettings {
  Span delay{};
  double loss = 0;  // The chance for each segment, below 1.
};

struct HostSettings {
  uint32_t address = 0;
  double bits_per_s = 0;              // Of each of its two links. Zero means no limit.
  Span queue{};                       // A link's queue holds what the link sends in this time.
  std::vector<RouteSettings> routes;  // To each host, in the order of the hosts.
};

struct Transit {
  Packet packet;
  Moment due;
  Span unseen{};  // The longest that the packet can have waited before the network was told of it.
};

// Counts of segments, and of their bytes on the wire. Any thread may read them.
struct HostCounts {
  std::atomic<int64_t> sent = 0;
  std::atomic<int64_t> sent_bytes = 0;
  std::atomic<int64_t> lost = 0;
  std::atomic<int64_t> dropped = 0;  // By either of the host's queues.
};

// Calls for different hosts may run at the same time.
class Network {
 public:
  Network(const std::vector<HostSettings>& hosts, uint64_t seed);

  // A packet for an unknown address vanishes.
  void send(size_t host, Packet packet, Moment now, Span unseen = {});
  // The next packet that is due at that host by `now`.
  std::optional<Transit> receive(size_t host, Moment now);
  // From now on, packets are sent with no delay, loss or limit. Any thread may call this.
  void lift() { is_lifted_ = true; }

  const HostCounts& counts(size_t host) const { return hosts_[host].counts; }

 private:
  struct Route {
    RouteSettings settings;
    int64_t until_loss = 0;  // So many segments pass before the next is lost.
  };

  struct Host {
    HostSettings settings;
    std::map<uint32_t, std::pair<Host*, Route>> routes;  // By the receiver's address.
    std::mt19937_64 random;
    Moment uplink_free;
    Moment downlink_free;
    std::deque<Transit> in_downlink;
    HostCounts counts;

    std::mutex mutex;                         // Guards the next, to which other hosts add.
    std::multimap<Moment, Transit> arriving;  // By the time at which they reach the downlink.
  };

  bool pass_link(Host& host, Moment& link_free, Transit& transit) const;
  static int64_t draw_until_loss(Host& host, double loss);
  static void travel(Host& receiver, Transit transit);

  std::vector<Host> hosts_;
  std::atomic<bool> is_lifted_ = false;
};

}  // namespace driftwell::forwarder
