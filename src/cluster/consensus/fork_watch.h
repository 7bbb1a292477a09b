// Finds out whether this server's membership is an old one, with which some restored servers have gone on apart from
// the pool (cold_starts.h).
#pragma once

#include "cluster/consensus/metadata_log.h"

namespace driftwell {

class ForkWatch {
 public:
  ForkWatch(Context& context, const MetadataLog& metadata, const MemberRules& rules)
      : context_(context), metadata_(metadata), rules_(rules) {}

  // Only a server that the pool would take in, or has once taken in, is believed. A revocation ends that.
  bool is_forgotten(const pb::NodeStatus& status) const;
  // Whether this server has learned of a member that its configuration still lacks.
  bool is_in_fork() const { return forgotten_ && is_forgotten(*forgotten_); }
  // For the leader of a confirmed epoch.
  // Absent members may have been restored together, and lead a pool of their own. They would never ask for this one.
  void call_roll(const Plan& plan, const std::function<pb::NodeStatus()>& own_status);
  // Takes a server that is forgotten, and returns whether no other was known to be.
  bool note(const pb::NodeStatus& status);
  void tell_members(const pb::NodeStatus& status);
  // Adds this server's reasons to doubt its membership. `caught_up` must be set already.
  void describe(pb::NodeStatus& status) const;

 private:
  Context& context_;
  const MetadataLog& metadata_;
  const MemberRules& rules_;
  const SharedConfig config_at_start_ = metadata_.config();
  std::optional<pb::NodeStatus> forgotten_;  // The last server that has shown this one's membership to be old.
  Instant next_roll_call_{};
  size_t roll_calls_ = 0;
};

}  // namespace driftwell
