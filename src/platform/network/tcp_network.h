// The real network: one link for each pair of servers that talk, opened on demand and kept warm. A link is a TCP
// connection, with further ones beside it where bursts need them (bundle.h). One thread does all of the work,
// encryption included, so `send` only queues.
#pragma once

#include <memory>

#include "env/network.h"
#include "env/runtime.h"
#include "platform/address.h"
#include "platform/network/queueing_delay.h"
#include "platform/network/stripe_budget.h"
#include "platform/trust/credentials.h"

namespace driftwell {

// A refusal that goes on with an address. It is no reason to give up, as that server may just have died.
constexpr std::string_view kNameInUseAt = "its name is in use at ";

struct NetworkConfig {
  Address listen;                   // Port 0 for any free one.
  std::string advertised;           // Where others can call back.
  bool tls = true;                  // Without it, a peer is whoever it claims to be.
  uint64_t bytes_per_second = 0;    // The owner's limit on what is sent; 0 for none. Lane::control is never held back.
  size_t max_strangers = SIZE_MAX;  // Calls that are not welcome yet, if the server has room for only so many.
  size_t max_unfinished_bytes = SIZE_MAX;  // Of the packets that one lab has begun to send, over all of its links.
  size_t max_stripes = stripes::kMaxOfAServer;
  StripeRule stripe_rule = stripes_needed;
  DeliveryGauge gauge = measure_delivery;

  // Why this peer is not welcome, or nothing. Asked on the network's thread, of open links too. May be unset.
  std::function<std::string(const Identity&)> judge;
  // A peer has turned this server away. Runs on the loop, and may be unset.
  std::function<void(const std::string& why)> on_refused;
  // The last epoch in which this process has seen a commit, or 0. Asked on the network's thread.
  std::function<uint64_t()> last_epoch = [] { return 0; };
  // Another process runs under this one's name, and has the better right to it. Runs on the loop, and may be unset.
  std::function<void(const std::string& address)> on_namesake;
};

class TcpNetwork final : public Network {
 public:
  // Listens at once, or throws Error. Destroy it only once the loop has stopped.
  TcpNetwork(Clock& clock, const Credentials& credentials, NetworkConfig config);
  ~TcpNetwork() override;

  void set_address(ServerId server, const std::string& address) override;
  void send(ServerId to, Lane lane, Packet packet) override;
  void on_packet(Lane lane, std::function<void(ServerId from, Packet)> handler) override;
  void on_hangup(std::function<void(ServerId peer)> handler) override;
  uint64_t bytes_sent() const override;
  bool is_congested() const override;
  bool is_held_back() const override;
  std::map<ServerId, Duration> expected_stalls() const override;
  bool has_delivered(ServerId peer) const override;

  uint16_t port() const;
  size_t open_links() const;
  size_t open_stripes() const;
  uint64_t packets_dropped() const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace driftwell
