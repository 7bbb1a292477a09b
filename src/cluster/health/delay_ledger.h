// The leader's account of who holds up the steps. Servers report the peers that keep them waiting. The ledger adds up
// for how long each accusation stands while steps are late, and forgets it slowly. Other delays are soon forgotten.
//
// One rule follows from it, for dead links, lossy links and stalling machines alike: a party is relieved of its work
// once it has cost the pool more time than a recovery would.
#pragma once

#include <vector>

#include "cluster/health/blame.h"
#include "env/runtime.h"

namespace driftwell {

// It lasts for one epoch.
class DelayLedger {
 public:
  explicit DelayLedger(Instant now) : ticked_(now) {}

  // Replaces the server's last report.
  void report(ServerId accuser, std::vector<ServerId> accused, Instant now, Duration suspicion_timeout);
  // The leader's loop has computed for this long since the last tick. It reads no answers and gives none meanwhile, and
  // any other leader would have the same work. So that time is not charged to the leader's links.
  void note_own_work(ServerId leader, Duration time);
  // `usual_step` is 0 if it is not known.
  void tick(Instant now, Duration suspicion_timeout, bool steps_are_late, const ServerPlaces& places,
            Duration usual_step = {});

  // The weights are in seconds.
  Evidence evidence() const;
  // Only the accusations that stand at this moment, each with the same weight.
  Evidence standing() const;
  // The party that is worth a recovery, if there is one.
  std::optional<Culprit> worth_relieving(const ServerPlaces& places, ServerId leader, Duration suspicion_timeout) const;

 private:
  struct Report {
    std::vector<ServerId> accused;
    Instant expires{};
  };

  std::map<ServerId, Report> reports_;
  Evidence costly_;  // From while steps were late.
  Evidence harmless_;
  std::map<Party, double> held_up_s_;  // For how long at least one link of the party has stalled while steps were late.
  Instant ticked_;
  ServerId leader_ = 0;
  Duration own_work_{};
  Duration usual_step_{};
  bool steps_are_late_ = false;
};

}  // namespace driftwell
