#include "cluster/catalog/former_members.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

TEST(FormerMembers, ALabIsNotForgottenWhenAnotherUsesItsServersName) {
  pb::ClusterConfig config;
  const auto remove_server_of = [&](const std::string& lab) {
    pb::Server server;
    server.set_name("d");
    server.set_lab(lab);
    (*config.mutable_removals())["d"];
    note_former_member(config, server);
  };
  pb::AccessRecord revocation;
  revocation.set_kind(pb::AccessRecord::LAB);
  revocation.set_name("north");

  remove_server_of("south");
  remove_server_of("south");
  EXPECT_FALSE(may_have_been_member(config, revocation));
  for (const char* lab : {"north", "south", "south"}) {
    remove_server_of(lab);
    EXPECT_TRUE(may_have_been_member(config, revocation));
  }
}

TEST(FormerMembers, ThoseThatAForcedRevocationHasDroppedCountOnlyUntilTheirStepsAreMarked) {
  pb::ClusterConfig config;
  (*config.mutable_notes())[dropped_member_note("d")] = "";
  pb::AccessRecord forced;
  forced.set_kind(pb::AccessRecord::LAB);
  forced.add_other_members(1);
  EXPECT_TRUE(may_have_been_member(config, forced));
  note_unconfirmed_steps(config, {});
  EXPECT_FALSE(may_have_been_member(config, forced));
}

TEST(FormerMembers, ThoseThatAnUndoneRevocationHadShutOutCountAgainOnlyAfterTheirReturn) {
  for (const bool is_guest : {false, true}) {
    pb::ClusterConfig config;
    pb::Server server;
    server.set_name("d");
    server.set_lab("north");
    server.set_is_guest(is_guest);
    if (!is_guest) (*config.mutable_removals())["d"];
    note_former_member(config, server);
    pb::AccessRecord record;
    record.set_kind(pb::AccessRecord::LAB);
    record.set_name("north");
    const AccessRecords undone{{{pb::AccessRecord::LAB, "north"}, record}};

    EXPECT_TRUE(may_have_been_member(config, record, undone));
    note_undone_revocation(config, record);
    EXPECT_FALSE(may_have_been_member(config, record, undone));
    EXPECT_TRUE(may_have_been_member(config, record)) << "a note that no signed record backs";
    note_former_member(config, server);
    EXPECT_TRUE(may_have_been_member(config, record, undone));
  }
}

TEST(FormerMembers, OnlyTheLabsOfGuestsAreRemembered) {
  pb::ClusterConfig config;
  pb::Server server;
  server.set_is_guest(true);
  for (int job = 0; job < 2000; ++job) {
    server.set_name("job-" + std::to_string(job));
    server.set_lab(job == 0 ? "north" : "south");
    note_former_member(config, server);
  }
  EXPECT_EQ(config.notes_size(), 2);
  EXPECT_EQ(labs_with_former_guests(config), (std::set<std::string>{"north", "south"}));
}

TEST(UnconfirmedSteps, AreNotedForEveryRunOfAFullPool) {
  pb::ClusterConfig config;
  std::map<uint64_t, uint64_t> newest;
  for (uint64_t i = 0; i < 4500; ++i) {
    config.add_runs()->set_id(UINT64_MAX - i);
    newest[UINT64_MAX - i] = i % 100 == 99 ? UINT64_MAX - 2 * i : 0;
  }
  note_unconfirmed_steps(config, newest);
  for (const int place : {0, 99, 2000, 2099, 4498, 4499}) {
    const pb::Run& run = config.runs(place);
    EXPECT_EQ(last_unconfirmed_step(config, run), newest.at(run.id()));
    EXPECT_EQ(had_only_step_0(config, run), newest.at(run.id()) == 0);
  }
}

}  // namespace
}  // namespace driftwell
