// Finds the server or lab whose links are so slow that the steps spend most of their time waiting for them.
//
// Such links never stall, so the DelayLedger hears nothing of them, and after a few steps they no longer make a step
// late, since slow steps have become the usual ones. This class therefore compares links with each other, and not with
// the past. With each step, every server reports the links on which its messages were overdue for longest.
//
// The steps are judged in stretches. A stretch counts against a party if all of these hold:
// - One of its links had overdue messages for a large part of the time.
// - No server was busy for most of the time. Otherwise the messages may just have waited for a slow CPU.
// - Every link between other servers did far better. Otherwise the steps would be no faster without the party.
// It takes several stretches, so that a hiccup or one large move of particles is never enough. The class has no clock.
#pragma once

#include "cluster/health/blame.h"
#include "env/runtime.h"
#include "proto/pool.pb.h"

namespace driftwell {

// It outlasts epochs, which are short while runs take turns.
class SlowLinks {
 public:
  struct Finding {
    Culprit culprit;
    Duration held_up{};  // The length of the stretches that counted against it.
  };

  // Takes the whole pool's costs of a step, which was stored `interval` after the one before.
  std::optional<Finding> take_step(const pb::Costs& costs, Duration interval, const ServerPlaces& places,
                                   Duration suspicion_timeout);

 private:
  struct Stretch {
    Duration length{};
    double busy_s = 0;  // Of each step's slowest server.
    Evidence overdue_s;
  };

  static std::optional<Culprit> judge(const Stretch& stretch, const ServerPlaces& places);

  Stretch stretch_;
  // The lengths of the stretches that count against each party. Each stretch that does not cancels the oldest one.
  std::map<Party, std::vector<Duration>> counted_;
};

}  // namespace driftwell
