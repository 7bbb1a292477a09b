#include "cluster/leader/recovery_point.h"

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

}  // namespace
}  // namespace driftwell
