// Connects the StepRunner of one epoch to the rest of its server: to the epoch's links, the store, the auditor and the
// watch on this server's own speed. A side run gives way to other work, so its speed and traffic do not count as the
// server's, and each stint has a watch of its own.
#pragma once

#include "cluster/driver/epoch_context.h"
#include "cluster/health/auditor.h"
#include "cluster/health/stragglers.h"
#include "cluster/repair/store_worker.h"
#include "run/step_runner.h"

namespace driftwell {

class Worker final : private RunHost {
 public:
  struct Parts {
    EpochContext& epoch_context;
    LocalDomain& local_domain;
    KeptForecasts& kept_forecasts;
    Queue queue;
    const double& most_cores;  // See Domains::Slot.
    StoreWorker& store_worker;
    Auditor& auditor;
    StragglerDetector& straggler_detector;
    // Takes a report to this server's own place in the relay tree.
    std::function<void(pb::Report)> report;
  };
  // Takes this server's first plan of the epoch. Throws DataError.
  Worker(Parts parts, const pb::StepPlan& plan, SharedLayout layout);

  StepRunner& runner() { return runner_; }
  // Whether this server has turned so slow that the leader should know. Call it at every tick.
  bool overdue(bool was_paused);
  // Whether a CPU probe that has found this share of a core bears that out.
  bool may_lack_cpu(double share) const;
  double busy_s() const { return detector_.busy_s(); }

 private:
  bool is_side_run() const { return parts_.epoch_context.is_side_run(); }

  void send(std::span<const ServerId> to, pb::StepMessage message) override;
  void store(std::span<const ServerId> holders, const SliceRecord& record) override;
  void report(pb::Report report) override;
  void request_audit(ServerId auditor, const Version& version, Bytes sample) override;
  void fail(const std::exception_ptr& failure) override;
  Duration rest_before_substep() override;
  void set_idle(bool idle) override;
  void worked(double cost, double busy_s) override;
  void began_anew(RunId run) override;
  void moved_many_particles() override;
  void step_ended(double cost, pb::Costs& costs) override;
  void event(const char* name) override;

  Parts parts_;
  Context& context_;
  StragglerDetector stints_detector_;
  StragglerDetector& detector_ = is_side_run() ? stints_detector_ : parts_.straggler_detector;
  uint64_t bytes_sent_;  // By the end of the last step.
  uint64_t bytes_written_;
  Duration core_time_ = context_.executor.core_time(parts_.queue);
  std::optional<Instant> substeps_began_;  // When the present step reached its second leapfrog step.
  Lifetime lifetime_;
  StepRunner runner_;
};

}  // namespace driftwell
