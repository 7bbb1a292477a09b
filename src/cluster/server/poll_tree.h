// Who passes a poll on to whom.
#pragma once

#include <map>
#include <vector>

#include "balance/plan.h"
#include "proto/cluster.pb.h"

namespace driftwell {

struct PollTarget {
  pb::Contact contact;
  uint64_t incarnation = 0;
  bool suspected = false;  // Probably dead, so it passes the question to nobody.
  ServerId sponsor = 0;    // The member that it greeted, if any.
};
using PollTargets = std::map<ServerId, PollTarget>;

// The trees under the origin, in depth-first order.
using Forest = std::vector<pb::Poll::Target>;

constexpr size_t kPollFanOut = 16;

// The suspected targets, or the others. They hang as in `relays` where they can, as those links are warm.
Forest along_relays(const PollTargets& targets, bool suspected, const Plan& relays, ServerId origin);

// The origin asks its own group (routes.h), and each server of that asks its gateways. So every link is warm whoever
// the origin is, and a lab that is cut off takes only leaves with it. The suspected are leaves too, and may be left out
// if there are too few others to ask them.
Forest along_groups(const PollTargets& targets, const std::vector<std::vector<ServerId>>& groups, ServerId origin);

}  // namespace driftwell
