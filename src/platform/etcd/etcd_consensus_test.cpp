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

  // Tries until the etcd cluster answers.
  Outcome write(size_t voter, uint64_t epoch, const Bytes& value) {
    std::optional<Outcome> outcome = Outcome::unavailable;
    run_until(loop_, [&] {
      if (outcome != Outcome::unavailable) return outcome.has_value();
      outcome.reset();
      voters_[voter]->write(kEtcdCluster, Epoch{epoch}, value, [&](Outcome result) { outcome = result; });
      return false;
    });
    return outcome.value_or(Outcome::unavailable);
  }

  std::optional<Bytes> try_read(size_t voter) {
    bool answered = false;
    std::optional<Bytes> result;
    voters_[voter]->read(kEtcdCluster, [&](Outcome outcome, Bytes value) {
      answered = true;
      if (outcome == Outcome::done) result = value;
    });
    run_until(loop_, [&] { return answered; });
    return result;
  }

  Bytes read(size_t voter) {
    std::optional<Bytes> value;
    run_until(loop_, [&] { return (value = try_read(voter)).has_value(); });
    return value.value_or("no answer");
  }

  TestBed pool_;
  EventLoop loop_;
  EtcdCluster etcd_cluster_;
  std::vector<std::unique_ptr<Credentials>> credentials_;
  std::vector<std::unique_ptr<EtcdConsensus>> voters_;
};

TEST_F(EtcdClusterTest, ALaterEpochFencesAnEarlierOne) {
  EXPECT_EQ(read(0), "");
  EXPECT_EQ(write(0, 1, "one"), Outcome::done);
  EXPECT_EQ(write(0, 1, "again"), Outcome::done);
  EXPECT_EQ(read(1), "again");
  EXPECT_EQ(write(1, 16, "sixteen"), Outcome::done);
  EXPECT_EQ(write(0, 2, "late"), Outcome::fenced);
  EXPECT_EQ(read(2), "sixteen");
}

TEST_F(EtcdClusterTest, NeedsAMajorityAndTakesNobodyBack) {
  ASSERT_EQ(write(0, 1, "one"), Outcome::done);
  voters_[0]->sit({});
  EXPECT_EQ(write(1, 2, "two"), Outcome::done);

  voters_[0]->sit({etcd_cluster_});
  EXPECT_FALSE(voters_[0]->sitting(kEtcdCluster));
  voters_[1]->sit({});
  EXPECT_TRUE(voters_[2]->sitting(kEtcdCluster));
  EXPECT_EQ(try_read(2), std::nullopt);
}

}  // namespace
}  // namespace driftwell
