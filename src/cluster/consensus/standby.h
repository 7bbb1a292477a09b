// Lets a voter take the lead when the rounds have stopped. It reads etcd, applies the entries that it lacks, and swaps
// the head for one with its own name. If the leader writes in between, the swap fails. Timing matters only for speed:
// etcd lets one swap of each head succeed, so a takeover is safe whoever tries it, and whenever.
#pragma once

#include "cluster/consensus/log.h"

namespace driftwell {

// Used on the loop.
class Standby {
 public:
  // `won` is given the head, which etcd now holds.
  Standby(Context& context, StateCopy& copy, std::function<void(pb::Head)> won)
      : context_(context), copy_(copy), won_(std::move(won)) {}

  // Unless `may_lead`, it gives up any takeover that is under way.
  void tick(bool may_lead, bool was_paused);
  // The leader's process seems to be gone, so there is no need to wait for its silence.
  void leader_hung_up() { silent_since_ = context_.now() - context_.suspicion_timeout; }
  // The leader has asked this server to take over, so that its last heartbeats mean nothing.
  void invited() { invited_until_ = context_.now() + context_.suspicion_timeout; }

 private:
  bool is_due() const;
  void weigh(const Consensus::Keys& keys);
  void conclude(const pb::Head& head);

  Context& context_;
  StateCopy& copy_;
  std::function<void(pb::Head)> won_;
  Instant heard_at_{};
  Instant silent_since_{};
  Instant invited_until_{};
  pb::Head newest_read_;
  std::optional<Bytes> claimed_;  // The head of a swap that may have taken effect.
  std::optional<Lifetime> call_;  // While one is under way.
};

}  // namespace driftwell
