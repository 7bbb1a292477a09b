#include "cluster/catalog/edits.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

enum class Change { none, grid, particles };

const pb::Run& add_run(pb::ClusterConfig& config, RunId parent, uint64_t first_step, Change change) {
  pb::Run& run = *config.add_runs();
  run.set_id(config.runs_size());
  run.set_parent(parent);
  run.set_first_step(first_step);
  run.mutable_initial()->set_identity(7);
  if (change != Change::none) run.mutable_parent_tally()->set_identity(change == Change::grid ? 7 : 8);
  return run;
}

TEST(Edits, OnlyThoseOnTheWayToAStepCount) {
  pb::ClusterConfig config;
  add_run(config, 0, 0, Change::none);
  const pb::Run& edited = add_run(config, 1, 10, Change::particles);
  EXPECT_EQ(last_edit(config, edited, {9}), Step{0});
  EXPECT_EQ(last_edit(config, edited, {10}), Step{10});

  const pb::Run& on_another_grid = add_run(config, edited.id(), 20, Change::grid);
  EXPECT_FALSE(is_edited(on_another_grid));
  EXPECT_EQ(last_edit(config, on_another_grid, {30}), Step{10});

  const pb::Run& from_before_the_edit = add_run(config, edited.id(), 5, Change::none);
  EXPECT_EQ(last_edit(config, from_before_the_edit, {30}), Step{0});
}

}  // namespace
}  // namespace driftwell
