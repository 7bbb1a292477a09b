// Tells whether this server is *late*: so far behind the pool's mean server that the pool will probably wait for it.
//
// All servers begin their walks together, when the top of the tree comes. So a server can judge itself while it walks,
// from the part of its walk that it has done. Its last step would tell far less (journal/decisions/the-last-server.md).
#pragma once

#include <optional>

#include "env/runtime.h"

namespace driftwell {

class Pace {
 public:
  // The mean server's seconds in a recent leapfrog step. Until they are known, this server is never late.
  struct Mean {
    double walk_s = 0;
    double busy_s = 0;
  };
  void compare_with(Mean mean) { mean_ = mean; }

  void begin_walk(Instant now, uint64_t particles);
  // A stretch of the walk of this cost has taken this long.
  void walked(double cost, double busy_s);
  void end_walk();

  // The verdict on a walk lasts until the next begins, since the pool also waits for the kick, the drift and the tree.
  bool is_late(Instant now) const;

 private:
  struct Walk {
    Instant began{};
    double particles = 0;
    double cost = 0;
    double busy_s = 0;
  };

  std::optional<Mean> mean_;
  Walk walk_;
  double cost_of_a_particle_ = 0;  // In the last walk that ended.
};

}  // namespace driftwell
