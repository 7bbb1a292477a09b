#include "query/answers/snapshots.h"

#include <gtest/gtest.h>

#include "cluster/catalog/snapshot_schedule.h"

namespace driftwell {
namespace {

// The parent has committed step 10, and has yet to write its snapshot of that step. The branch begins at `first_step`.
bool is_pending_for_a_branch(uint64_t first_step, const std::string& period) {
  auto config = std::make_shared<pb::ClusterConfig>();
  pb::Run& parent = *config->add_runs();
  parent.set_id(1);
  (*parent.mutable_labels())[kSnapshotEveryLabel] = "5";
  (*config->mutable_notes())["snapshot_next"] = run_id_text(1) + " 6\n";
  pb::Run& branch = *config->add_runs();
  branch.set_id(2);
  branch.set_parent(1);
  branch.set_first_step(first_step);
  (*branch.mutable_labels())[kSnapshotEveryLabel] = period;

  PoolView view{.config = config, .selected = 2};
  pb::Commit commit;
  commit.set_step(10);
  Histories histories = view.histories;
  histories[1].add(commit);
  view.histories = histories;
  return snapshots_pending(view);
}

TEST(Snapshots, ABranchWaitsForItsParentsSnapshotOnlyIfItListsThat) {
  for (const char* period : {"4", "5"}) {
    EXPECT_TRUE(is_pending_for_a_branch(11, period));
    EXPECT_FALSE(is_pending_for_a_branch(10, period));
  }
}

}  // namespace
}  // namespace driftwell
