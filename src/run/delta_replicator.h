// Takes a step's records to their holders, at a time when that delays nobody.
//
// A record costs CPU at both ends, to encrypt, to pass through the kernel and to write, and no thread's priority can
// put off the receiver's part. A server that is late in a step would hold up the whole pool with that. So a server that
// is early tells the owners of the slices that it backs up. It is early once it has waited for a while, or has nothing
// left to do before the top of the tree comes. A record goes when both its sender and its receiver are early in the
// same step, or else when it cannot wait any longer.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "env/lifetime.h"
#include "env/runtime.h"
#include "run/local_domain.h"
#include "run/run_host.h"

namespace driftwell {

class DeltaReplicator {
 public:
  // `became_early` runs at most once in a step, and should tell the owners of the records that this server lacks.
  DeltaReplicator(ServerId self, Clock& clock, RunHost& host, Task became_early)
      : self_(self), clock_(clock), host_(host), became_early_(std::move(became_early)) {}

  // Takes the records of a step that kept this server busy for `busy_s`. The step after it is now the current one.
  void end_step(Step step, double busy_s, std::vector<Delivery> deliveries);
  // This server begins a job, or begins to wait for servers that are behind it.
  void busy();
  void idle();
  // It has done its part for the top of the tree, so nobody waits for it until the walk begins.
  void idle_until_walk();
  // That server is early in this step.
  void holder_is_early(ServerId holder, Step step);

  void send_all();
  // Those of earlier steps. Their commits should not wait any longer.
  void send_before(Step step);
  // Those of a slice that passes to another owner, who cannot begin without them.
  void send_slice(SliceId slice);

 private:
  template <class Test>
  void send_if(const Test& test);
  void once_waited(Duration total, Task task);
  void become_early();
  void send_to_early_holders();

  const ServerId self_;
  Clock& clock_;
  RunHost& host_;
  const Task became_early_;
  std::vector<Delivery> unsent_;
  std::map<ServerId, Step> early_holders_;  // The latest step in which each was early.

  Step step_;
  Duration last_busy_time_{};
  Duration waited_{};  // In this step, before the current wait.
  bool is_early_ = false;
  std::optional<Instant> idle_since_;
  std::optional<Lifetime> wait_;  // Ends with the current wait.
};

}  // namespace driftwell
