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

}  // namespace
}  // namespace driftwell
