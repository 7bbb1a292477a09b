// Keeps a working link to each peer that is being sent to, and feeds it from that peer's outbox. All of it runs on the
// network's thread.
//
// TCP alone is too slow to recover: after a partition of 30 s, a connection may wait nearly as long again before it
// retransmits. So when urgent packets bring no answer, the peer is asked for a beat, and if none comes, a new link is
// dialled beside the old one. That is kept for a while, so that nothing is lost if the peer was only slow.
#pragma once

#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <mutex>
#include <set>
#include <unordered_map>

#include "platform/network/bundle.h"
#include "platform/network/tcp_network.h"

namespace driftwell {

class ConnectionPool final : Link::Owner, Bundle::Owner {
 public:
  static constexpr Duration kTick = std::chrono::milliseconds(100);

  struct Events {
    std::function<void(ServerId from, Lane, Packet)> packet;
    std::function<void(ServerId peer)> hangup;
    std::function<void(const std::string& why)> refused;
    std::function<void(const std::string& address)> namesake;
  };
  // May be read from any thread.
  struct Counters {
    std::atomic<uint64_t> bytes_sent = 0;
    std::atomic<uint64_t> packets_dropped = 0;
    std::atomic<size_t> open_links = 0;
    std::atomic<size_t> open_stripes = 0;
    std::atomic<bool> is_congested = false;
    std::atomic<bool> is_held_back = false;
    std::mutex mutex;  // For the rest.
    std::map<ServerId, Duration> expected_stalls;
    std::vector<ServerId> delivered;  // Rising. See Network::has_delivered.
  };

  // Listens at once, or throws Error.
  ConnectionPool(const Clock& clock, const Credentials& credentials, const NetworkConfig& config,
                 const std::shared_ptr<boost::asio::io_context>& context, Events events, Counters& counters);
  ~ConnectionPool() override;

  uint16_t port() const { return port_; }

  void set_address(ServerId server, const std::string& address);
  void enqueue(ServerId to, Lane lane, Packet packet);
  // Starts to send what was enqueued.
  void flush();
  void tick();

 private:
  struct Peer {
    ServerId id = 0;
    Outbox outbox;
    Link* link = nullptr;  // The one that is sent on.
    // The patient one allows for a slow first contact. The hasty one is for the moment when a partition heals.
    Link* patient = nullptr;
    Link* hasty = nullptr;
    Instant wanted_until{};
    Instant next_hangup{};
    Instant next_dial{};
    Instant may_have_lost_until{};
    bool was_reached = false;
    int hangups = 0;      // In a row, on calls that it had not greeted yet.
    bool gone = false;    // Its port is closed, or who answers there will not do.
    std::string trouble;  // As last logged.

    void forget_attempt(const Link& attempt) {
      if (patient == &attempt) patient = nullptr;
      if (hasty == &attempt) hasty = nullptr;
    }
  };

  void on_greeting(Link& link, const pb::Greeting& greeting) override;
  void on_bytes(Link& link, ByteView bytes) override;
  void on_writable(Link& link) override;
  void on_broken(Link& link, Link::Fault fault, const std::string& why) override;
  void on_packet(Link& link, Lane lane, Packet packet) override;
  void on_stripes_changed(Link& link) override { pump(link); }
  std::optional<Identity> identify_stripe(const Link& link, const Link& stripe, const pb::Greeting& greeting) override;

  void listen();
  void accept_next();
  void make_room_for_caller();
  std::shared_ptr<Link> make_link(Link::Socket socket);
  Link& add_link(Link::Socket socket);
  pb::Greeting greeting_with_references() const;
  Identity identify(const Link& link, const pb::Greeting& greeting) const;
  void turn_away(Link& link, const std::string& name, const std::string& why);
  void refuse(Link& link, const std::string& why);
  std::string other_address_of(ServerId id, const std::string& address) const;
  void call_namesake(const std::string& address);
  void meet_namesake(const Link& link, const Identity& identity, const pb::Greeting& greeting);
  void call_own_address();
  void hear_own_address(Link& link, const Identity& identity, const pb::Greeting& greeting);
  void adopt(Peer& peer, Link& link);
  void retire(Link& link);
  void take_stripe(Link& stripe, const pb::Greeting& greeting);
  void tend_stripes();

  Peer& peer_of(ServerId id);
  void doubt(Link& link);
  void note_loss(Peer& peer);
  bool fresh(const Link* link) const;
  void pump(Peer& peer);
  void pump(Link& link);
  void await_room(Link& link);
  void tend(Link& link);
  void review(Link& link);
  void limit_unfinished_packets();
  void watch_queues();
  void publish_state_of_links();
  void tend(Peer& peer);
  void keep_dialling(Peer& peer);
  Link* dial(Peer& peer);
  void stop_dialling(Peer& peer);
  void dial_failed(Peer& peer, Link::Fault fault, const std::string& why);
  void rebuff(Peer& peer, const std::string& why);
  void report(Peer& peer, const std::string& trouble);

  const Clock& clock_;
  const Credentials& credentials_;
  const NetworkConfig& config_;
  Events events_;
  Counters& counters_;
  pb::Greeting greeting_;
  Resolver resolver_;
  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer room_timer_;
  uint16_t port_ = 0;
  bool accepting_ = false;
  std::optional<uint64_t> yielded_at_epoch_;  // Set once this process has given its name up.
  Link* own_address_call_ = nullptr;
  bool has_taken_own_call_ = false;  // Since that was dialled.
  bool was_reached_at_own_address_ = false;
  Instant next_own_address_call_{};

  StripeWindow stripe_window_;
  std::unordered_map<ServerId, std::string> addresses_;
  std::map<ServerId, Peer> peers_;  // Those that are talked to.
  std::map<Link*, std::shared_ptr<Link>> links_;
  std::set<ServerId> unflushed_;
  std::set<Link*> awaiting_room_;  // Their send windows are full, or their stripes are being watched.
  Outbox no_packets_;              // For links that are no longer sent on.
  DialAllowance stripe_dials_;
  Instant last_tick_;
  Instant awake_since_{};  // Silence means nothing while this process itself is paused.
  Instant next_review_{};
  Instant next_warning_{};
  bool has_held_back_ = false;  // Since the last tick.
  Instant sending_bulk_until_{};
  uint64_t bytes_sent_by_last_tick_ = 0;
  double allowance_bytes_ = 0;
  ServerId first_served_ = 0;
};

}  // namespace driftwell
