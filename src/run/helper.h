// Hedged walks, on the backup's side. Once a worker knows its pace in a step, it offers to walk its hot slices for
// their owners (hedger.h). If one asks, it takes a copy of the slice through the step as a *hedged walk*, which builds
// its own tree and fetches cells as any worker does. Then it sends the kicks back. It has one hedged walk at a time,
// and declines a slice that it could not deliver in time, or that would make it late itself.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "run/job.h"
#include "run/run_context.h"

namespace driftwell {

class Helper {
 public:
  Helper(RunContext& context, const Clock& clock, Hedging mode, double audit_share, uint64_t seed)
      : context_(context), clock_(clock), mode_(mode), audit_share_(audit_share), random_(seed) {}

  // This server's own walk begins, so every owner has finished the one before. Others may walk until its next begins.
  void begin(SharedAssignment assignment, Round round);
  void take_echo(ServerId from, Instant sent);

  // Takes requests and cells from the inbox, and makes the offers that are due.
  std::optional<Job> next_job();

 private:
  enum class Offered { nothing, while_walking, after_walking };
  struct Request {
    ServerId owner;
    std::shared_ptr<const pb::WalkRequest> terms;
    Instant came;
  };

  std::map<ServerId, std::vector<SliceId>> hot_slices_by_owner() const;
  bool is_worth_offering() const;
  void ping();
  void offer();
  void take_requests();
  void decline_what_would_be_late();
  void answer(const Request& request, pb::WalkResult result = {});
  std::optional<Job> begin_hedged_walk();
  std::optional<Job> advance_hedged_walk();
  void take(HedgedWalkTurn turn);

  RunContext& context_;
  const Clock& clock_;
  const Hedging mode_;
  const double audit_share_;
  std::mt19937_64 random_;
  std::map<ServerId, double> round_trips_s_;
  uint64_t passes_ = 0;

  SharedAssignment assignment_;  // Null until the first walk.
  Round round_;
  Offered offered_ = Offered::nothing;
  std::vector<Request> waiting_;  // The latest owner's is first.
  std::optional<Request> hedged_walk_;
  // In this round. None is taken in twice, since the cells for a hedged walk that was given up may still be on their
  // way.
  std::set<SliceId> taken_in_;
  Instant hedged_walk_began_;
  bool hedged_walk_has_work_ = false;
  bool domain_has_hedged_walk_ = false;  // Also one that nobody waits for any more.
};

}  // namespace driftwell
