// One long-lived TCP connection between two servers, whichever of them dialled. After the TLS handshake the caller
// sends a pb::Greeting, with its length before it in four bytes, and the callee answers with its own. Frames (frames.h)
// follow. A stripe (bundle.h) is a Link too, whose caller puts a mark and a ticket before its greeting. A link is used
// only on the thread that runs its socket's context.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <memory>
#include <optional>

#include "platform/network/resolver.h"
#include "platform/network/stripe_budget.h"
#include "platform/network/striper.h"
#include "platform/trust/tls_session.h"
#include "proto/trust.pb.h"

namespace driftwell {

class Bundle;

class Link final : public Carrier, public std::enable_shared_from_this<Link> {
 public:
  using Socket = boost::asio::ip::tcp::socket;

  enum class Fault {
    nobody_listens,
    nonsense,  // The other side failed the handshake, or sent what no server would.
    hung_up,
    unreachable,
  };

  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_greeting(Link& link, const pb::Greeting& greeting) = 0;
    // What a welcome peer has sent. It may throw DataError.
    virtual void on_bytes(Link& link, ByteView bytes) = 0;
    virtual void on_writable(Link& link) = 0;
    // Not called after `close`.
    virtual void on_broken(Link& link, Fault fault, const std::string& why) = 0;
  };

  // Without `tls`, the bytes travel as they are.
  Link(Owner& owner, const Clock& clock, Socket socket, std::shared_ptr<SSL_CTX> tls, DeliveryGauge gauge);
  ~Link() override;
  void hand_to(Owner& owner) { owner_ = &owner; }

  // One of these three starts the link. `answer` is for a socket that was accepted.
  void dial(const Endpoints& endpoints, const pb::Greeting& greeting);
  void dial_stripe(const Link& of, uint64_t ticket, const pb::Greeting& greeting);
  void answer();

  bool dialled() const { return dialled_; }
  bool connected() const { return connected_; }
  bool greeting_sent() const { return greeting_sent_; }
  // What the other side proved in the TLS handshake. Throws DataError.
  Identity certified() const { return session_->peer(); }

  // Only a stripe has one.
  std::optional<uint64_t> ticket() const { return ticket_; }

  bool writable() const override { return !writing_ && !closed_; }
  uint64_t written() const override { return written_; }
  TcpDelivery measure() const override { return gauge_(descriptor()); }
  TcpPath path() const;
  void greet(const pb::Greeting& greeting);
  size_t write(Frame frame) override;
  void close();
  // Closes it, and discards what the kernel has not delivered yet.
  void abort();
  // Closes it, and tells the owner.
  void fail(Fault fault, const std::string& why);

  // Only what a welcome peer sends counts. Until then this is when the link was started.
  Instant last_read() const { return last_read_; }
  Instant last_write() const { return last_write_; }

  bool owes_beat = false;  // The peer has asked for one, and nothing has been written since.

  // For the owner's use.
  ServerId peer = 0;
  std::string origin;                // Where a call came from.
  std::string address;               // The one that the peer advertises.
  std::optional<Identity> identity;  // Set while the peer is welcome.
  std::unique_ptr<Bundle> bundle;    // Likewise, unless this is a stripe.
  Instant last_packet{};
  Instant between_packets{};  // The last tick at which no packet had come only in part.
  uint32_t retransmissions = 0;
  Instant lossy_until{};
  uint64_t written_by_last_tick = 0;
  // These two count only while they are later than `last_read`.
  Instant first_urgent_packet{};
  Instant doubted{};
  bool owes_question = false;

 private:
  int descriptor() const { return const_cast<Socket&>(socket_).native_handle(); }
  void begin(TlsSession::Side side);
  void shake_hands();
  void await_bytes();
  void read();
  void digest(ByteView bytes);
  void take_greeting(ByteView& bytes);
  size_t send(Frame frame);
  void flush();

  Owner* owner_;
  const Clock& clock_;
  Socket socket_;
  std::shared_ptr<SSL_CTX> tls_;
  DeliveryGauge gauge_;
  std::optional<TlsSession> session_;
  std::optional<pb::Greeting> opening_;  // A caller's, until the handshake lets it be sent.
  Bytes their_greeting_;                 // As far as it has come.
  std::optional<uint64_t> ticket_;
  Frame unsent_;  // Waits behind the write that is under way.
  uint64_t written_ = 0;
  bool dialled_ = false;
  bool connected_ = false;
  bool greeting_sent_ = false;
  bool greeted_ = false;
  bool writing_ = false;
  bool closed_ = false;
  Instant last_read_;
  Instant last_write_;
};

}  // namespace driftwell
