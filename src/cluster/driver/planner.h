// Runs the balancer for the leader, and puts its plans into the form in which they are sent. A Planner lasts as long as
// its leader, and is used only on Queue::plan.
//
// A distrusted server (ServerTraits) has no part in any step that is computed. It may own a slice in the opening plan,
// if nobody else holds that one, since it then only passes on particles whose digest is known.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "balance/balancer.h"
#include "cluster/repair/holdings.h"
#include "proto/cluster.pb.h"

namespace driftwell {

// What is known of one server's work, for the status.
struct Workload {
  double busy_s = 0;
  double speed = 0;
};

struct Planned {
  std::shared_ptr<const Plan> plan;
  pb::StepPlan step_plan;  // With its plan, drained owners and fills.
  std::map<ServerId, Workload> workloads;
  std::map<SliceId, uint64_t> counts;
  std::set<ServerId> very_slow;
  std::map<ServerId, Allowance> allowances;  // None if it was made from a preview, as no plan can do better.
  bool wants_preview = false;                // For the next plan. It outlasts step_plan, which is given away when sent.
};

// The loads of a step, and the plan that it ran under.
struct Observation {
  std::shared_ptr<const Plan> plan;
  pb::Report::Loads loads;
};

// Sets the plan and the drained owners of the message that takes the servers from one plan to the next.
void describe_change(const Plan& before, const Plan& plan, pb::StepPlan& step_plan);

class Planner {
 public:
  // See NodeOptions::particle_weight.
  Planner(uint64_t seed, uint64_t particle_weight) : seed_(seed), particle_weight_(particle_weight) {}

  // A plan without slices, whose relay tree keeps the previous relays where it can.
  static Planned idle(const WorkerSet& worker_set, const Plan& previous);
  // Starts from `found`, or without it from the run's model.
  Planned open(const pb::Run& run, const WorkerSet& worker_set, const std::optional<WholeVersion>& found,
               const Plan& previous);
  // `previews` are those of all servers, if the current plan wanted them.
  Planned next(const WorkerSet& worker_set, std::shared_ptr<const Plan> current,
               const std::vector<Observation>& observations, const std::vector<Bytes>& previews);
  // These servers have turned very slow, so the next plan should do without them.
  void slowed(const std::set<ServerId>& servers);
  // A step broke its allowances.
  void surprised() {
    if (balancer_) balancer_->surprised();
  }

 private:
  Planned asking_for_preview(Planned planned) const;

  uint64_t seed_;
  uint64_t particle_weight_;
  RunId run_ = 0;
  std::unique_ptr<Balancer> balancer_;
};

}  // namespace driftwell
