#include "cluster/leader/lab_quarantine.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr int kLabs = 10;
constexpr int kLabSize = 9;

std::string name_of(int lab, int place) { return fmt::format("s{}-{}", lab, place); }
ServerId id(int lab, int place) { return server_id(name_of(lab, place)); }

class LabQuarantineTest : public testing::Test {
 protected:
  LabQuarantineTest() {
    for (int lab = 0; lab < kLabs; ++lab) {
      for (int place = 0; place < kLabSize; ++place) {
        pb::Server& server = *config_.add_members()->mutable_server();
        server.set_name(name_of(lab, place));
        server.set_machine(server.name());
        server.set_lab(std::to_string(lab));
        plan_.parents[id(lab, place)] = 0;
      }
    }
  }

  std::optional<std::string> review(const LabQuarantine::Losses& losses) {
    return labs_.review(config_, plan_, losses, now_);
  }
  void darken_first_lab() { ASSERT_EQ(review({{id(0, 0), id(0, 1)}, {id(0, 0)}}), "0"); }

  // So many of the first lab's servers keep asking to take part.
  void pass(Duration time, int heard) {
    for (const Instant end = now_ + time; now_ < end; now_ += 500ms) {
      for (int place = 0; place < heard; ++place) labs_.heard(id(0, place), now_);
      labs_.tick(now_);
    }
  }
  bool is_dark() const { return labs_.contains(id(0, kLabSize - 1)); }

  // In a prepare round by the last lab, the first servers of so many labs are missing.
  bool seems_to_fade(int thinned_labs, int missing_in_each) const {
    std::set<ServerId> present;
    for (int lab = 0; lab < kLabs; ++lab) {
      for (int place = lab < thinned_labs ? missing_in_each : 0; place < kLabSize; ++place)
        present.insert(id(lab, place));
    }
    return own_lab_is_fading(config_, "9", present, {});
  }

 private:
  pb::ClusterConfig config_;
  Plan plan_;
  LabQuarantine labs_{"9"};
  Instant now_ = 1h;
};

TEST_F(LabQuarantineTest, TakesTwoMachinesOfTheLabInWhichTheFailureBegan) {
  EXPECT_EQ(review({{id(0, 0), id(1, 0), id(1, 1)}, {id(0, 0)}}), std::nullopt);
  pass(40s, 0);
  EXPECT_EQ(review({{id(0, 1)}, {id(0, 1)}}), std::nullopt);
  pass(5s, 0);
  EXPECT_EQ(review({{id(0, 2)}, {id(0, 2)}}), "0");
  EXPECT_TRUE(is_dark());
}

TEST_F(LabQuarantineTest, SparesTheLeadersLabAndFourFifthsOfThePool) {
  const auto lose = [&](int lab) { return review({{id(lab, 0), id(lab, 1), id(lab, 2), id(lab, 3)}, {}}); };
  EXPECT_EQ(lose(9), std::nullopt);
  EXPECT_EQ(lose(0), "0");
  EXPECT_EQ(lose(1), "1");
  EXPECT_EQ(lose(2), std::nullopt);
}

TEST_F(LabQuarantineTest, TheLeaderSuspectsItsOwnLabIfItMissesManyInMostOthers) {
  EXPECT_TRUE(seems_to_fade(9, 2));
  EXPECT_FALSE(seems_to_fade(9, 1));
  EXPECT_FALSE(seems_to_fade(4, kLabSize));
  EXPECT_FALSE(seems_to_fade(10, 2));
}

TEST_F(LabQuarantineTest, ALabThatReturnsAtOnceIsTakenBackAtOnce) {
  darken_first_lab();
  pass(100s, 0);
  EXPECT_TRUE(is_dark());
  pass(1s, kLabSize);
  EXPECT_FALSE(is_dark());
}

TEST_F(LabQuarantineTest, ALabThatReturnsSlowlyWaitsForTheLastLinks) {
  darken_first_lab();
  pass(20s, 0);
  for (int heard = 1; heard <= kLabSize; ++heard) pass(3s, heard);
  EXPECT_TRUE(is_dark());
  pass(6s, kLabSize);
  EXPECT_FALSE(is_dark());
}

TEST_F(LabQuarantineTest, TheLivingDoNotWaitForTheDeadForEver) {
  darken_first_lab();
  pass(40s, 1);
  EXPECT_FALSE(is_dark());
}

}  // namespace
}  // namespace driftwell
