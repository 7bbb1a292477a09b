#include "cluster/catalog/capacity.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

pb::NodeStatus server_on(const char* machine, uint32_t threads, uint64_t memory_bytes, uint64_t machine_memory_bytes) {
  pb::NodeStatus node_status;
  pb::Server& server = *node_status.mutable_server();
  server.set_machine(machine);
  server.set_threads(threads);
  server.set_memory_bytes(memory_bytes);
  server.set_machine_memory_bytes(machine_memory_bytes);
  return node_status;
}

TEST(UsableMemory, IsSharedByThreadsUnlessThereIsALimit) {
  const Participants servers{
      {1, server_on("alone", 1, 800, 800)},  {2, server_on("shared", 1, 800, 800)},
      {3, server_on("shared", 3, 800, 800)}, {4, server_on("shared", 2, 50, 800)},  // Its control group has a limit.
      {5, server_on("shared", 2, 250, 0)},                                          // Its owner has set one.
      {6, server_on("unknown", 0, 0, 0)}};
  const std::map<ServerId, uint64_t> expected{{1, 800}, {2, 100}, {3, 300}, {4, 50}, {5, 250}, {6, 0}};
  EXPECT_EQ(usable_memory(servers), expected);
}

TEST(CanDoWithout, NeedsASecondLabAMachineForEachCopyAndTheMemory) {
  Participants servers;
  for (const ServerId id : {1, 2, 3, 4}) {
    servers[id] = server_on(std::to_string(id).c_str(), 1, 1'000'000, 0);
    servers[id].mutable_server()->set_lab(id <= 2 ? "a" : "b");
  }
  pb::Run run;
  EXPECT_TRUE(can_do_without(servers, {1, 3}, run, 100));
  EXPECT_FALSE(can_do_without(servers, {1, 2}, run, 100));
  EXPECT_FALSE(can_do_without(servers, {1, 3}, run, 1'000'000));
  run.set_copies(3);
  EXPECT_FALSE(can_do_without(servers, {1, 3}, run, 100));
}

TEST(LackOfMemory, CountsBeyond32Bits) {
  Participants servers;
  for (ServerId id = 1; id <= 1000; ++id) servers[id] = server_on(std::to_string(id).c_str(), 1, 2'800'000'000, 0);
  EXPECT_EQ(lack_of_memory(4'400'000'000, servers, {}), "");
  EXPECT_TRUE(lack_of_memory(13'000'000'000, servers, {}).starts_with("13000000000 particles need"));
}

}  // namespace
}  // namespace driftwell
