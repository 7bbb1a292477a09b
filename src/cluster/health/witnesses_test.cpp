#include "cluster/health/witnesses.h"

#include <gmock/gmock.h>

#include <functional>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 1500ms, kNever = 10s;

// `answer` is called for each question, with the time since the first.
Duration time_to_confirm(const std::function<void(Inquiry&, ServerId, Duration, Instant)>& answer) {
  Inquiry inquiry({1, 2, 3, 4});
  Duration elapsed{};
  for (; elapsed < kNever; elapsed += 50ms) {
    const Instant now = 1h + elapsed;
    for (const ServerId witness : inquiry.due(now, kTimeout)) answer(inquiry, witness, elapsed, now);
    if (inquiry.is_confirmed(now, kTimeout)) break;
  }
  return elapsed;
}

TEST(Inquiry, ConfirmsASilenceThatIdleWitnessesShare) {
  EXPECT_EQ(kTimeout / 2, time_to_confirm([](Inquiry& inquiry, ServerId witness, Duration, Instant now) {
              if (witness <= 2) inquiry.take_answer(witness, 1min, false, now);
            }));
}

TEST(Inquiry, WaitsWhileOneWitnessHasFreshWord) {
  const Duration time = time_to_confirm([](Inquiry& inquiry, ServerId witness, Duration elapsed, Instant now) {
    inquiry.take_answer(witness, witness == 3 ? std::max<Duration>(elapsed - 4s, 0s) : 1min, false, now);
  });
  EXPECT_EQ(time, 4s + kTimeout + 50ms);
}

TEST(Inquiry, WaitsWhileOneWitnessIsBusy) {
  const Duration time = time_to_confirm([](Inquiry& inquiry, ServerId witness, Duration elapsed, Instant now) {
    inquiry.take_answer(witness, 1min, witness == 3 && elapsed < 4s, now);
  });
  EXPECT_GT(time, 4s);
  EXPECT_LT(time, 4500ms);
}

TEST(Inquiry, ConfirmsNothingToAServerThatHearsFewOfItsWitnesses) {
  EXPECT_EQ(kNever, time_to_confirm([](Inquiry& inquiry, ServerId witness, Duration, Instant now) {
              inquiry.take_answer(witness == 1 ? 1 : 10 + witness, 1min, false, now);
            }));
}

TEST(Inquiry, AsksTheSubjectsPartnersFirst) {
  const Plan plan{.slices = {{1, {}, 1, {2}}, {2, {}, 2, {5}}, {3, {}, 3, {4}}, {4, {}, 5, {3}}}};
  EXPECT_THAT(choose_witnesses(plan, 3, 1), testing::ElementsAre(4, 5, 2));
}

}  // namespace
}  // namespace driftwell
