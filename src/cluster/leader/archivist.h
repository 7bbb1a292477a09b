// Decides, on the leader, which old steps stay: the recent ones, the pinned ones, every k-th, and the anchor from
// which lost steps can be recomputed. A periodic census finds those that are short of copies, and has them copied.
#pragma once

#include <map>
#include <set>

#include "cluster/leader/clerk.h"
#include "cluster/leader/holdings.h"
#include "cluster/server/polls.h"
#include "cluster/server/sunset.h"

namespace driftwell {

class Archivist {
 public:
  Archivist(Context& context, const Witness& witness, Polls& polls, Sunset& sunset);

  // These start and end an epoch in which the pool holds its steps.
  void begin(Clerk& clerk, Epoch epoch);
  void end();

  // The oldest step that must stay with all later ones. The k-th steps that it passes are first put in the charter.
  Step floor(Clerk& clerk);
  // Why the step cannot be pinned, or nothing.
  std::string pin(Clerk& clerk, Step step, uint32_t seconds);

  void settled();
  void tick();

 private:
  void restart();
  void keep_every_kth(Clerk& clerk, Step from, Step end);
  void keep(Clerk& clerk, Step step);
  void expire_pins(Clerk& clerk);
  uint32_t seconds_until(Instant end) const;
  void count_pins_down();
  void choose_anchor();
  void take_census();
  void review(const std::vector<Step>& steps, const pb::Answers& answers);
  void report_loss(Step step);
  // Returns whether any copy is missing.
  bool order_copies(const WholeVersion& whole, size_t wanted, const Roster& roster);

  Context& context_;
  const Witness& witness_;
  Polls& polls_;
  Sunset& sunset_;
  Clerk* clerk_ = nullptr;
  Epoch epoch_;

  RunId run_ = 0;
  Step floor_;
  Step seen_end_;
  std::map<Step, Instant> pinned_until_;
  Instant anchored_{};

  std::vector<pb::Poll::Errand> errands_;
  size_t next_kept_ = 0;
  size_t unreviewed_ = 0;  // Kept steps that may have lost a holder when the last epoch ended.
  std::set<Step> reported_lost_;
  Instant next_census_{};
  std::optional<Lifetime> census_;
};

}  // namespace driftwell
