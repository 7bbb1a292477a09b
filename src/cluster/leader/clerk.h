// The leader's pen for one epoch. It keeps the draft of the charter, and sends it and the commits to every server's
// journal, one decree at a time. A decree is settled once all the servers of its tree, always a majority, have it.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "cluster/common/quorum.h"
#include "cluster/epoch/session.h"

namespace driftwell {

// A step that is on all of its holders.
struct StoredStep {
  Version version;
  std::shared_ptr<const Plan> plan;
  std::optional<pb::Commit> commit;  // Absent if it had been committed before.
};

class Clerk {
 public:
  struct Handlers {
    std::function<Step()> floor;  // May amend the charter.
    Task settled;
  };
  // The first decree travels on `plan`, the plan of `step`.
  Clerk(Context& context, const Witness& witness, Session& session, const Roster& roster, Step step,
        std::shared_ptr<const Plan> plan, Handlers handlers);

  const pb::Charter& charter() const { return draft_; }
  pb::Charter& amend();
  void alert(const std::string& text);
  // Runs `done` once all amendments so far are settled, or never if the epoch ends first.
  void when_settled(Task done);
  // Strikes an absent server from the membership.
  void strike(ServerId server);

  void record(StoredStep step);
  void witnessed(uint64_t number);

  // Of the last settled decree.
  const std::optional<Version>& settled_version() const { return settled_version_; }
  std::optional<Step> newest_shown() const;
  const Plan* settled_plan() const { return settled_plan_.get(); }
  bool has_briefed(ServerId server) const { return enrolled_.contains(server); }
  // Whether the next decree will go to this server.
  bool reaches(ServerId server) const { return tree_plan_->parents.contains(server); }
  bool idle() const { return !in_flight_ && !due_; }
  // The run that the epoch opened with.
  RunId opening_run() const { return run_; }

 private:
  void schedule();
  void issue();
  void update_membership(const std::set<ServerId>& tree);
  Step brief_newcomers(const std::set<ServerId>& tree);

  Context& context_;
  const Witness& witness_;
  Session& session_;
  const Roster& roster_;
  Handlers handlers_;

  pb::Charter draft_;
  const RunId run_;
  bool amended_ = true;
  bool due_ = false;
  std::set<ServerId> striking_;
  std::vector<Task> waiters_;
  std::vector<pb::Commit> commits_;
  Step tree_step_;
  std::shared_ptr<const Plan> tree_plan_;
  std::optional<Version> stored_;
  std::set<ServerId> briefed_;   // Have been sent the charter and the commits that they lacked.
  std::set<ServerId> enrolled_;  // Are in the draft as they describe themselves.

  struct InFlight {
    std::optional<Version> stored;
    std::shared_ptr<const Plan> plan;
    std::vector<Task> waiters;
    Step history_end;
  };
  uint64_t number_ = 0;
  std::optional<InFlight> in_flight_;
  std::optional<Version> settled_version_;
  std::shared_ptr<const Plan> settled_plan_;
  Step settled_end_;
  Lifetime lifetime_;
};

}  // namespace driftwell
