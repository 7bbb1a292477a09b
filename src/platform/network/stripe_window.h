// How many bytes all of a server's stripes (bundle.h) together may have on their way.
//
// TCP controls each connection by itself, and the first windows of a hundred can overflow an uplink's queue. So the
// stripes also share one congestion window, as in RFC 3124. It shrinks whenever a queue overflows, and grows only while
// the server has lately lost under one packet in a thousand. On a congested uplink it thus closes, and the server is
// left with one connection to each peer.
#pragma once

#include "env/network.h"
#include "platform/network/params.h"

namespace driftwell {

class StripeWindow {
 public:
  void note_outstanding(int64_t change, Instant now);
  // These two count the links' own bytes and packets too.
  void note_delivered(uint64_t bytes, Instant now);
  void note_lost(uint64_t packets, Instant now);

  // Once it has closed, it stays so until it has grown enough to be worth new stripes.
  bool is_open() const { return is_open_; }
  // The last quarter is kept for what a step or a person is waiting for.
  bool has_room(Lane lane) const { return outstanding_ < (lane <= Lane::query ? size_ : size_ / 4 * 3); }

 private:
  int64_t size_ = stripes::kFirstSharedBytes;
  int64_t outstanding_ = 0;
  bool is_open_ = true;
  Instant last_needed_{};
  uint64_t debt_bytes_ = 0;  // To be delivered before it grows again.
  uint64_t debt_limit_ = stripes::kFirstDebtLimit;
  bool has_grown_ = false;  // Since the last overflow.
  Instant losses_end_{};    // Those until then count as one overflow.
  uint64_t losses_ = 0;
};

}  // namespace driftwell
