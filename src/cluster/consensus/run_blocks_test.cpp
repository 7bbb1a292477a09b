#include "cluster/consensus/run_blocks.h"

#include <google/protobuf/util/message_differencer.h>
#include <gtest/gtest.h>

#include <random>

#include "base/errors.h"

namespace driftwell {
namespace {

using google::protobuf::util::MessageDifferencer;

void add_run(pb::ClusterConfig& config, uint64_t id, bool is_replay) {
  pb::Run& run = *config.add_runs();
  run.set_id(id);
  for (const char* label : {"a", "b", "c"}) (*run.mutable_labels())[label] = label;
  if (is_replay) return;
  config.set_runs_submitted(config.runs_submitted() + 1);
  run.set_number(config.runs_submitted());
}

TEST(RunBlocksTest, AnyChangeArrivesWholeAndSendsFewRuns) {
  std::mt19937_64 random(1);
  pb::ClusterConfig draft;
  (*draft.mutable_notes())["key"] = "value";
  SharedConfig server = unabridged(draft, nullptr), journal = server;
  for (int change = 0; change < 600; ++change) {
    const uint64_t kind = draft.runs().empty() ? 9 : random() % 10;
    const int place = static_cast<int>(random() % std::max(draft.runs_size(), 1));
    if (kind < 2) draft.mutable_runs()->DeleteSubrange(place, 1);
    if (kind == 2 || kind == 3) draft.mutable_runs(place)->set_suspended_at(change);
    if (kind > 3) add_run(draft, random(), change % 100 == 7);
    const pb::ClusterConfig sent = abridged(draft, blocks_of(server));
    ASSERT_LT(sent.runs_size(), 70);
    const SharedConfig before = std::exchange(server, unabridged(sent, server));
    journal = unabridged(abridged(server, blocks_of(before)), journal, MatchBlocks::by_first_run);
    if (change % 10 != 9) continue;
    ASSERT_TRUE(MessageDifferencer::Equals(*server, draft));
    ASSERT_TRUE(MessageDifferencer::Equals(*journal, draft));
    ASSERT_EQ(blocks_of(server), blocks_of(unabridged(draft, nullptr)));
  }
  EXPECT_GT(draft.runs_size(), 200);
}

TEST(RunBlocksTest, ABlockMustBeKnownAndIsUsedOnce) {
  pb::ClusterConfig config;
  for (uint64_t id = 1; id < 40; ++id) add_run(config, id, false);
  const SharedConfig known = unabridged(config, nullptr);
  pb::ClusterConfig sent = abridged(known, blocks_of(known));
  EXPECT_EQ(&unabridged(sent, known)->runs(20), &known->runs(20));
  config.mutable_runs(3)->set_name("changed");
  EXPECT_THROW(unabridged(sent, unabridged(config, nullptr)), DataError);
  *sent.add_runs() = sent.runs(0);
  EXPECT_THROW(unabridged(sent, known), DataError);
}

}  // namespace
}  // namespace driftwell
