// The leader's list of the servers that compute for longer than a whole step usually takes. The pool then waits for
// their work, which the balancer deals with. That time must not be held against anybody's links or disk.
#pragma once

#include <map>

#include "base/ids.h"
#include "env/runtime.h"

namespace driftwell {

class Overwork {
 public:
  // The server is still at work on a step that has kept it `busy`.
  void take_report(ServerId server, Duration busy, Duration usual_step, Instant now, Duration suspicion_timeout);

  // By how much the work of any server but `except` has put off the next commit.
  Duration delay(Instant now, ServerId except = 0) const;
  // Whether the server has lately been so far behind that it is slow to handle its messages too.
  bool is_swamped(ServerId server, Instant now) const;

 private:
  struct Entry {
    Duration excess{};
    Instant delays_until{};
    Instant swamped_until{};
  };
  std::map<ServerId, Entry> entries_;
};

}  // namespace driftwell
