// Decides, on the leader, which old steps stay: the recent ones, the pinned ones, every k-th, and the checkpoint from
// which lost steps can be recomputed. A periodic inventory finds those that are short of copies, and has them copied.
#pragma once

#include <map>
#include <set>

#include "cluster/leader/holdings.h"
#include "cluster/leader/log_replicator.h"
#include "cluster/server/polls.h"
#include "cluster/server/retention_window.h"

namespace driftwell {

class RetentionPolicy {
 public:
  RetentionPolicy(Context& context, const MetadataLog& metadata, Polls& polls, RetentionWindow& retention_window);

  // These start and end an epoch in which the pool holds its steps.
  void begin(LogReplicator& replicator, Epoch epoch);
  void end();

  // The oldest step that must stay with all later ones. The k-th steps that it passes are first put in the cluster
  // configuration.
  Step floor(LogReplicator& replicator);
  // Why the step cannot be pinned, or nothing.
  std::string pin(LogReplicator& replicator, Step step, uint32_t seconds);

  void committed();
  void tick();

 private:
  void restart();
  void keep_every_kth(LogReplicator& replicator, Step from, Step end);
  void keep(LogReplicator& replicator, Step step);
  void expire_pins(LogReplicator& replicator);
  uint32_t seconds_until(Instant end) const;
  void count_pins_down();
  void choose_checkpoint();
  void take_inventory();
  void review(const std::vector<Step>& steps, const pb::Answers& answers);
  void report_loss(Step step);
  // Returns whether any copy is missing.
  bool order_copies(const WholeVersion& whole, size_t wanted, const Participants& participants);

  Context& context_;
  const MetadataLog& metadata_;
  Polls& polls_;
  RetentionWindow& retention_window_;
  LogReplicator* replicator_ = nullptr;
  Epoch epoch_;

  RunId run_ = 0;
  Step floor_;
  Step seen_end_;
  std::map<Step, Instant> pinned_until_;
  Instant checkpointed_{};

  std::vector<pb::Poll::CopyOrder> copy_orders_;
  size_t next_kept_ = 0;
  size_t unreviewed_ = 0;  // Kept steps that may have lost a holder when the last epoch ended.
  std::set<Step> reported_lost_;
  Instant next_inventory_{};
  std::optional<Lifetime> inventory_;
};

}  // namespace driftwell
