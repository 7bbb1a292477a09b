// Sends a step's records to their other holders. That takes a tenth of a step's CPU, and a server that is late would
// hold everyone up with it. So the records are kept until the server has to wait anyway.
#pragma once

#include <vector>

#include "cluster/epoch/epoch_context.h"
#include "cluster/server/local_domain.h"

namespace driftwell {

class DeltaReplicator {
 public:
  explicit DeltaReplicator(EpochContext& epoch_context) : epoch_context_(epoch_context) {}

  void keep(Delivery delivery) { unsent_.push_back(std::move(delivery)); }
  // The server begins a job, or finds that it has none. If it stays idle for a while, the records go.
  void busy() { ++jobs_; }
  void idle();
  void send();

 private:
  EpochContext& epoch_context_;
  std::vector<Delivery> unsent_;
  uint64_t jobs_ = 0;
  uint64_t idle_after_job_ = 0;
  Lifetime lifetime_;
};

}  // namespace driftwell
