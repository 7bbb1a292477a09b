// The receiving half of a link and its stripes (bundle.h). It does no input or output.
//
// A link begins with plain pieces (frames.h). From its first report on, a sender puts all pieces into envelopes, which
// are numbered within their lane. Those may come by any connection, in any order and more than once. Each is opened
// exactly once, in the order of the numbers.
#pragma once

#include <map>
#include <optional>

#include "platform/network/frames.h"

namespace driftwell {

// Takes the place of a PieceHeader. What follows is whole pieces of one lane, or a Report.
struct EnvelopeHeader {
  uint8_t lane = 0;
  uint16_t unused = 0;
  PieceKind kind = PieceKind::envelope;
  uint32_t bytes = 0;
  uint64_t number = 0;
} __attribute__((packed));
static_assert(sizeof(EnvelopeHeader) == sizeof(PieceHeader));

// For each lane, the number of the first envelope that has not been opened.
using Receipt = std::array<uint64_t, kLanes>;

// What one end of a link tells the other about stripes. It travels on the link itself.
struct Report {
  uint64_t ticket = 0;  // Names the link in a call for a stripe.
  uint32_t need = 0;    // So many stripes would serve what this end sends,
  uint32_t grant = 0;   // and it has room for so many.
  Receipt receipt{};
};

Frame in_envelope(Lane lane, uint64_t number, Frame pieces);
Frame report_frame(const Report& report);

// How far the bytes of one connection have been read.
struct EnvelopeReader {
  bool is_stripe = false;
  Bytes header;   // Incomplete between pieces.
  Bytes content;  // Of an envelope or a report.
  size_t plain_bytes_left = 0;
};

class Gatherer {
 public:
  // Takes a connection's bytes, split anywhere. Throws DataError on nonsense, and is of no use after that.
  void feed(EnvelopeReader& reader, ByteView bytes, const Inbox::Deliver& deliver);

  const Receipt& receipt() const { return next_; }
  const std::optional<Report>& last_report() const { return last_report_; }
  // What has come of the packets that have not been delivered yet.
  size_t unfinished_bytes() const { return inbox_.unfinished_bytes() + early_bytes_; }
  bool take_question() { return inbox_.take_question(); }

 private:
  void begin_plain_piece(EnvelopeReader& reader, const Inbox::Deliver& deliver);
  void take_envelope(const EnvelopeHeader& header, Bytes content, const Inbox::Deliver& deliver);

  Inbox inbox_;
  Receipt next_{};
  std::array<std::map<uint64_t, Bytes>, kLanes> early_;
  size_t early_bytes_ = 0;
  std::optional<Report> last_report_;
};

}  // namespace driftwell
