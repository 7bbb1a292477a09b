#include "platform/http/meter.h"

#include <gtest/gtest.h>

#include "platform/http/params.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using namespace http_params;

class MeterTest : public testing::Test {
 protected:
  MeterTest() { meter.notice_computing(now); }

  void run(std::chrono::milliseconds duration, bool run_is_computing = true) {
    for (const ClientMeter::Time end = now + duration; now < end;) {
      now += kMeterTickEvery;
      if (run_is_computing) meter.notice_computing(now);
      meter.tick(now);
    }
  }

  // A request that keeps its turn.
  void ask(const std::string& name) {
    meter.enqueue(name, {true, [=, this] { ++started[name]; }, [this](double debt_s) { refusals.push_back(debt_s); }},
                  now);
  }

  // Asks again as soon as each request, which costs that much, is over or has been refused.
  void flood(const std::string& name, double cpu_seconds) {
    const auto start = [=, this] {
      spent[name] += cpu_seconds;
      meter.charge(name, cpu_seconds, now);
      meter.end_turn(name, now);
      flood(name, cpu_seconds);
    };
    meter.enqueue(name, {true, start, [=, this](double) { flood(name, cpu_seconds); }}, now);
  }

  ClientMeter meter{0.1};
  ClientMeter::Time now;
  std::map<std::string, size_t> started;
  std::map<std::string, double> spent;
  std::vector<double> refusals;
};

TEST_F(MeterTest, OneAccountGetsHalfOfTheShareAndHoldsUpNoOther) {
  flood("mallory", 0.03);
  run(100s);
  EXPECT_NEAR(spent["mallory"], kBurstSeconds + 5, 0.1);
  ask("ada");
  EXPECT_EQ(started["ada"], 1U);
}

TEST_F(MeterTest, OnlyAnAccountWithMostOfItsSavingsIsLightlyUsed) {
  meter.notice_computing(now);
  meter.charge("ada", 0.1, now);
  meter.charge("mallory", 0.9, now);
  EXPECT_TRUE(meter.is_lightly_used("ada"));
  EXPECT_TRUE(meter.is_lightly_used("unknown"));
  EXPECT_FALSE(meter.is_lightly_used("mallory"));
}

TEST_F(MeterTest, ManyAccountsInDebtDivideTheShare) {
  for (int number = 0; number < 10; ++number) flood(std::to_string(number), 0.03);
  run(100s);
  for (const auto& [name, seconds] : spent) EXPECT_NEAR(seconds, kBurstSeconds + 1, 0.1);
}

TEST_F(MeterTest, AShortDebtIsWaitedForAndALongOneIsRefused) {
  meter.charge("ada", kBurstSeconds + 0.1, now);
  meter.charge("mallory", kBurstSeconds + 2, now);
  ask("ada");
  ask("mallory");
  EXPECT_TRUE(started.empty());
  run(kMaxWait);
  EXPECT_EQ(started, (std::map<std::string, size_t>{{"ada", 1}}));
  ASSERT_EQ(refusals.size(), 1U);
  EXPECT_NEAR(refusals[0], 30, 0.1);
}

TEST_F(MeterTest, OnlyAFewRequestsOfAnAccountStartAtOnce) {
  for (size_t count = 0; count < 2 * kMaxTurns; ++count) ask("mallory");
  EXPECT_EQ(started["mallory"], kMaxTurns);
  meter.end_turn("mallory", now);
  EXPECT_EQ(started["mallory"], kMaxTurns + 1);
}

TEST_F(MeterTest, TheDebtOfASearchHoldsUpOnlySearches) {
  meter.charge("ada", kBurstSeconds + 0.2, now, Expense::search);
  meter.enqueue("ada", {.start = [this] { ++started["search"]; }, .expense = Expense::search}, now);
  ask("ada");
  EXPECT_EQ(started["ada"], 1U);
  run(3900ms);
  EXPECT_EQ(started["search"], 0U);
  run(200ms);
  EXPECT_EQ(started["search"], 1U);
}

TEST_F(MeterTest, ALongAnswerHoldsUpOnlyTheSendingOfLongAnswers) {
  meter.charge("ada", kBurstSeconds + 0.2, now, Expense::transfer);
  meter.enqueue("ada", {.start = [this] { ++started["piece"]; }, .expense = Expense::transfer}, now);
  ask("ada");
  EXPECT_EQ(started, (std::map<std::string, size_t>{{"ada", 1}}));
  EXPECT_TRUE(meter.is_lightly_used("ada"));
  run(4100ms);
  EXPECT_EQ(started["piece"], 1U);
}

TEST_F(MeterTest, SearchesAndOtherRequestsShareOneIncome) {
  const std::function<void()> search = [&] {
    spent["searches"] += 0.03;
    meter.charge("mallory", 0.03, now, Expense::search);
    meter.enqueue("mallory", {.start = search, .expense = Expense::search}, now);
  };
  search();
  flood("mallory", 0.03);
  run(100s);
  EXPECT_NEAR(spent["mallory"], kBurstSeconds + 2.5, 0.1);
  EXPECT_NEAR(spent["searches"], kBurstSeconds + 2.5, 0.1);
}

TEST_F(MeterTest, ADebtEndsWithTheRunButNotWithAStep) {
  meter.charge("mallory", 100, now);
  ask("mallory");
  run(kRunIsIdleAfter / 2, false);
  EXPECT_EQ(started["mallory"], 0U);
  run(kRunIsIdleAfter, false);
  EXPECT_EQ(started["mallory"], 1U);
  meter.charge("mallory", 100, now);
  ask("mallory");
  EXPECT_EQ(started["mallory"], 2U);
}

}  // namespace
}  // namespace driftwell
