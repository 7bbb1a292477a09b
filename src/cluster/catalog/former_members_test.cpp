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

}  // namespace
}  // namespace driftwell
