#include "platform/etcd/etcd_consensus.h"

#include <random>

#include "platform/address.h"
#include "platform/test_bed.h"

namespace driftwell {
namespace {

using Outcome = Consensus::Outcome;
constexpr uint64_t kEtcdCluster = 7;

// Each voter has a random loopback address of its own, so that tests never compete for ports.
class EtcdClusterTest : public testing::Test {
 protected:
  void SetUp() override {
    std::random_device random;
    EtcdCluster etcd_cluster{.id = kEtcdCluster, .slot = 1};
    for (const std::string name : {"a", "b", "c"}) {
      const Address address{fmt::format("127.{}.{}.{}", 1 + random() % 250, random() % 250, 1 + random() % 250), 17400};
      credentials_.push_back(std::make_unique<Credentials>(pool_.folder / name,
                                                           pool_.authority.invite(name, std::chrono::hours(1), {}),
                                                           name, std::vector{address.host}));
      voters_.push_back(std::make_unique<EtcdConsensus>(
          loop_, EtcdConfig{pool_.folder / name / std::string(120, 'x'), server_id(name), address.host, address.port,
                            credentials_.back().get()}));
      etcd_cluster.voters.push_back({server_id(name), address.text()});
    }
    for (const auto& voter : voters_) voter->sit({etcd_cluster});
    etcd_cluster_ = etcd_cluster;
  }

  Outcome try_write(size_t voter, uint64_t epoch) {
    std::optional<Outcome> outcome;
    voters_[voter]->write(kEtcdCluster, Epoch{epoch}, "value", [&](Outcome result) { outcome = result; });
    run_until(loop_, [&] { return outcome.has_value(); });
    return outcome.value();
  }

  // Tries until the etcd cluster answers.
  Outcome write(size_t voter, uint64_t epoch) {
    Outcome outcome = Outcome::unavailable;
    run_until(loop_, [&] { return (outcome = try_write(voter, epoch)) != Outcome::unavailable; });
    return outcome;
  }

  TestBed pool_;
  EventLoop loop_;
  EtcdCluster etcd_cluster_;
  std::vector<std::unique_ptr<Credentials>> credentials_;
  std::vector<std::unique_ptr<EtcdConsensus>> voters_;
};

TEST_F(EtcdClusterTest, ALaterEpochFencesAnEarlierOne) {
  EXPECT_EQ(write(0, 1), Outcome::done);
  EXPECT_EQ(write(0, 1), Outcome::done);
  EXPECT_EQ(write(1, 16), Outcome::done);
  EXPECT_EQ(write(0, 2), Outcome::fenced);
  EXPECT_EQ(write(2, 15), Outcome::fenced);
  EXPECT_EQ(write(2, 17), Outcome::done);
}

TEST_F(EtcdClusterTest, NeedsAMajorityAndTakesNobodyBack) {
  ASSERT_EQ(write(0, 1), Outcome::done);
  voters_[0]->sit({});
  EXPECT_EQ(write(1, 2), Outcome::done);

  voters_[0]->sit({etcd_cluster_});
  EXPECT_FALSE(voters_[0]->sitting(kEtcdCluster));
  voters_[1]->sit({});
  EXPECT_TRUE(voters_[2]->sitting(kEtcdCluster));
  EXPECT_EQ(try_write(2, 3), Outcome::unavailable);
}

}  // namespace
}  // namespace driftwell
