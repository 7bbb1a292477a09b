#include "cluster/log_rules.h"

#include "cluster/catalog/commit_check.h"
#include "cluster/catalog/config_check.h"
#include "cluster/catalog/config_size.h"
#include "cluster/catalog/member_check.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/upgrade.h"
#include "cluster/consensus/quorum.h"
#include "cluster/retention/floor.h"

namespace driftwell {
namespace {

// For an enrolment to reach a server, and for the difference between its clock and the leader's.
constexpr Duration kEnrolmentDelay = std::chrono::seconds(3);

class PoolLogRules final : public LogRules {
 public:
  pb::ClusterConfig upgraded(pb::ClusterConfig config, Step legacy_floor) const override {
    return upgrade_config(std::move(config), legacy_floor);
  }

  std::string objection_to(const pb::ClusterConfig& committed, const pb::ClusterConfig& next,
                           Signatures& signatures) const override {
    return check_config(committed, next, signatures);
  }

  std::string doubt_about(const KnownHistory& known, const pb::ClusterConfig& accepted, const pb::ClusterConfig* next,
                          const Commits& commits, Signatures& signatures) const override {
    if (next && known.age) {
      std::string why = check_deadlines(known.committed, accepted, *next, *known.age + kEnrolmentDelay, signatures);
      if (!why.empty()) return why;
    }
    return check_commits(known, next ? *next : accepted, commits);
  }

  bool is_oversized(const pb::Retention& retention) const override { return driftwell::is_oversized(retention); }

  bool may_grow(const pb::Run& run, const History& history) const override { return wants_steps(run, history); }

  bool raise_floor(pb::Floor& floor, const pb::ClusterConfig& committed, const Histories& histories,
                   const Timing& timing) const override {
    return note_checkpoints(floor, committed, histories, timing.checkpoint_every);
  }

  void lower_floor(pb::Floor& floor, RunId run, Step history_end) const override {
    const std::set<Step> checkpoints = floor_checkpoints(floor, run);
    if (checkpoints.lower_bound(history_end) != checkpoints.end()) floor.mutable_runs()->erase(run);
  }

  std::map<RunId, Step> fixed_ends(const pb::Floor& floor, const pb::ClusterConfig& config) const override {
    return driftwell::fixed_ends(floor, config);
  }

  History::StepFilter needed_commits(const pb::ClusterConfig& config, const pb::Floor& floor,
                                     RunId run) const override {
    return steps_that_may_be_stored(config, run, floor_checkpoints(floor, run));
  }

  void thin(Histories& histories, const pb::ClusterConfig& config, const pb::Floor& floor) const override {
    for (const pb::Run& run : config.runs()) {
      const auto found = histories.find(run.id());
      if (found != histories.end() && may_need_thinning(found->second, config, run))
        thin_history(found->second, config, run.id(), floor_checkpoints(floor, run.id()));
    }
  }
};

}  // namespace

const LogRules& log_rules() {
  static const PoolLogRules kRules;
  return kRules;
}

}  // namespace driftwell
