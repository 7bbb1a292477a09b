// Where all the particles are at the end of a round, and what follows from that for the migration of the next. Every
// worker derives the same from the same inputs, so that senders and receivers agree without writing to each other.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "run/layout.h"

namespace driftwell {

// What one worker expects of a round.
struct Forecast {
  std::set<ServerId> senders;         // Each of these sends it one batch of migrants, which may be empty.
  std::set<ServerId> receivers;       // Each of these expects one from it.
  std::vector<RangeForecast> ranges;  // For each range, once all migrants have arrived.
};

class Distribution {
 public:
  // Takes one state from each of the layout's workers, in any order. Throws DataError.
  Distribution(SharedLayout layout, const std::vector<pb::DomainState>& states);

  uint64_t count() const;
  // All particles are with their owners, and every owner has built its tree. Otherwise the round must be repeated.
  bool is_complete() const { return has_all_trees_ && unexpected_.empty(); }

  // Each worker's DomainState::black_holes.
  std::vector<Bytes> black_holes() const;

  // For a repeat of the round. This forecast is exact. It has no receivers, as all batches are under way already.
  Forecast for_repeat(ServerId self) const;
  // For the first round of the next leapfrog step, under the plan `next`. It may prove wrong.
  Forecast for_next_step(const Layout& next, ServerId self) const;
  // The same particles, after the opening of an epoch has given their slices to the owners in that plan.
  Distribution reopened(std::shared_ptr<const Plan> plan) const;

 private:
  // What is kept of a DomainState. Every server has those of all others, for several steps.
  struct Domain {
    std::vector<uint32_t> reach;
    Bytes black_holes;
  };

  const Domain& domain_of(ServerId worker) const;

  SharedLayout layout_;
  std::shared_ptr<const Plan> present_plan_;               // It says who has the slices now.
  std::vector<Domain> domains_;                            // For each worker.
  std::vector<std::pair<ServerId, uint32_t>> unexpected_;  // The senders of such migrants, and their ranges.
  bool has_all_trees_ = true;
  std::vector<uint64_t> counts_;  // For each range, with the migrants that are on their way to it.
};

using SharedDistribution = std::shared_ptr<const Distribution>;

}  // namespace driftwell
