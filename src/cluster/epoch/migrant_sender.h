// Sends a step's migrants to their new owners. Most batches go at once. One that could swamp its receiver waits until
// the leader has seen the count of migrants, and found room for it.
#pragma once

#include <map>

#include "cluster/epoch/epoch_context.h"
#include "cluster/server/local_domain.h"

namespace driftwell {

class MigrantSender {
 public:
  explicit MigrantSender(EpochContext& epoch_context) : epoch_context_(epoch_context) {}

  // Nothing is held back if the plan was `previewed`, as it has made room already.
  void depart(const Layout& layout, Departures departures, bool previewed);
  // The count of migrants is answered.
  void release();
  // Of the batches sent since the last call.
  size_t take_bytes_sent() { return std::exchange(bytes_sent_, 0); }

 private:
  void send(ServerId to, pb::Migrants batch);

  EpochContext& epoch_context_;
  std::map<ServerId, pb::Migrants> held_back_;
  std::map<ServerId, uint64_t> last_sent_;  // Migrants, in the step before.
  size_t bytes_sent_ = 0;
};

}  // namespace driftwell
