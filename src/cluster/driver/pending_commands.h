// The commands that a leader has taken and not answered yet. They outlast its epochs.
#pragma once

#include <map>
#include <vector>

#include "cluster/consensus/context.h"

namespace driftwell {

class PendingCommands {
 public:
  explicit PendingCommands(const Context& context) : context_(context) {}

  // Other commands end with the next append. Departures can take hours, so they have places of their own.
  bool has_place_for(const pb::Command& command, size_t members) const;
  // Returns whether the request is new. If it is not, the answer goes to this responder and not to the earlier one.
  bool add(const pb::Request& request, const net::Responder& responder);
  // A verdict is kept, because a signature can be used only once, and the next epoch may carry the request out again.
  const CommandVerdict& verdict_on(const pb::Request& request, const pb::ClusterConfig& config);
  std::vector<pb::Request> requests_to_depart(ServerId server) const;
  void respond(const pb::Request& request, const pb::Reply& reply);
  void forget(uint64_t id);
  // Their senders then turn to the next leader.
  void refuse_all();
  // A copy, since answering one changes the list.
  std::map<uint64_t, pb::Request> all() const { return requests_; }

 private:
  const Context& context_;
  std::map<uint64_t, pb::Request> requests_;
  std::map<uint64_t, CommandVerdict> verdicts_;  // Of those requests that have been carried out in some epoch.
  std::map<uint64_t, net::Responder> responders_;
};

}  // namespace driftwell
