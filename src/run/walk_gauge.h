// Estimates when this server will be through its present force pass, and the work that follows it.
#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "gravity/force_pass.h"
#include "run/hedge_params.h"

namespace driftwell {

// All times count from now.
struct Outlook {
  double pace_s = 0;  // For one unit of cost.
  double end_s = 0;   // Until it can publish its next tree, for which everyone waits.
  double step_s = 0;  // Of all its work from one tree to the next.
};

class WalkGauge {
 public:
  struct Slice {
    SliceId id = 0;
    double count = 0;
    double cost = 0;  // Of its whole walk, judged by the last pass.
    double done = 0;
    double arrivals = 0;

    double left() const { return done < cost ? cost - done : 0; }
    double cost_of_delegating() const { return kCostOfDelegating * count + kCostOfSendingAnArrival * arrivals; }
  };

  void set_arrivals(std::map<SliceId, uint64_t> arrivals) { arrivals_ = std::move(arrivals); }
  // A turn of the walk over these slices has taken this long.
  void add_turn(const std::vector<SliceId>& slices, const ForcePass::Progress& progress, double busy_s);
  // The slices have cost this much in all, whoever walked them.
  void end_walk(const std::vector<double>& costs);
  void publish_tree() { rest_ = 0; }

  // Empty between walks.
  const std::vector<Slice>& slices() const { return slices_; }
  // Of the present or the last walk.
  double cost() const { return cost_; }
  double share_done() const { return cost_ > 0 ? 1 - left() / cost_ : 0; }
  // If nobody helps.
  Outlook outlook() const;
  // How much longer the walks since the last call would have taken without help.
  double take_spared_s();

 private:
  double left() const;

  std::vector<Slice> slices_;
  std::map<SliceId, uint64_t> arrivals_;
  std::map<SliceId, double> costs_of_one_;           // What a particle cost in the last pass, by slice,
  double mean_cost_of_one_ = kUsualCostOfAParticle;  // and in all.
  double cost_ = 0;
  double count_ = 0;
  double rest_ = 0;  // The cost of the kick, the drift and the next tree, until that is published.

  double work_ = 0;  // Of this walk, with its messages.
  double busy_s_ = 0;
  double recent_work_ = 0;  // These two fade together.
  double recent_s_ = 0;
  double spared_s_ = 0;
};

}  // namespace driftwell
