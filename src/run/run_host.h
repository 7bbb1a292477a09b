// All that the steps of a run need from the server that they run on.
#pragma once

#include <exception>
#include <span>

#include "env/network.h"
#include "env/runtime.h"
#include "proto/step.pb.h"
#include "store/store.h"

namespace driftwell {

// The step would give this server more particles than it has memory for.
struct NoRoomError : Error {
  explicit NoRoomError(uint64_t particles) : Error("there is no room for {} particles", particles), count(particles) {}
  uint64_t count;
};

// Called on the loop. No call may call back into the StepRunner that made it, or destroy it.
class RunHost {
 public:
  virtual ~RunHost() = default;

  // Each message arrives exactly once and in order, or else the epoch ends.
  virtual void send(std::span<const ServerId> to, pb::StepMessage message) = 0;
  // Takes a record to the stores of its holders. This server may be one of them.
  virtual void store(std::span<const ServerId> holders, const SliceRecord& record) = 0;
  // Takes a report to the leader.
  virtual void report(pb::Report report) = 0;
  virtual void request_audit(ServerId auditor, const Version& version, Bytes sample) = 0;
  // The run's steps cannot go on, because of this exception.
  virtual void fail(const std::exception_ptr& failure) = 0;

  // How long to wait before a further leapfrog step of the present step. It is asked again after that.
  virtual Duration rest_before_substep() { return {}; }
  // Whether the step is waiting for other servers, so that work which is in no hurry may use the CPU.
  virtual void set_idle(bool idle) = 0;
  // A stretch of force work of this cost has taken this long.
  virtual void worked(double cost, double busy_s) = 0;
  // The steps under way are repeated, so that their times say as little as those of an epoch's first.
  virtual void began_anew(RunId) {}
  // This step moves so many particles that its time says nothing about this server's speed.
  virtual void moved_many_particles() = 0;
  // A step has ended here, whose forces cost this much. Adds what the server has sent and written since the last one.
  virtual void step_ended(double cost, pb::Costs& costs) = 0;
  // A rare path was taken.
  virtual void event(const char* name) = 0;
};

}  // namespace driftwell
