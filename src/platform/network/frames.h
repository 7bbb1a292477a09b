// Cuts packets into frames of bounded size, most urgent lane first, and puts them together again. A frame is a run of
// pieces: a PieceHeader, then the next bytes of one lane's current packet, head before body.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "env/network.h"
#include "env/runtime.h"

namespace driftwell {

// The longest that an urgent packet waits behind another: 2 ms at a gigabit.
constexpr size_t kFrameBytes = 256 << 10;
constexpr size_t kMaxPacketBytes = size_t{1} << 31;

enum class PieceKind : uint8_t {
  bytes,
  beat,      // It has no bytes, and only shows that the link works.
  question,  // A beat that asks for one.
  envelope,  // These two are for the Gatherer, and never reach an Inbox.
  report,
};

struct PieceHeader {
  uint8_t lane = 0;
  uint8_t first = 0;  // Starts a packet, and abandons any that was unfinished on this lane.
  uint8_t has_body = 0;
  PieceKind kind = PieceKind::bytes;
  uint32_t bytes = 0;
  uint32_t head_bytes = 0;  // Of the whole packet.
  uint32_t body_bytes = 0;
};

// Bytes that stay valid while `owner` is held.
struct FramePart {
  ByteView bytes;
  SharedBytes owner;
};
using Frame = std::vector<FramePart>;

FramePart part_of(Bytes bytes);
size_t size_of(const Frame& frame);
Frame beat_frame(bool is_question);

// Moves bytes from the front of `from` until `to` has `full` of them, and returns whether it has.
bool fill(Bytes& to, size_t full, ByteView& from);

// What waits to be sent to one peer.
class Outbox {
 public:
  // Returns false, and drops the packet, if it is too large or too much is waiting on its lane.
  bool push(Lane lane, Packet packet, Instant now);
  // Of the lanes up to `last`.
  bool empty(Lane last = Lane::background) const;
  std::optional<Lane> first_waiting(Lane first, Lane last) const;
  size_t waiting_bytes(Lane lane) const;
  size_t waiting_bytes() const;

  // Takes at most so many bytes, from the lanes between `first` and `last`. Large bodies are not copied.
  Frame next_frame(Lane last = Lane::background, size_t most_bytes = kFrameBytes, Lane first = Lane::control);
  // Starts half-sent packets afresh, for a new connection.
  void rewind();
  bool has_older_than(Instant time) const;
  // Returns how many were dropped.
  size_t drop_older_than(Instant time);

 private:
  struct Waiting {
    SharedBytes head;
    SharedBytes body;
    Instant since;

    size_t size() const { return head->size() + (body ? body->size() : 0); }
  };
  struct Line {
    std::deque<Waiting> packets;
    size_t bytes = 0;
    size_t sent = 0;  // Of the first packet.

    void pop();
  };

  std::array<Line, kLanes> lanes_;
};

// What has arrived on one link.
class Inbox {
 public:
  using Deliver = std::function<void(Lane, Packet)>;

  // Takes the frames' bytes, split anywhere. Throws DataError on nonsense, and is of no use after that.
  void feed(ByteView bytes, const Deliver& deliver);
  // What has come of the packets that are not whole yet.
  size_t unfinished_bytes() const;
  bool is_between_pieces() const { return header_.empty(); }
  // Whether a question has come since the last call.
  bool take_question() { return std::exchange(is_asked_, false); }

 private:
  struct Partial {
    Bytes head;
    Bytes body;
    PieceHeader first;

    size_t missing() const { return size_t{first.head_bytes} + first.body_bytes - head.size() - body.size(); }
  };

  void begin_piece();

  Bytes header_;       // Incomplete between pieces.
  PieceHeader piece_;  // `bytes` counts down.
  std::array<Partial, kLanes> lanes_;
  bool is_asked_ = false;
};

}  // namespace driftwell
