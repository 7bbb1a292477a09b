#include "cluster/server/poll_tree.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

constexpr ServerId kGroups = 40, kInAGroup = 15;

ServerId at(ServerId group, ServerId place) { return 1 + group * kInAGroup + place; }

class AlongGroups : public testing::Test {
 protected:
  AlongGroups() {
    for (ServerId group = 0; group < kGroups; ++group) {
      groups.emplace_back();
      for (ServerId place = 0; place < kInAGroup; ++place) add(groups.back().emplace_back(at(group, place)));
    }
  }

  PollTarget& add(ServerId server) {
    targets[server].contact.set_server(server);
    return targets[server];
  }

  std::map<ServerId, ServerId> askers() const {
    std::map<ServerId, ServerId> found;
    const Forest forest = along_groups(targets, groups, origin);
    for (const pb::Poll::Target& target : forest) EXPECT_TRUE(found.emplace(target.contact().server(), origin).second);
    for (size_t i = 0; i < forest.size(); ++i) {
      for (size_t below = 1; below <= forest[i].descendants(); ++below) {
        EXPECT_FALSE(forest[i].suspected());
        found[forest[i + below].contact().server()] = forest[i].contact().server();
      }
    }
    return found;
  }

  const ServerId origin = at(3, 4);
  std::vector<std::vector<ServerId>> groups;
  PollTargets targets;
};

TEST_F(AlongGroups, AsksEveryoneOverWarmLinksEvenPastADeadGroupPeer) {
  targets[at(3, 9)].suspected = true;
  const auto found = askers();
  EXPECT_EQ(found.size(), targets.size() - 1);
  for (const auto& [server, asker] : found) {
    const bool same_group = (server - 1) / kInAGroup == (asker - 1) / kInAGroup;
    const bool same_place = (server - 1) % kInAGroup == (asker - 1) % kInAGroup;
    EXPECT_TRUE(same_group || same_place) << server << " is asked by " << asker;
  }
}

TEST_F(AlongGroups, AServerThatIsCutOffCallsFewOthers) {
  for (auto& entry : targets) entry.second.suspected = entry.first != origin;
  EXPECT_EQ(askers().size(), (kInAGroup - 1) + (kGroups - 1) + kPollFanOut);
}

TEST_F(AlongGroups, ANewcomerIsAskedByItsSponsorOrElseByAnyone) {
  add(1000).sponsor = at(20, 2);
  for (ServerId server = 1001; server < 1400; ++server) add(server);
  const auto found = askers();
  EXPECT_EQ(found.size(), targets.size() - 1);
  EXPECT_EQ(found.at(1000), at(20, 2));
}

}  // namespace
}  // namespace driftwell
