// Carries packets between the TUN devices of a local working day. bench/day/network.py starts it.
//
// The first line of its input describes the network in JSON. Each further line is a command: `count` prints one line of
// JSON with the totals so far, and `lift` ends all delays, losses and limits. It ends when its input does.

#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <ctime>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/errors.h"
#include "forwarder/network.h"

namespace driftwell::forwarder {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;

// The threads look at the devices this often. If they waited on them instead, a server's core would pay for waking a
// thread at almost every packet.
constexpr Span kTick = 200us;
// So that one busy device does not hold up the others of its thread. One packet that is written may release several.
constexpr int kMaxWritesATurn = 32, kMaxReadsATurn = 512;
// Lateness is counted in bins of this width. The last bin is open.
constexpr Span kBin = 100us;
constexpr size_t kBins = 10'000;

Moment now() { return std::chrono::steady_clock::now(); }

// One host's device, which only one thread serves.
class Port {
 public:
  Port(Network& network, size_t host, int device) : network_(network), host_(host), device_(device) {}

  // Returns whether work is left.
  bool take_turn() {
    const bool has_more_to_deliver = deliver();
    return collect() || has_more_to_deliver;
  }

  int64_t segments_in_bin(size_t bin) const { return lateness_[bin]; }

 private:
  // Most of the cost is the kernel's for each write, so the segments of a flow that are due together are merged.
  bool deliver() {
    const Moment moment = now();
    batch_.clear();
    while (batch_.size() < kMaxWritesATurn) {
      std::optional<Transit> next = network_.receive(host_, moment);
      if (!next) break;
      const auto last = std::find_if(batch_.rbegin(), batch_.rend(), [&](const Transit& earlier) {
        return earlier.packet.is_of_same_flow(next->packet);
      });
      if (last == batch_.rend() || !last->packet.merge(next->packet)) batch_.push_back(std::move(*next));
    }
    for (const Transit& transit : batch_) {
      const std::span bytes = transit.packet.bytes();
      const Span late = now() - transit.due + transit.unseen;
      const ssize_t written = write(device_, bytes.data(), bytes.size());
      DW_CHECK(written == std::ssize(bytes));
      lateness_[std::min<size_t>(late / kBin, kBins - 1)] += transit.packet.segments();
    }
    return batch_.size() == kMaxWritesATurn;
  }

  bool collect() {
    for (int i = 0; i < kMaxReadsATurn; ++i) {
      const ssize_t size = read(device_, buffer_.data(), buffer_.size());
      const Moment moment = now();
      if (size < 0) {
        DW_CHECK(errno == EAGAIN);
        last_empty_ = moment;
        return false;
      }
      std::optional<Packet> packet = Packet::parse(std::span(buffer_).first(size));
      if (packet) network_.send(host_, std::move(*packet), moment, moment - last_empty_);
    }
    return true;
  }

  Network& network_;
  const size_t host_;
  const int device_;
  Moment last_empty_ = now();
  std::vector<Transit> batch_;
  std::array<uint8_t, kMaxPacketBytes> buffer_;
  std::array<std::atomic<int64_t>, kBins> lateness_{};
};

// Without the right to real-time priority the thread still works, and its lateness shows the cost.
void claim_core(int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
  const sched_param priority{1};
  sched_setscheduler(0, SCHED_FIFO, &priority);
  prctl(PR_SET_TIMERSLACK, 1);
}

void serve(const std::stop_token& stop, int core, std::deque<Port>& ports, size_t first, size_t stride) {
  claim_core(core);
  while (!stop.stop_requested()) {
    const Moment next_tick = now() + kTick;
    bool is_behind = false;
    for (size_t i = first; i < ports.size(); i += stride) is_behind |= ports[i].take_turn();
    if (!is_behind) std::this_thread::sleep_until(next_tick);
  }
}

Span from_ms(double ms) { return Span(std::llround(1e6 * ms)); }

std::vector<HostSettings> read_hosts(const Json& description) {
  std::vector<HostSettings> hosts;
  for (const Json& host : description.at("hosts")) {
    hosts.push_back({host.at("address"), 1e6 * host.at("mbit_s").get<double>(), from_ms(host.at("queue_ms"))});
    for (const Json& route : host.at("routes")) {
      hosts.back().routes.push_back({from_ms(route.at("delay_ms")), route.at("loss")});
    }
  }
  return hosts;
}

Json totals(const Network& network, const std::deque<Port>& ports) {
  Json hosts = Json::array();
  std::vector<int64_t> lateness(kBins);
  for (size_t host = 0; host < ports.size(); ++host) {
    const HostCounts& counts = network.counts(host);
    hosts.push_back({{"sent", counts.sent.load()},
                     {"sent_bytes", counts.sent_bytes.load()},
                     {"lost", counts.lost.load()},
                     {"dropped", counts.dropped.load()}});
    for (size_t bin = 0; bin < kBins; ++bin) lateness[bin] += ports[host].segments_in_bin(bin);
  }
  return {{"hosts", hosts},
          {"lateness", lateness},
          {"bin_ms", std::chrono::duration<double, std::milli>(kBin).count()},
          {"cpu_s", static_cast<double>(std::clock()) / CLOCKS_PER_SEC},
          {"clock_s", std::chrono::duration<double>(now().time_since_epoch()).count()}};
}

void run() {
  std::string line;
  std::getline(std::cin, line);
  const Json description = Json::parse(line);
  Network network(read_hosts(description), description.at("seed"));
  std::deque<Port> ports;
  for (const Json& host : description.at("hosts")) ports.emplace_back(network, ports.size(), host.at("device"));

  const std::vector<int> cores = description.at("cores");
  std::vector<std::jthread> threads;
  for (size_t i = 0; i < cores.size(); ++i) threads.emplace_back(serve, cores[i], std::ref(ports), i, cores.size());

  while (std::getline(std::cin, line)) {
    if (line == "lift") {
      network.lift();
    } else {
      DW_CHECK(line == "count");
      std::cout << totals(network, ports) << std::endl;
    }
  }
}

}  // namespace
}  // namespace driftwell::forwarder

int main() { driftwell::forwarder::run(); }
