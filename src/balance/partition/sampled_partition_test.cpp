#include "balance/partition/sampled_partition.h"

#include <gtest/gtest.h>

#include <map>

namespace driftwell::balance {
namespace {

constexpr uint64_t kServers = 16;
constexpr uint64_t kShare = 2'000'000;
constexpr uint64_t kCount = kServers * kShare;
constexpr uint64_t kKeys = 16384;

WorkerSet even_worker_set() {
  WorkerSet worker_set{.leader = 1};
  for (ServerId id = 1; id <= kServers; ++id) worker_set.servers.push_back({id, "lab", std::to_string(id)});
  return worker_set;
}

// Spread evenly over this part of the curve, around its middle.
std::vector<Key> cloud(double width) {
  std::vector<Key> keys;
  for (uint64_t i = 0; i < kKeys; ++i) {
    keys.push_back({{static_cast<uint64_t>(0x1p62 * (1 + width * (static_cast<double>(i) / kKeys - 0.5)))}});
  }
  return keys;
}

// What the servers would report, with a piece for every key.
std::vector<ServerLoad> loads_of(const Plan& plan, const std::vector<Key>& keys) {
  std::map<ServerId, ServerLoad> by_server;
  auto key = keys.begin();
  for (size_t i = 0; i < plan.slices.size(); ++i) {
    SliceLoad load{plan.slices[i].id};
    for (; key != keys.end() && (i + 1 == plan.slices.size() || *key < plan.slices[i + 1].from); ++key) {
      load.profile.push_back({*key, kCount / kKeys, 150.0 * kCount / kKeys});
    }
    ServerLoad& server = by_server[plan.slices[i].owner];
    server.id = plan.slices[i].owner;
    server.busy_s += 200e-9 * kCount / kKeys * static_cast<double>(load.profile.size());
    server.slices.push_back(std::move(load));
  }
  std::vector<ServerLoad> loads;
  for (const auto& entry : by_server) loads.push_back(entry.second);
  return loads;
}

double largest_share(const Plan& plan, const std::vector<Key>& keys) {
  size_t most = 0;
  for (const ServerLoad& load : loads_of(plan, keys)) {
    size_t owned = 0;
    for (const SliceLoad& slice : load.slices) owned += slice.profile.size();
    most = std::max(most, owned);
  }
  return static_cast<double>(most) * kServers / kKeys;
}

class SampledPartition : public testing::Test {
 protected:
  void step_to(double width) {
    const std::vector<Key> keys = cloud(width);
    const Plan next = balancer_.preview_share() > 0 ? balancer_.revise_with_preview(worker_set_, plan_, keys)
                                                    : balancer_.revise(worker_set_, plan_);
    validate_transition(plan_, next);
    plan_ = next;
    balancer_.observe(plan_, loads_of(plan_, keys));
  }

  const WorkerSet worker_set_ = even_worker_set();
  Balancer balancer_{BalanceMode::adaptive, 1};
  Plan plan_ = balancer_.first_plan(worker_set_, cloud(1), kCount);
};

TEST_F(SampledPartition, SlowChangeNeedsNoPreview) {
  for (int step = 0; step < 20; ++step) {
    step_to(1 - 0.004 * step);
    EXPECT_EQ(balancer_.preview_share(), 0);
  }
}

TEST_F(SampledPartition, SharesStayEvenThroughACollapseAndPreviewsEndAfterIt) {
  double width = 1;
  for (const double factor : {1.0, 0.95, 0.9, 0.8, 0.5, 0.1, 0.01, 30.0, 5.0, 1.5}) {
    step_to(width *= factor);
    EXPECT_LT(largest_share(plan_, cloud(width)), 1.25);
  }
  for (int step = 0; step < 10; ++step) step_to(width);
  EXPECT_EQ(balancer_.preview_share(), 0);
}

TEST_F(SampledPartition, CutsStandIfTheyWillDoAndSlicesOutlastNewOnes) {
  const Plan before = plan_;
  balancer_.surprised();
  step_to(0.95);
  ASSERT_EQ(plan_.slices.size(), before.slices.size());
  for (size_t i = 0; i < plan_.slices.size(); ++i) EXPECT_EQ(plan_.slices[i].from, before.slices[i].from);

  step_to(0.1);
  std::map<SliceId, ServerId> owners;
  for (const SlicePlan& slice : before.slices) owners[slice.id] = slice.owner;
  for (const SlicePlan& slice : plan_.slices) EXPECT_EQ(owners[slice.id], slice.owner);
}

TEST_F(SampledPartition, AnyPreviewGivesAPlan) {
  for (const std::vector<Key>& keys : {std::vector<Key>{}, {Key{}}, std::vector(100, Key{{5}}), cloud(1)}) {
    const Plan next = balancer_.revise_with_preview(worker_set_, plan_, keys);
    validate_transition(plan_, next);
    plan_ = next;
  }
}

TEST(Allowance, RefusesOnlyWhatIsBothUnforeseenAndTooMuch) {
  const Allowance usual{kShare, 4ULL << 30};
  EXPECT_TRUE(usual.admits(0, 3 * kShare));
  EXPECT_FALSE(usual.admits(0, 5 * kShare));
  const Allowance full{kShare, 200 * kShare};
  EXPECT_TRUE(full.admits(0, kShare));
  EXPECT_FALSE(full.admits(kShare, kShare / 2));
  EXPECT_TRUE((Allowance{kShare, 0}.admits(0, kCount)));
}

}  // namespace
}  // namespace driftwell::balance
