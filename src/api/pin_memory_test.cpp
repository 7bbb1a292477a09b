#include "api/pin_memory.h"

#include <gtest/gtest.h>

#include "query/json.h"

namespace driftwell {
namespace {

constexpr uint64_t kFlood = 80'000;  // More than a list holds.

class PinMemoryTest : public testing::Test {
 protected:
  struct StillClock : Clock {
    Instant now() const override { return {}; }
    void after(Duration, Task) override {}
  };

  // Shows a configuration with `count` pins of one step, each asked for at another time.
  void show_pins(const std::string& owner, uint64_t count) {
    auto config = std::make_shared<pb::ClusterConfig>();
    for (uint64_t i = 0; i < count; ++i) {
      pb::Hold& hold = *config->mutable_retention()->add_holds();
      hold.set_reason(pb::Hold::LEASE);
      hold.set_owner(owner);
      hold.set_asked_ms(++clock_ms_);
      hold.set_expires_ms(3'600'000);
    }
    memory_.observe(config);
  }

  void release(const std::string& owner) {
    pb::Command command;
    command.mutable_unpin()->set_step(0);
    command.mutable_unpin()->set_owner(owner);
    command.mutable_unpin()->set_asked_until_ms(++clock_ms_);
    memory_.observe(command);
  }

  std::map<std::string, uint64_t> count_by_owner(const char* list) {
    const Json memory = Json::parse(memory_.route().handler({.parameters = {{"pins", "1"}}}).body);
    std::map<std::string, uint64_t> counts;
    for (const Json& entry : memory.value(list, Json::array())) ++counts[entry.at("owner")];
    return counts;
  }

  StillClock clock_;
  PinMemory memory_{clock_};
  uint64_t clock_ms_ = 0;
};

TEST_F(PinMemoryTest, OneTokensPinsCrowdOutNoOthers) {
  show_pins("early", 2);
  show_pins("greedy", kFlood);
  show_pins("late", 2);
  auto counts = count_by_owner("pins");
  EXPECT_EQ(counts["early"], 2);
  EXPECT_EQ(counts["late"], 2);
  EXPECT_LT(counts["greedy"], kFlood);
}

TEST_F(PinMemoryTest, OneTokensReleasesCrowdOutNoOthers) {
  release("early");
  for (uint64_t i = 0; i < kFlood; ++i) release("greedy");
  release("late");
  auto counts = count_by_owner("releases");
  EXPECT_EQ(counts["early"], 1);
  EXPECT_EQ(counts["late"], 1);
}

TEST_F(PinMemoryTest, InventedPinsCrowdOutNoneThatAClientHasAskedFor) {
  pb::Command command;
  command.mutable_pin()->set_owner("ada");
  pb::Reply reply;
  reply.set_pin_asked_ms(0);
  memory_.observe(command, reply);
  show_pins("ada", kFlood);
  EXPECT_EQ(count_by_owner("asked")["ada"], 1);
}

}  // namespace
}  // namespace driftwell
