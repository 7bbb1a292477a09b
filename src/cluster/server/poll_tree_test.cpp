#include "cluster/server/poll_tree.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

constexpr ServerId kRows = 40, kInARow = 15;

ServerId at(ServerId row, ServerId place) { return 1 + row * kInARow + place; }

class AlongRows : public testing::Test {
 protected:
  AlongRows() {
    for (ServerId row = 0; row < kRows; ++row) {
      rows.emplace_back();
      for (ServerId place = 0; place < kInARow; ++place) add(rows.back().emplace_back(at(row, place)));
    }
  }

  PollTarget& add(ServerId server) {
    targets[server].contact.set_server(server);
    return targets[server];
  }

  std::map<ServerId, ServerId> askers() const {
    std::map<ServerId, ServerId> found;
    const Forest forest = along_rows(targets, rows, origin);
    for (const pb::Poll::Target& target : forest) EXPECT_TRUE(found.emplace(target.contact().server(), origin).second);
    for (size_t i = 0; i < forest.size(); ++i) {
      for (size_t below = 1; below <= forest[i].descendants(); ++below) {
        EXPECT_FALSE(forest[i].doubtful());
        found[forest[i + below].contact().server()] = forest[i].contact().server();
      }
    }
    return found;
  }

  const ServerId origin = at(3, 4);
  std::vector<std::vector<ServerId>> rows;
  PollTargets targets;
};

TEST_F(AlongRows, AsksEveryoneOverWarmLinksEvenPastADeadMate) {
  targets[at(3, 9)].doubtful = true;
  const auto found = askers();
  EXPECT_EQ(found.size(), targets.size() - 1);
  for (const auto& [server, asker] : found) {
    const bool same_row = (server - 1) / kInARow == (asker - 1) / kInARow;
    const bool same_place = (server - 1) % kInARow == (asker - 1) % kInARow;
    EXPECT_TRUE(same_row || same_place) << server << " is asked by " << asker;
  }
}

TEST_F(AlongRows, AServerThatIsCutOffCallsFewOthers) {
  for (auto& entry : targets) entry.second.doubtful = entry.first != origin;
  EXPECT_EQ(askers().size(), (kInARow - 1) + (kRows - 1) + kPollFanOut);
}

TEST_F(AlongRows, ANewcomerIsAskedByItsSponsorOrElseByAnyone) {
  add(1000).sponsor = at(20, 2);
  for (ServerId server = 1001; server < 1400; ++server) add(server);
  const auto found = askers();
  EXPECT_EQ(found.size(), targets.size() - 1);
  EXPECT_EQ(found.at(1000), at(20, 2));
}

}  // namespace
}  // namespace driftwell
