// Hedged walks, on the owner's side. Backups offer to walk its slices (helper.h). An owner that would end well after
// most of them hands a slice to each that can be done with it sooner. It leaves those slices for last, and walks them
// itself if their kicks have not come by then. So it never waits for a helper, and no plan, record or digest shows who
// has walked.
#pragma once

#include <map>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "env/lifetime.h"
#include "run/job.h"
#include "run/run_context.h"

namespace driftwell {

class Hedger {
 public:
  // `wake` is called when there may be a job although no message has come.
  Hedger(RunContext& context, Clock& clock, Hedging mode, uint64_t seed, Task wake)
      : context_(context), clock_(clock), mode_(mode), random_(seed), wake_(std::move(wake)) {}

  // This server's walk begins, or its forces are complete.
  void begin(SharedAssignment assignment, Round round);
  void end();

  // Takes offers and answers from the inbox. After each of these jobs the force pass must be advanced.
  std::optional<Job> next_job();
  // Only a run that hedges at random gives its helpers a start.
  bool holds_walk() const { return head_start_ && !helpers_.empty(); }

 private:
  struct Offer {
    pb::WalkOffer terms;
    Instant came;
  };

  void take_offers();
  std::optional<Job> take_answers();
  std::optional<Delegation> choose_by_pace();
  std::vector<Delegation> choose_at_random();
  Job ask(std::vector<Delegation> delegations);
  bool may_help(ServerId helper, SliceId slice) const;
  double end_s(const Offer& offer) const { return offer.terms.end_s() - seconds(clock_.now() - offer.came); }
  Outlook usual_outlook() const;

  RunContext& context_;
  Clock& clock_;
  const Hedging mode_;
  std::mt19937_64 random_;
  const Task wake_;

  // For each backup, how long after the start of a walk it expects to end. The quickest make their
  // offers first, so the others are judged by their last ones.
  struct Yardstick {
    double end_s = 0;
    double step_s = 0;
    Round round;
  };
  std::map<ServerId, Yardstick> yardsticks_;

  SharedAssignment assignment_;  // Null between walks.
  Round round_;
  Instant began_{};
  std::map<ServerId, Offer> offers_;     // The latest of each backup. One that has been taken names no slices.
  std::map<SliceId, ServerId> helpers_;  // Those that have yet to answer.
  std::set<SliceId> settled_;
  std::vector<Delegation> drawn_;
  std::optional<Lifetime> head_start_;
};

}  // namespace driftwell
