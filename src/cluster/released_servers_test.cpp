// The replicator with the real rules of membership.
#include "cluster/consensus/log_replicator.h"

#include <gtest/gtest.h>

#include "cluster/catalog/member_rules.h"
#include "cluster/consensus/test_environment.h"
#include "cluster/log_rules.h"
#include "env/memory_disk.h"
#include "net/test_pool.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// An epoch can open with a server whose removal the last leader has begun. The tree of the appends changes only when a
// step is stored, so it can still have that server when it has been dropped and released.
TEST(LogReplicator, GoesOnWhileARemovedAndReleasedServerIsStillInItsTree) {
  net::TestPool pool{{1}};
  SlowExecutor executor{pool};
  NoSignatures signatures;
  MemoryDisk disk;
  Store store{disk, {}};
  Context context{{pool, executor, pool[1], disk, store, signatures}, {}};
  const auto config = std::make_shared<pb::ClusterConfig>();
  const auto plan = std::make_shared<Plan>();
  Participants participants;
  for (const std::string name : {"a", "b", "c", "leaver"}) {
    pb::MemberEntry& member = *config->add_members();
    member.mutable_server()->set_name(name);
    member.set_state(name == "leaver" ? pb::MemberEntry::LEAVING : pb::MemberEntry::ENROLLED);
    *participants[server_id(name)].mutable_server() = member.server();
    plan->parents[server_id(name)] = name == "a" ? 0 : server_id("a");
  }
  MetadataLog::write_state(disk, {Epoch{1}, config});
  const MetadataLog log(context, log_rules(), {});
  uint64_t appended = 0;
  LogReplicator replicator(context, log, member_rules(), Epoch{2}, participants, Step{}, plan,
                           {.announce = [&](const pb::Message& message) { appended += message.has_append() ? 1 : 0; },
                            .fail = [](const std::exception_ptr& failure) { std::rethrow_exception(failure); },
                            .before_append = [] {},
                            .slow_to_sync = [] { return std::vector<ServerId>(); },
                            .committed = [] {},
                            .date = [&] { return context.options.date(); },
                            .median_date = [] { return 0; },
                            .is_removal_done = [](ServerId) { return false; }});
  const auto commit = [&] {
    replicator.when_committed([] {});
    pool.run(10ms);
    replicator.acked(appended);
  };
  for (int i = 0; i < 3; ++i) commit();
  ASSERT_EQ(find_member(replicator.config(), server_id("leaver")), nullptr);
  ASSERT_TRUE(replicator.has_caught_up(server_id("leaver")));

  participants.erase(server_id("leaver"));
  commit();
  EXPECT_EQ(replicator.committed_number(), 4U);
}

}  // namespace
}  // namespace driftwell
