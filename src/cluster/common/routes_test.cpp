#include "cluster/common/routes.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <set>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Servers that do nothing but keep their routes, on a network without delay.
class RoutedPool : public Clock {
 public:
  explicit RoutedPool(const std::vector<size_t>& lab_sizes) {
    for (size_t lab = 0; lab < lab_sizes.size(); ++lab) {
      for (size_t i = 0; i < lab_sizes[lab]; ++i) enrol(fmt::format("lab{}", lab));
    }
    arrange();
  }

  Instant now() const override { return now_; }
  void after(Duration, Task) override {}

  void enrol(const std::string& lab) {
    pb::Server& server = *config_.add_members()->mutable_server();
    server.set_name(fmt::format("s{}", ids.size()));
    server.set_lab(lab);
    const ServerId id = server_id(server.name());
    plan.parents[id] = ids.empty() ? 0 : ids[(ids.size() - 1) / 16];
    ids.push_back(id);
    routes.try_emplace(id, id, 64, *this, [this, id](ServerId to, pb::Frame frame) {
      contacts[id].insert(to);
      if (!broken.contains(std::minmax(id, to))) packets_.emplace_back(id, to, std::move(frame));
    });
  }

  void arrange() {
    for (auto& entry : routes) entry.second.arrange(config_, plan);
  }

  void run(
      Duration duration, const Task& each_tick = [] {}) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 100ms) {
      each_tick();
      for (auto& entry : routes) entry.second.tick();
      for (; !packets_.empty(); packets_.pop_front()) {
        const auto& [from, to, frame] = packets_.front();
        pb::Frame delivered = frame;
        if (frame.destination() != 0) delivered.set_origin(from);
        routes.at(frame.destination() != 0 ? frame.destination() : to).receive(from, delivered);
      }
    }
  }

  // As Member passes a packet on.
  std::vector<ServerId> path(ServerId from, ServerId to) const {
    std::vector<ServerId> stops{from, routes.at(from).next_hop(to)};
    if (stops.back() != to) stops.push_back(routes.at(stops.back()).next_hop(to, true));
    if (stops.back() != to) stops.push_back(to);
    return stops;
  }

  // Checks that no way between two servers of the plan needs a first contact, and gives the most legs.
  size_t longest_path() const {
    size_t most = 0;
    for (size_t i = 0; i < ids.size(); i += 7) {
      for (const auto& [to, parent] : plan.parents) {
        if (to == ids[i] || !plan.parents.contains(ids[i])) continue;
        const std::vector<ServerId> stops = path(ids[i], to);
        most = std::max(most, stops.size() - 1);
        for (size_t leg = 1; leg < stops.size(); ++leg) {
          EXPECT_TRUE(plan.parents.contains(stops[leg]) && contacts.at(stops[leg - 1]).contains(stops[leg]));
          EXPECT_FALSE(broken.contains(std::minmax(stops[leg - 1], stops[leg])));
        }
      }
    }
    return most;
  }

  size_t most_contacts() const {
    size_t most = 0;
    for (const auto& entry : contacts) most = std::max(most, entry.second.size());
    return most;
  }

  std::vector<ServerId> ids;
  Plan plan;
  std::map<ServerId, Routes> routes;
  std::map<ServerId, std::set<ServerId>> contacts;
  std::set<std::pair<ServerId, ServerId>> broken;

 private:
  Instant now_ = 1h;
  pb::ClusterConfig config_;
  std::deque<std::tuple<ServerId, ServerId, pb::Frame>> packets_;
};

TEST(Routes, ASmallPoolSendsEverythingDirectly) {
  RoutedPool pool({20, 20, 20});
  pool.run(20s);
  EXPECT_EQ(pool.most_contacts(), 0U);
  EXPECT_EQ(pool.path(pool.ids[1], pool.ids[59]).size(), 2U);
}

TEST(Routes, AThousandServersNeedTwoLegsAndFewPeersWhateverTheirLabs) {
  std::vector<size_t> uneven{300, 1, 2, 150, 3};
  for (size_t size = 1; size <= 32; ++size) uneven.push_back(size);
  for (const auto& labs : {std::vector<size_t>(40, 25), std::vector<size_t>(500, 2), {1000}, uneven}) {
    RoutedPool pool(labs);
    pool.run(14s);
    EXPECT_EQ(pool.longest_path(), 2U);
    EXPECT_LE(pool.most_contacts(), 128U);
  }
}

TEST(Routes, WarmLinksStandInAtOnceForAServerThatLeavesOrJoins) {
  RoutedPool pool(std::vector<size_t>(20, 10));
  pool.run(10s);
  pool.plan.parents.erase(pool.ids[150]);
  pool.arrange();
  EXPECT_LE(pool.longest_path(), 3U);

  pool.contacts.clear();
  pool.enrol("lab3");
  pool.arrange();
  pool.run(10s);
  EXPECT_EQ(pool.longest_path(), 2U);
  EXPECT_LE(pool.most_contacts(), 50U);
}

TEST(Routes, BrokenLinksAreAvoided) {
  RoutedPool pool(std::vector<size_t>(20, 10));
  pool.run(10s);
  pool.broken = {std::minmax(pool.ids[70], pool.ids[71]), std::minmax(pool.ids[70], pool.ids[120])};
  pool.run(25s);
  EXPECT_EQ(pool.longest_path(), 3U);
}

TEST(Routes, AGatewayKnowsWhomOfItsGroupItCannotReach) {
  RoutedPool pool(std::vector<size_t>(20, 10));
  const Routes& gateway = pool.routes.at(pool.ids[70]);
  EXPECT_FALSE(gateway.is_reliable(pool.ids[155]));
  pool.run(10s);
  EXPECT_TRUE(gateway.is_reliable(pool.ids[155]));
  pool.broken = {std::minmax(pool.ids[70], pool.ids[71]), std::minmax(pool.ids[70], pool.ids[120])};
  pool.run(12s);
  EXPECT_EQ(gateway.lost_group_peers(3s), std::vector{pool.ids[71]});
  pool.broken.clear();
  pool.run(2s);
  EXPECT_TRUE(gateway.lost_group_peers(3s).empty());
}

TEST(Routes, BulkGetsItsOwnLinksButNoServerDrawsACrowd) {
  RoutedPool pool(std::vector<size_t>(20, 15));
  const ServerId popular = pool.ids[200];
  pool.run(10s);
  ASSERT_EQ(pool.path(pool.ids[101], pool.ids[299]).size(), 3U);
  pool.run(10s, [&] {
    pool.routes.at(pool.ids[101]).note(pool.ids[299], 1 << 20);
    for (auto& entry : pool.routes) entry.second.note(popular, 1 << 20);
  });
  EXPECT_EQ(pool.path(pool.ids[101], pool.ids[299]).size(), 2U);
  EXPECT_LE(pool.contacts.at(popular).size(), 96U);
}

}  // namespace
}  // namespace driftwell
