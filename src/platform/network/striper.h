// The sending half of a link and its stripes (bundle.h). It deals the pieces of an outbox to the connections, and reads
// no clock.
//
// Each connection gets what it can send at once, and then what it will send in its next round trip. The rest waits in
// the outbox, where urgent packets can pass it. All connections share one SendWindow, and the stripes also their
// server's StripeWindow.
//
// A piece on a stripe is kept until the peer's receipt covers it, and is sent again if its stripe is removed. So
// nothing is lost while the link itself lasts. A piece is also sent again if its connection stalls or has lost a
// packet.
#pragma once

#include <deque>

#include "platform/network/gatherer.h"
#include "platform/network/send_window.h"
#include "platform/network/stripe_window.h"

namespace driftwell {

// A TCP connection.
class Carrier {
 public:
  virtual ~Carrier() = default;
  virtual bool writable() const = 0;
  // Needs a writable connection. Returns the bytes sent, TLS's own included.
  virtual size_t write(Frame frame) = 0;
  // All such bytes so far.
  virtual uint64_t written() const = 0;
  virtual TcpDelivery measure() const = 0;
};

class Striper {
 public:
  Striper(Carrier& link, StripeWindow& shared);
  Striper(const Striper&) = delete;

  // To be called with the first report. From then on, pieces go into envelopes, and stripes may be added.
  void begin_numbering() { is_numbering_ = true; }
  void add(Carrier& stripe, Instant now);
  void remove(const Carrier& stripe, Instant now);
  void take_receipt(const Receipt& receipt);

  // Asks the kernel what has been delivered.
  void look(Instant now);
  // Writes `opening` on the link, which must then be writable. Takes at most about `most_bytes` from the lanes after
  // Lane::control. Returns the bytes sent.
  size_t send(Frame opening, Outbox& outbox, size_t most_bytes, Instant now);
  // Whether `send` should be called again within moments, even if the outbox is empty.
  bool is_watchful() const;

  // A stripe that has lost a packet is spared further pieces, since TCP would never again let its window grow quickly.
  bool is_spared(const Carrier& stripe) const { return track_of(stripe).state == State::spared; }
  // When the oldest piece on it that has no receipt was sent. Without one, since when it has been stalled, if it is.
  std::optional<Instant> unconfirmed_since(const Carrier& stripe) const;

  // In how many round trips any of the connections has lost packets.
  uint64_t setbacks() const { return setbacks_; }

  const SendWindow& window() const { return window_; }
  // Of all connections together.
  const TcpDelivery& delivery() const { return delivery_; }
  Instant last_acknowledgement() const { return last_acknowledgement_; }

 private:
  enum class State {
    sound,
    stalled,  // Until the kernel has delivered all that it holds.
    spared,
  };

  struct Piece {
    Lane lane;
    uint64_t number;
    Frame envelope;
    int sends = 0;
    uint64_t end = 0;  // Its connection has delivered it once this many bytes are acknowledged.
    Instant sent{};
  };

  // One connection.
  struct Track {
    Carrier* carrier;
    State state = State::sound;
    TcpDelivery delivery;
    uint64_t acknowledged = 0;
    uint64_t written_off = 0;  // The window does not wait for these bytes, since their pieces have gone another way.
    Instant next_look{};
    Instant waiting_since{};  // For the next acknowledgement.
    Instant last_write{};
    std::deque<Piece> pieces;  // In the order of their sending.
    Frame unwritten;           // These two are used only within `send`.
    size_t unwritten_bytes = 0;

    size_t outstanding() const { return carrier->written() - acknowledged; }
    uint64_t settled() const { return std::max(acknowledged, written_off); }
    size_t quota(bool with_next_round, Instant now) const;
  };

  Track& link() { return tracks_.front(); }
  const Track& track_of(const Carrier& stripe) const;
  Track& track_of(const Carrier& stripe) { return const_cast<Track&>(std::as_const(*this).track_of(stripe)); }
  bool can_use_stripes() const;
  bool is_confirmed(const Piece& piece) const { return piece.number < receipt_[static_cast<size_t>(piece.lane)]; }
  void look_at(Track& track, Instant now);
  void evacuate(Track& track);
  void note_written(Instant now);

  std::optional<Piece> cut(Outbox& outbox, Lane first, Lane last, size_t most_bytes);
  void put(Track& track, Piece piece, Instant now);
  void deal_to_link(Outbox& outbox, size_t room, Instant now);
  void deal(Track& track, size_t quota, Lane last, Outbox& outbox, size_t& room, Instant now);
  size_t write(Track& track, Instant now);

  StripeWindow& shared_;
  int64_t in_shared_ = 0;      // The outstanding bytes that it has been told of.
  std::vector<Track> tracks_;  // The link's is the first.
  std::deque<Piece> to_resend_;
  size_t unconfirmed_bytes_ = 0;  // Of the pieces in those two.
  bool is_numbering_ = false;
  std::array<uint64_t, kLanes> next_number_{};
  Receipt receipt_{};

  SendWindow window_;
  TcpDelivery delivery_;
  uint64_t written_by_removed_ = 0;
  uint32_t retransmissions_ = 0;
  uint64_t setbacks_ = 0;
  Instant next_setback_{};
  Instant last_acknowledgement_{};
};

}  // namespace driftwell
