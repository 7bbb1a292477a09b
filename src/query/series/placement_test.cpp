#include "query/series/placement.h"

#include <gtest/gtest.h>

#include "cluster/consensus/config.h"

namespace driftwell {
namespace {

TEST(SeriesPlacement, TheTwoKeepersAreOnTwoMachines) {
  pb::ClusterConfig config;
  std::map<ServerId, char> machines;
  for (const std::string name : {"a1", "a2", "b1", "b2", "c1", "c2"}) {
    pb::Server& server = *config.add_members()->mutable_server();
    server.set_name(name);
    server.set_lab("lab");
    server.set_machine(name.substr(0, 1));
    machines[server_id(name)] = name[0];
  }
  pb::SeriesState state;
  for (uint64_t id = 1; id <= 50; ++id) {
    state.set_id(id);
    const std::vector<ServerId> servers = ranking(config, state);
    ASSERT_EQ(std::set(servers.begin(), servers.end()).size(), machines.size());
    EXPECT_NE(machines.at(servers[0]), machines.at(servers[1])) << id;
  }
}

}  // namespace
}  // namespace driftwell
