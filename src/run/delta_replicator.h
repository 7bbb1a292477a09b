// Takes a step's records to their holders. Encrypting, sending and writing them needs the CPU that the next step wants,
// and a server that is late would hold everyone up with that. So the records are kept until the server has to wait
// anyway, or until someone needs them.
#pragma once

#include <optional>
#include <vector>

#include "env/lifetime.h"
#include "env/runtime.h"
#include "run/local_domain.h"
#include "run/run_host.h"

namespace driftwell {

class DeltaReplicator {
 public:
  DeltaReplicator(Clock& clock, RunHost& host) : clock_(clock), host_(host) {}

  void keep(std::vector<Delivery> deliveries);

  // The server begins a job, or finds that it has none. If it stays idle for a while, all records go.
  void busy() { ++jobs_; }
  void idle();

  void send_all();
  // Those of earlier steps. Their commits should not wait any longer.
  void send_before(Step step);
  // Those of a slice that passes to another owner, who cannot begin without them.
  void send_slice(SliceId slice);

 private:
  template <class Test>
  void send_if(const Test& test);

  Clock& clock_;
  RunHost& host_;
  std::vector<Delivery> unsent_;
  uint64_t jobs_ = 0;
  std::optional<uint64_t> timed_after_job_;
  Lifetime lifetime_;
};

}  // namespace driftwell
