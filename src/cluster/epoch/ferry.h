// Sends a step's migrants to their new owners. Most batches go at once. One that could swamp its receiver waits until
// the leader has seen the manifests, and found room for it.
#pragma once

#include <map>

#include "cluster/epoch/team.h"
#include "cluster/server/workshop.h"

namespace driftwell {

class Ferry {
 public:
  explicit Ferry(Team& team) : team_(team) {}

  // Nothing is held back if the plan was `previewed`, as it has made room already.
  void depart(const Layout& layout, Departures departures, bool previewed);
  // The manifest is answered.
  void release();
  // Of the batches sent since the last call.
  size_t take_bytes_sent() { return std::exchange(bytes_sent_, 0); }

 private:
  void send(ServerId to, pb::Migrants batch);

  Team& team_;
  std::map<ServerId, pb::Migrants> held_back_;
  std::map<ServerId, uint64_t> last_sent_;  // Migrants, in the step before.
  size_t bytes_sent_ = 0;
};

}  // namespace driftwell
