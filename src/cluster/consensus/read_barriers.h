// Tells servers of an append that was committed after they asked, so that they can wait until their views are current.
// The requests wait apart from the commands, so that they cannot crowd those out.
#pragma once

#include <map>

#include "cluster/consensus/log_replicator.h"

namespace driftwell {

class ReadBarriers {
 public:
  explicit ReadBarriers(const Context& context) : context_(context) {}

  // Returns false if it has refused the request.
  bool add(uint64_t id, const net::Responder& responder);
  // One append serves all who are waiting. Only a majority can commit it, so a leader that has been replaced without
  // knowing it cannot vouch for its old state. If the epoch ends first, the next one issues another.
  void issue(LogReplicator& replicator, Epoch epoch);
  void refuse_all();

 private:
  const Context& context_;
  std::map<uint64_t, net::Responder> waiting_;
  Instant next_{};
};

}  // namespace driftwell
