#include "cluster/repair/departures.h"

#include <gmock/gmock.h>

#include "cluster/repair/dependence.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using Kind = Dependence::Kind;
using Presence = Leaving::Presence;

const Dependence kFree{.kind = Kind::free};
const Dependence kWithoutRoom{.kind = Kind::needed, .why_needed = "no room", .lacks_only_room = true};

class DeparturesTest : public testing::Test {
 protected:
  DeparturesTest() {
    for (const char* name : {"a", "b", "c", "d", "e"}) config.add_members()->mutable_server()->set_name(name);
  }

  void drain(const std::string& name, bool is_signed) {
    pb::Command order;
    order.set_drain(name);
    if (is_signed) order.mutable_signed_request()->set_body("signed");
    list.order(order, 1);
  }

  void remove(const std::string& name) {
    pb::Command order;
    order.set_remove(name);
    order.mutable_signed_request()->set_body("signed");
    list.order(order, 1);
  }

  // Reviews the departure once a second, and returns the first refusal.
  std::string review(const std::string& name, const Dependence& dependence, Duration length) {
    const ServerId id = server_id(name);
    const auto takes_part = [&](ServerId other) { return !absent.contains(other); };
    for (const Instant end = now + length; now < end; now += 1s) {
      list.note_absences(config, takes_part, now);
      const Leaving state = list.observe(id, {.now = now, .suspicion_timeout = 1s, .takes_part = takes_part(id)});
      if (std::string why = list.weigh(id, state, dependence, now); !why.empty()) return why;
    }
    return "";
  }

  bool is_free(const std::string& name) const { return list.is_free(server_id(name)); }

  pb::ClusterConfig config;
  DepartureList list{Timing{}};
  std::set<ServerId> absent;
  Instant now{1h};
};

TEST_F(DeparturesTest, AnOperatorsDrainWaitsForRoomAndIsThenRefused) {
  drain("a", true);
  EXPECT_EQ(review("a", kWithoutRoom, 80s), "");
  EXPECT_EQ(review("a", kWithoutRoom, 20s), "no room");
  EXPECT_FALSE(is_free("a"));
}

TEST_F(DeparturesTest, AnOperatorsDrainWaitsForTheCopiesOfAServerThatHasCrashed) {
  drain("a", true);
  absent = {server_id("a")};
  review("a", {.is_being_copied = true}, 10min);
  EXPECT_FALSE(is_free("a"));
  review("a", kFree, 1s);
  EXPECT_TRUE(is_free("a"));
}

TEST_F(DeparturesTest, AServerThatItsOwnerStopsGoesWithTheReasonButThatSatisfiesNoOperator) {
  drain("a", false);
  EXPECT_EQ(review("a", kWithoutRoom, 1s), "");
  ASSERT_TRUE(is_free("a"));
  EXPECT_EQ(list.find(server_id("a"))->given_up, "no room");
  list.end_drain(server_id("a"));

  drain("a", true);
  EXPECT_FALSE(is_free("a"));
  EXPECT_FALSE(list.find(server_id("a"))->record.has_ended());
}

TEST_F(DeparturesTest, TheSecondOfTwoSilentServersIsRemovedOnlyOnceTheirRecentStepsHaveExpired) {
  absent = {server_id("a")};
  remove("a");
  review("a", {}, 3s);
  review("a", kFree, 1s);
  ASSERT_TRUE(is_free("a"));
  config.mutable_members()->erase(config.members().begin());
  list.forget(server_id("a"));

  absent.insert(server_id("b"));
  remove("b");
  review("b", {}, 3s);
  review("b", kFree, 35s);
  EXPECT_FALSE(is_free("b"));
  review("b", kFree, 5s);
  EXPECT_TRUE(is_free("b"));
}

TEST_F(DeparturesTest, AnAbsentServerIsNotNeededForStepsFromAfterItWent) {
  constexpr RunId kRun = 7;
  config.add_runs()->set_id(kRun);
  const Participants participants;
  const std::set<ServerId> present;
  const std::map<RunId, Step> ends{{kRun, {20}}};
  const auto verdict_while_copying = [&](uint64_t number) {
    const RunStep step{kRun, {number}};
    const RepairPlan plan{.short_of_copies = {step}, .being_copied = {step}};
    const InventoryFindings found{config, participants, present, {}, {{step, {.is_promised = true}}}, plan, ends};
    return judge_dependence(server_id("a"), {.for_good = true, .presence = Presence::down}, found).kind;
  };
  EXPECT_EQ(verdict_while_copying(19), Kind::wait);
  EXPECT_EQ(verdict_while_copying(20), Kind::free);
}

TEST_F(DeparturesTest, AnAbsentServerIsNotNeededForAStepThatHadBeenLetGo) {
  constexpr RunId kRun = 7;
  config.add_runs()->set_id(kRun);
  const Participants participants;
  const std::set<ServerId> present;
  const std::map<RunId, Step> ends{{kRun, {20}}};
  const RunStep step{kRun, {10}};
  const RepairPlan plan{.unreadable = {step}, .short_of_copies = {step}};
  const InventoryFindings found{config, participants, present, {}, {{step, {.is_promised = true}}}, plan, ends};
  const Leaving dead{.for_good = true, .presence = Presence::down};
  EXPECT_EQ(judge_dependence(server_id("a"), dead, found).kind, Kind::needed);
  pb::Retention::KeptAgain& again = *config.mutable_retention()->add_kept_again();
  again.set_run(kRun);
  again.add_steps(10);
  EXPECT_EQ(judge_dependence(server_id("a"), dead, found).kind, Kind::free);
}

}  // namespace
}  // namespace driftwell
