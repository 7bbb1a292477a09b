// One server's part in the steps of one run: those of the active run for an epoch, or those of a side run for a stint.
// It follows the leader's plans, passes them down their relay tree, and sorts the other messages about the steps.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cluster/driver/domains.h"
#include "cluster/driver/relay.h"
#include "cluster/driver/worker.h"

namespace driftwell {

class RunSession {
 public:
  struct Parts {
    Domains& domains;
    StoreWorker& store_worker;
    Auditor& auditor;
    StragglerDetector& straggler_detector;
    std::function<void(pb::Report)> top;  // For the leader.
    // Sees each plan in turn, before it is passed on, and returns false if it must not be followed. May be unset.
    std::function<bool(const pb::StepPlan&, const Layout&, const Layout* before)> follow_plan;
  };
  RunSession(EpochContext epoch_context, Parts parts)
      : epoch_context_(std::move(epoch_context)), parts_(std::move(parts)), relay_(epoch_context_, parts_.top) {}

  // Such a message must wait until this server has heard of that take.
  bool is_of_a_later_take(const pb::Message& message) const;
  // Takes a plan, a takeover, a report, a record or a message between workers. Throws DataError.
  void take(ServerId from, pb::Message message, SharedBytes payload);
  // Takes this server's own report to its place in the relay tree.
  void report(pb::Report report);
  // Everything before this step is stored, so its plans are done with.
  void forget_plans_before(Step step);
  // Ends the work, though not at once, since a call to the worker may be further up the stack.
  void close();

  const std::map<Step, SharedLayout>& layouts() const { return epoch_context_.layouts; }
  uint32_t take() const { return epoch_context_.take; }
  pb::Message message() const { return epoch_context_.message(); }
  SharedLayout layout(Step step) const { return epoch_context_.layout(step); }
  Worker* worker() const { return worker_.get(); }  // Null unless there is a run to compute.

 private:
  struct EarlyWork {
    ServerId from;
    uint32_t take;
    pb::StepMessage message;
  };
  struct EarlyRecord {
    ServerId from;
    uint32_t take;
    SliceRecord record;
  };

  void take_over(pb::Message message);
  void note_work(const Plan& plan);
  void take_plans();
  void take_records();
  void take_plan(const pb::StepPlan& step_plan);
  void begin(const pb::StepPlan& step_plan, SharedLayout layout);
  void take_early_work();
  void pass_on(const pb::StepPlan& step_plan, const Layout& layout, const Layout* before);

  EpochContext epoch_context_;
  Parts parts_;
  Relay relay_;
  std::shared_ptr<Domains::Slot> slot_;
  std::unique_ptr<Worker> worker_;

  pb::StepPlan::Start start_;
  std::map<ServerId, pb::Contact> contacts_;
  std::map<Step, pb::StepPlan> early_plans_;
  std::vector<EarlyWork> early_work_;  // What came before the first plan.
  std::vector<EarlyRecord> early_records_;
  bool closed_ = false;
  Lifetime lifetime_;
};

}  // namespace driftwell
