#include "cluster/consensus/succession.h"

#include <gmock/gmock.h>

namespace driftwell {
namespace {

using testing::ElementsAre;

class SuccessionTest : public testing::Test {
 protected:
  // Server i + 1 is of the lab labs[i], and has a machine of its own.
  void gather(std::string_view labs) {
    for (ServerId id = 1; id <= labs.size(); ++id) {
      participants_[id].mutable_server()->set_lab(std::string(1, labs[id - 1]));
      participants_[id].mutable_server()->set_machine(std::to_string(id));
    }
  }

  // The new voters, or none if the list stays.
  std::vector<ServerId> revise(ServerId leader) {
    const auto revised = revise_succession(config_, leader, participants_, [&](ServerId id) { return id != unfit_; });
    if (!revised) return {};
    *config_.mutable_succession() = *revised;
    std::vector<ServerId> voters;
    for (const auto& voter : revised->voters()) voters.push_back(voter.server());
    return voters;
  }

  pb::ClusterConfig config_;
  Participants participants_;
  ServerId unfit_ = 0;
};

TEST_F(SuccessionTest, FiveLabsGiveOneVoterEach) {
  gather("aabbccddeeff");
  EXPECT_THAT(revise(2), ElementsAre(2, 3, 5, 7, 9));
}

TEST_F(SuccessionTest, OneLabGivesThreeVotersOnDistinctMachines) {
  gather("aaaaa");
  participants_[2].mutable_server()->set_machine("1");
  EXPECT_THAT(revise(1), ElementsAre(1, 3, 4));
}

TEST_F(SuccessionTest, AVoterThatTakesTheLeadKeepsTheList) {
  gather("aabbcc");
  EXPECT_THAT(revise(1), ElementsAre(1, 3, 5));
  EXPECT_THAT(revise(3), ElementsAre());
  EXPECT_THAT(revise(4), ElementsAre(4, 1, 5));
}

TEST_F(SuccessionTest, OnlyAnAbsentOrUnfitVoterIsReplaced) {
  gather("aabbcc");
  revise(1);
  unfit_ = 3;
  EXPECT_THAT(revise(1), ElementsAre(1, 5, 4));
  unfit_ = 0;
  participants_.erase(5);
  EXPECT_THAT(revise(1), ElementsAre(1, 4, 6));
}

TEST_F(SuccessionTest, ASlowServerComesLast) {
  gather("aaaa");
  participants_[2].mutable_server()->set_threads(1);
  participants_[2].set_cpu_share(0.1F);
  EXPECT_THAT(revise(1), ElementsAre(1, 3, 4));
}

TEST_F(SuccessionTest, AListOfEveryoneIsCutDown) {
  gather("aabbcc");
  for (const auto& entry : participants_) config_.mutable_succession()->add_voters()->set_server(entry.first);
  EXPECT_THAT(revise(1), ElementsAre(1, 3, 5));
}

}  // namespace
}  // namespace driftwell
