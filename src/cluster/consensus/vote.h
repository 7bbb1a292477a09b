// The rule by which a server answers an election. It is pure, and holds the whole of a voter's part in safety: a server
// follows no epoch that is earlier than one that it has promised, and never two leaders in one epoch. The caller
// must have the promise on its disk before it answers. This is rule 1 of consensus/quorum.h.
//
// The candidate's part is in consensus/campaign.h, and the rule for a quorum in consensus/quorum.h. Nothing else
// decides who leads.
#pragma once

#include <optional>

#include "base/ids.h"
#include "proto/cluster.pb.h"

namespace driftwell {

struct VoterState {
  // The epoch in which the server takes part, unless it has lost the way to that epoch's leader.
  struct Following {
    Epoch epoch;
    ServerId leader = 0;
    bool has_plan = false;  // The epoch has opened.
  };

  bool can_take_part = true;  // Its disk works, and it has not been dismissed.
  Epoch promised;
  Epoch ceiling;  // It promises nothing later than this (epoch_limiter.h).
  std::optional<Following> following;
  std::optional<uint32_t> term;  // With which this process has followed the promised epoch, if it has.
  ServerId live_leader = 0;      // The leader that it believes to be alive, or 0.
};

enum class Vote {
  refuse,
  grant_pre_vote,  // It would follow the candidate. This binds it to nothing.
  confirm,         // It follows that leader in that epoch already.
  promise,         // It leaves its epoch, and follows the candidate in a new one, or with a new term.
  too_far_ahead,   // It refuses, and promises its ceiling, so that it catches up if the epoch is genuine.
};

Vote decide_vote(const VoterState& voter, const pb::Poll::Question& question);

// Whether a leader can open an epoch after `promised` that is not beyond its own `ceiling`.
bool can_outbid(Epoch promised, Epoch ceiling);

}  // namespace driftwell
