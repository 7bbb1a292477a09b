// How many bytes all of a server's stripes (bundle.h) together may have on their way.
//
// TCP controls each connection by itself, and the first windows of a hundred can overflow an uplink's queue. So the
// stripes also share one congestion window, as in RFC 3124. It grows with what is delivered and shrinks with what is
// lost, by the links too. Where more than one packet in a thousand is lost it closes, and the server is left with one
// connection to each peer.
#pragma once

#include "env/network.h"
#include "platform/network/params.h"

namespace driftwell {

class StripeWindow {
 public:
  void note_outstanding(int64_t change, Instant now);
  void note_delivered(uint64_t bytes, Instant now);
  void note_lost(uint64_t packets, Instant now);

  bool is_open() const { return size_ > 0; }
  // The last quarter is kept for what a step or a person is waiting for.
  bool has_room(Lane lane) const { return outstanding_ < (lane <= Lane::query ? size_ : size_ / 4 * 3); }
  // It has been closed for so long that stripes are not worth keeping.
  bool is_congested() const { return is_congested_; }

 private:
  int64_t size_ = stripes::kFirstWindowBytes;  // Below zero it is a debt.
  int64_t outstanding_ = 0;
  bool is_congested_ = false;
  Instant last_needed_{};
  Instant overflow_ends_{};
  int64_t least_in_overflow_ = 0;
};

}  // namespace driftwell
