#include "net/tree_reduce.h"

#include <gtest/gtest.h>

#include <random>

#include "net/test_pool.h"

namespace driftwell::net {
namespace {

constexpr ServerId kGroups = 40, kInAGroup = 15;

ServerId at(ServerId group, ServerId place) { return 1 + group * kInAGroup + place; }

void join(const TreeTask&, const std::vector<SharedBytes>& parts, const Responder& responder) {
  Bytes all;
  for (const SharedBytes& part : parts) all += *part;
  responder.respond(share(all));
}

// Each server answers with its own number, and answers are joined.
class TreeTest : public testing::Test {
 protected:
  TreeTest() {
    for (ServerId server = 1; server <= pool_.size(); ++server) {
      const auto answer = [this, server](const TreeTask& task, const Responder& responder) {
        cancellations_.push_back(task.cancellation);
        if (task.task == "refuse") throw DataError("no");
        ByteWriter writer;
        writer.put(server);
        if (task.task != "hang") responder.respond(share(writer.take()));
      };
      pool_[server].tree.serve(pb::METHOD_TEST, {answer, join});
      targets_[server];
    }
    pool_.run(10s);
  }

  Handle start(const TreeOptions& options) {
    result_.reset();
    return pool_[origin_].tree.run(pb::METHOD_TEST, "", targets_, options,
                                   [this](TreeResult result) { result_ = result; });
  }

  // Checks that every target is accounted for exactly once, and returns how many have answered.
  size_t reduce(const TreeOptions& options, Duration time) {
    const Handle handle = start(options);
    pool_.run(time);
    if (!result_) return 0;
    std::multiset<ServerId> seen;
    for (ByteReader reader(*result_->answer); !reader.done();) seen.insert(reader.get<ServerId>());
    const size_t answered = seen.size();
    seen.insert(result_->failed.begin(), result_->failed.end());
    seen.insert(result_->unasked.begin(), result_->unasked.end());
    EXPECT_EQ(seen.size(), targets_.size());
    for (const auto& [server, target] : targets_) EXPECT_EQ(seen.count(server), 1U);
    return answered;
  }

  std::vector<pb::TreeRequest::Node> tree() {
    return build_tree(pool_[origin_].overlay, targets_, TreeShape::own_group_first);
  }

  TestPool pool_{std::vector<size_t>(kGroups, kInAGroup)};
  const ServerId origin_ = at(3, 4);
  TreeTargets targets_;
  std::optional<TreeResult> result_;
  std::vector<std::shared_ptr<Cancellation>> cancellations_;
};

TEST_F(TreeTest, AsksEveryoneOverWarmLinksEvenPastADeadServerOfItsOwnGroup) {
  const auto contacts = pool_.contacts;
  pool_.silent = {at(3, 9)};
  targets_[at(3, 9)].suspected = true;
  for (const TreeShape shape : {TreeShape::gateways_first, TreeShape::own_group_first}) {
    EXPECT_EQ(reduce({.shape = shape, .wait_for_suspects = false}, 20ms), targets_.size() - 1);
  }
  EXPECT_EQ(pool_.contacts, contacts);
}

TEST_F(TreeTest, ALabThatIsCutOffTakesOnlyLeavesFromAnElection) {
  for (ServerId place = 0; place < kInAGroup; ++place) pool_.silent.insert(at(7, place));
  EXPECT_EQ(reduce({.shape = TreeShape::own_group_first}, kDefaultMaxSilence + 2 * kTick), targets_.size() - kInAGroup);
  EXPECT_TRUE(result_->unasked.empty());
}

TEST_F(TreeTest, NamesThoseBeneathASilentRelayAndAvoidsItNextTime) {
  pool_.silent = {at(7, 4)};
  EXPECT_EQ(reduce({}, kDefaultMaxSilence + 2 * kTick), targets_.size() - kInAGroup);
  EXPECT_EQ(result_->failed, std::vector{at(7, 4)});
  EXPECT_EQ(reduce({}, 1s), targets_.size() - 1);
}

TEST_F(TreeTest, ReturnsWhatItHasByTheDeadline) {
  targets_[at(7, 4)].task = "hang";
  targets_[at(8, 5)].task = "hang";
  targets_[at(9, 4)].task = "refuse";
  EXPECT_EQ(reduce({.call = {.timeout = 2s}}, 2s), targets_.size() - 3);
}

// Each server's answer is a large block that begins with a count, and a merge adds up the counts.
TEST_F(TreeTest, AServerHoldsFewLargeAnswersAtOnceHoweverManyAreAsked) {
  static constexpr size_t kAnswerBytes = 2 << 20;
  const auto block_of = [](uint32_t count) {
    ByteWriter writer;
    writer.put(count);
    return share(writer.take() + Bytes(kAnswerBytes, 0));
  };
  size_t most_bytes = 0;
  for (ServerId server = 1; server <= pool_.size(); ++server) {
    const auto answer = [block_of](const TreeTask&, const Responder& responder) { responder.respond(block_of(1)); };
    const auto merge = [&, server](const TreeTask&, const std::vector<SharedBytes>& parts, const Responder& responder) {
      uint32_t count = 0;
      for (const SharedBytes& part : parts) count += ByteReader(*part).get<uint32_t>();
      most_bytes = std::max(most_bytes, parts.size() * kAnswerBytes);
      pool_[server].overlay.clock().after(50ms, [=] { responder.respond(block_of(count)); });
    };
    pool_[server].tree.serve(pb::METHOD_TEST, {answer, merge});
  }
  const Handle handle = start({.adds_up = true});
  pool_.run(5s);
  ASSERT_TRUE(result_);
  EXPECT_EQ(ByteReader(*result_->answer).get<uint32_t>(), targets_.size());
  EXPECT_LE(most_bytes, 2 * kMaxUnmergedBytes + 2 * kAnswerBytes);
}

// Each answer is a large block with a byte for each server, which counts how often that server is in it.
TEST_F(TreeTest, LargeAnswersCountExactlyOnceWhateverFails) {
  static constexpr size_t kAnswerBytes = kMaxUnannouncedBytes + 1;
  std::mt19937 random(1);
  for (ServerId server = 1; server <= pool_.size(); ++server) {
    const auto answer = [server](const TreeTask&, const Responder& responder) {
      Bytes block(kAnswerBytes, 0);
      block[server] = 1;
      responder.respond(share(std::move(block)));
    };
    const auto merge = [&, server](const TreeTask&, const std::vector<SharedBytes>& parts, const Responder& responder) {
      Bytes sum(kAnswerBytes, 0);
      for (const SharedBytes& part : parts) {
        for (ServerId other = 1; other <= pool_.size(); ++other)
          sum[other] = static_cast<char>(sum[other] + (*part)[other]);
      }
      if (random() % 20 == 0) return responder.refuse("no");
      pool_[server].overlay.clock().after(50ms, [responder, sum = share(std::move(sum))] { responder.respond(sum); });
    };
    pool_[server].tree.serve(pb::METHOD_TEST, {answer, merge});
  }
  pool_.filter = [&](ServerId, ServerId, const pb::Frame&, const SharedBytes&) { return random() % 50 != 0; };
  pool_.repeats = [&] { return random() % 10 == 0; };

  size_t counted = 0;
  for (const Duration timeout : {Duration(300ms), Duration(1s), Duration(5s)}) {
    const Handle handle = start({.call = {.timeout = timeout}, .adds_up = true});
    for (int death = 0; death < 20; ++death) {
      pool_.run(10ms);
      if (const ServerId victim = 1 + random() % pool_.size(); victim != origin_) pool_.silent.insert(victim);
    }
    pool_.run(timeout + 1s);
    ASSERT_TRUE(result_);
    for (const auto& [server, target] : targets_) {
      const int in_sum = result_->answer ? (*result_->answer)[server] : 0;
      counted += in_sum;
      EXPECT_EQ(in_sum + std::ranges::count(result_->failed, server) + std::ranges::count(result_->unasked, server), 1);
    }
  }
  EXPECT_GT(counted, targets_.size() / 2);
}

TEST_F(TreeTest, PartialAnswersCountExactlyOnceWhateverFails) {
  std::mt19937 random(1);
  for (ServerId server = 1; server <= pool_.size(); ++server) {
    const auto answer = [&, server](const TreeTask&, const Responder& responder) {
      ByteWriter writer;
      writer.put(server);
      pool_.after(random() % 500 * 1ms, [responder, bytes = share(writer.take())] { responder.respond(bytes); });
    };
    pool_[server].tree.serve(pb::METHOD_TEST, {answer, join});
  }
  pool_.filter = [&](ServerId, ServerId, const pb::Frame&, const SharedBytes&) { return random() % 20 != 0; };
  pool_.repeats = [&] { return random() % 10 == 0; };
  std::multiset<ServerId> seen;
  const auto take = [&](const Bytes& answer, std::span<const ServerId> servers) {
    std::multiset<ServerId> inside;
    for (ByteReader reader(answer); !reader.done();) inside.insert(reader.get<ServerId>());
    EXPECT_EQ(inside, std::multiset(servers.begin(), servers.end()));
    seen.merge(inside);
  };
  const Handle handle = start({.on_answer = take, .partial_after = 100ms});
  pool_.run(250ms);
  EXPECT_GT(seen.size(), targets_.size() / 4);
  pool_.silent = {at(7, 4), at(8, 4), at(9, 5)};
  pool_.run(3s);
  ASSERT_TRUE(result_);
  EXPECT_GT(seen.size(), targets_.size() - 2 * kInAGroup);
  seen.insert(result_->failed.begin(), result_->failed.end());
  seen.insert(result_->unasked.begin(), result_->unasked.end());
  for (const auto& [server, target] : targets_) EXPECT_EQ(seen.count(server), 1U);
}

TEST_F(TreeTest, ARelayThatIsNotAskedForTheRestStops) {
  targets_[at(7, 5)].task = "hang";
  for (const Duration until : {Duration(101500us), Duration(200ms)}) {
    Handle handle = start({.call = {.timeout = 1h}, .partial_after = 100ms});
    pool_.run(until);
    handle = {};
    pool_.run(kRestKeptFor + 4 * kTick);
    for (const auto& cancellation : cancellations_) EXPECT_TRUE(cancellation->cancelled());
  }
}

TEST_F(TreeTest, CancelsAllTheWayDown) {
  for (auto& [server, target] : targets_) target.task = "hang";
  Handle handle = start({});
  pool_.run(10ms);
  handle = {};
  pool_.run(3 * kTick);
  EXPECT_EQ(cancellations_.size(), targets_.size());
  for (const auto& cancellation : cancellations_) EXPECT_TRUE(cancellation->cancelled());
}

TEST_F(TreeTest, AServerThatIsCutOffCallsFewOthers) {
  for (auto& [server, target] : targets_) target.suspected = server != origin_;
  EXPECT_EQ(tree().size(), (kInAGroup - 1) + (kGroups - 1) + kTreeFanOut);
}

TEST_F(TreeTest, ReachesServersOutsideTheGroups) {
  for (ServerId server = 1001; server < 1400; ++server) targets_[server];
  EXPECT_EQ(tree().size(), targets_.size() - 1);
}

}  // namespace
}  // namespace driftwell::net
