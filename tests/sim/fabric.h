// The network between all simulated servers: it delays, reorders, repeats and loses packets, and can be cut.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <set>

#include "env/network.h"
#include "tests/sim/contacts.h"
#include "tests/sim/runtime.h"

namespace driftwell::sim {

// The share of packets that each mishap befalls.
struct Weather {
  double lost = 0;
  double repeated = 0;
  double late = 0;  // By up to some seconds, so that others pass them.
};

class Fabric {
 public:
  // Nothing passes from any of `from` to any of `to`.
  struct Cut {
    std::set<ServerId> from;
    std::set<ServerId> to;
  };

  // One process's connection.
  class Port final : public Network {
   public:
    Port(Fabric& fabric, ServerId self, Runtime& runtime);
    ~Port() override;

    void set_address(ServerId server, const std::string& address) override;
    void send(ServerId to, Lane lane, Packet packet) override;
    void on_packet(Lane lane, std::function<void(ServerId, Packet)> handler) override;
    void on_hangup(std::function<void(ServerId)> handler) override { on_hangup_ = std::move(handler); }
    uint64_t bytes_sent() const override { return bytes_sent_; }
    bool has_delivered(ServerId peer) const override;

   private:
    friend Fabric;

    struct Peer {
      std::array<Instant, kLanes> last_arrival{};
      Instant in_doubt_until{};
    };
    void note_loss(ServerId peer);

    Fabric& fabric_;
    ServerId self_;
    Runtime& runtime_;
    absl::flat_hash_map<ServerId, Peer> known_;
    std::array<std::function<void(ServerId, Packet)>, kLanes> handlers_;
    std::function<void(ServerId)> on_hangup_;
    uint64_t bytes_sent_ = 0;
  };

  Fabric(Timeline& timeline, Duration between_labs) : timeline_(timeline), between_labs_(between_labs) {}

  void place(ServerId server, const std::string& lab, const std::string& address) { sites_[server] = {lab, address}; }
  // A server whose process is gone but whose machine is up refuses connections, and its peers notice.
  void set_refusing(ServerId server, bool refusing);

  // Returns a handle for `mend`.
  uint64_t cut(Cut cut);
  void mend(uint64_t handle);
  void mend_all();
  // TCP hides lost packets, but each loss stalls the connection until a retransmission gets through. This makes the
  // links between the two sides lose that share of their packets, in both directions. A share of 0 ends it.
  void set_loss(const std::set<ServerId>& side, const std::set<ServerId>& other_side, double share);
  // Every packet between this lab and another takes so much longer.
  void set_lag(const std::string& lab, Duration lag) { lags_[lab] = lag; }
  bool passes(ServerId from, ServerId to) const;
  Duration latency(ServerId from, ServerId to);
  void arrive(ServerId from, ServerId to, Lane lane, Packet packet);

  Weather weather;
  // Until then, other traffic leaves so little of every link that a packet on the background lane takes seconds.
  Instant background_is_slow_until{};
  std::optional<Contacts> contacts;  // Without it, first contact is as quick as any.
  // How long a server takes to send or to receive a packet. May be unset.
  std::function<Duration(ServerId, Lane, const Packet&)> handling_time;
  // Sees each packet as it arrives, and may change it. May be unset.
  std::function<void(ServerId from, ServerId to, Lane, Packet&)> tap;

 private:
  struct Site {
    std::string lab;
    std::string address;
    Port* port = nullptr;
    bool refusing = false;
  };

  struct LossyLink {
    double share = 0;
    Instant stalled_until{};  // What was sent before this waits behind a retransmission,
    Instant batch_leaves{};   // and then leaves together.
  };

  Instant departure_despite_losses(ServerId from, ServerId to, size_t bytes);
  void count_links(const Cut& cut, int change);
  void hint_hangup(ServerId gone, ServerId to);

  Timeline& timeline_;
  Duration between_labs_;
  std::map<ServerId, Site> sites_;
  std::map<uint64_t, Cut> cuts_;
  absl::flat_hash_map<uint64_t, int> cuts_by_link_;
  absl::flat_hash_map<uint64_t, LossyLink> lossy_links_;
  std::map<std::string, Duration> lags_;
  uint64_t next_handle_ = 0;
};

}  // namespace driftwell::sim
