// Submitting, replacing and deleting runs, on a pool that is only a cluster configuration.
#include "cluster/retention/submission.h"

#include <gmock/gmock.h>

#include "cluster/catalog/run_list.h"
#include "cluster/catalog/run_queue.h"
#include "cluster/catalog/standing.h"
#include "cluster/retention/admission.h"
#include "cluster/retention/disk_planner.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RunListTest : public testing::Test {
 protected:
  RetentionInputs inputs() const { return {config, histories, timing, 0, disks}; }

  // The new run keeps every tenth step. Without a parent it starts from a model.
  pb::Reply submit(RunId id, RunId parent = 0, uint64_t step = 0, RunId replaces = 0, const std::string& name = "") {
    pb::Command command;
    command.set_run(replaces);
    command.mutable_submit()->set_replace(replaces != 0);
    pb::Run& run = *command.mutable_submit()->mutable_run();
    run.set_id(id);
    run.set_name(name);
    *run.mutable_physics() = to_wire(Physics{.softening = {1, 1, 1, 1, 1, 1}, .dt = 1, .G = 1});
    run.set_keep_every(10);
    run.set_parent(parent);
    run.set_first_step(step);
    if (parent == 0) run.set_model("plummer:n=10");
    return submit_run(config, inputs(), command);
  }

  // The run gets its first step, commits up to `last`, and is suspended again.
  void advance(RunId id, uint64_t last) {
    erase_holds(*config.mutable_retention(), [&](const pb::Hold& hold) { return hold.branch() == id; });
    activate_run(config, histories, id);
    for (uint64_t step = find_run(config, id)->first_step(); step <= last; ++step) {
      pb::Commit commit;
      commit.set_step(step);
      histories[id].add(commit);
    }
    activate_run(config, histories, 0);
    sweep();
  }

  void sweep() {
    sweep_runs(config, histories);
    EXPECT_FALSE(has_runs_to_sweep(config, histories));
  }

  std::string remove(RunId id) {
    const pb::Reply reply = delete_run(config, histories, id);
    sweep();
    return reply.message();
  }

  std::vector<uint64_t> kept_steps(RunId id) const {
    return kept_step_numbers(config, *find_run(config, id), histories);
  }

  pb::ClusterConfig config;
  Histories histories;
  Timing timing;
  DiskOutlook disks{.usable_bytes = 1 << 30};
};

TEST_F(RunListTest, ADeletedRunKeepsExactlyWhatItsLivingDescendantsShare) {
  submit(1);
  advance(1, 50);
  submit(2, 1, 30);
  advance(2, 60);
  submit(3, 2, 50);
  advance(3, 70);
  submit(4, 2, 10);  // This step is the first run's.
  advance(4, 20);

  EXPECT_THAT(remove(1),
              HasSubstr("3 kept steps and 0 pinned ones. Its kept steps up to 30 stay, as part of run run-2"));
  remove(2);
  EXPECT_THAT(kept_steps(3), ElementsAre(0, 10, 20, 30, 40, 50, 60, 70));
  EXPECT_FALSE(is_held(config, 1, {30}) || is_held(config, 2, {50}));

  EXPECT_THAT(remove(3), HasSubstr("7 kept steps"));
  EXPECT_THAT(kept_steps(4), ElementsAre(0, 10, 20));
  EXPECT_FALSE(is_held(config, 1, {10}) || is_held(config, 2, {30}));

  remove(4);
  EXPECT_EQ(config.runs_size() + config.retention().holds_size(), 0);
}

TEST_F(RunListTest, ABranchFromStepZeroKeepsTheModelEvenIfItIsStillBeingCopied) {
  submit(1);
  advance(1, 20);
  submit(2, 1, 0);
  remove(1);
  EXPECT_TRUE(is_held(config, 1, {0}));
  advance(2, 5);
  EXPECT_EQ(lineage_of(config, *find_run(config, 2)).front()->model(), "plummer:n=10");
}

TEST_F(RunListTest, ReplacedParentsDoNotCountAsRuns) {
  submit(1);
  advance(1, 10);
  RunId id = 2;
  for (; submit(id, id - 1, 10 * (id - 1), id - 1).outcome() == pb::Reply::DONE; ++id) advance(id, 10 * id);
  EXPECT_EQ(id, 501);
  EXPECT_EQ(kept_steps(500).size(), 501);
  EXPECT_THAT(submit(id).message(), HasSubstr("deleted ancestors"));
}

TEST_F(RunListTest, AFullListTakesOnlyAReplacement) {
  for (RunId id = 1; id < 100; ++id) ASSERT_EQ(submit(id).outcome(), pb::Reply::DONE);
  for (RunId id = 1000; config.runs_size() < 3999; ++id) (*config.add_runs() = config.runs(50)).set_id(id);
  ASSERT_EQ(submit(100).outcome(), pb::Reply::DONE);
  EXPECT_THAT(submit(101).message(), HasSubstr("4000 runs"));
  EXPECT_EQ(submit(101, 0, 0, 100).outcome(), pb::Reply::DONE);
  EXPECT_THAT(submit(102, 0, 0, 99).message(), HasSubstr("4001 runs"));
}

TEST_F(RunListTest, ANameCannotPassForAnId) {
  submit(1);
  EXPECT_THAT(submit(2, 0, 0, 0, run_id_text(1)).message(), HasSubstr("ID"));
}

TEST_F(RunListTest, AServerThatJoinedTheParentLateCanSpoilAllStepsOfAnEarlyBranch) {
  submit(1);
  advance(1, 600);
  note_newcomer(config, histories, server_id("faulty"));
  submit(2, 1, 10);
  advance(2, 40);
  pb::MemberEntry faulty;
  faulty.mutable_server()->set_name("faulty");
  doubt_steps(config, histories, faulty, {});
  EXPECT_EQ(find_run(config, 2)->doubt().first_step(), 11);
  EXPECT_EQ(find_run(config, 2)->doubt().last_step(), 40);
}

TEST_F(RunListTest, AReplacedRunIsInDoubtWhenItIsBroughtBack) {
  submit(1);
  advance(1, 40);
  submit(2);
  find_run(config, 1)->set_hidden(true);
  find_run(config, 1)->set_replaced_by(2);
  advance(2, 5);
  pb::MemberEntry faulty;
  faulty.mutable_server()->set_name("faulty");
  doubt_steps(config, histories, faulty, {});
  recover_run(config, inputs(), *find_run(config, 1));
  EXPECT_EQ(find_run(config, 1)->doubt().last_step(), 40);
}

TEST_F(RunListTest, ABranchIsInDoubtOnlyIfItLeavesItsParentAtADoubtfulStep) {
  submit(1);
  advance(1, 15);
  note_newcomer(config, histories, server_id("faulty"));
  advance(1, 40);
  pb::MemberEntry faulty;
  faulty.mutable_server()->set_name("faulty");
  doubt_steps(config, histories, faulty, {});
  EXPECT_EQ(find_run(config, 1)->doubt().first_step(), 16);
  EXPECT_EQ(find_run(config, 1)->doubt().last_step(), 40);

  submit(2, 1, 10);
  submit(3, 1, 20);
  EXPECT_FALSE(find_run(config, 2)->has_doubt());
  EXPECT_EQ(find_run(config, 3)->doubt().first_step(), 16);
}

TEST_F(RunListTest, AThousandSmallDisksAdmitMoreParticlesThanFitIn32Bits) {
  disks.usable_bytes = 1000 * 7'500'000'000;
  pb::Run run;
  run.set_model("merger");
  EXPECT_EQ(admit_run(*config.mutable_retention(), inputs(), run, 4'400'000'000), "");
  EXPECT_THAT(admit_run(*config.mutable_retention(), inputs(), run, 17'200'000'000), HasSubstr("disk space"));
}

}  // namespace
}  // namespace driftwell
