#include "query/answers/answer_memory.h"

#include <gtest/gtest.h>

#include "query/answers/engine_client.h"

namespace driftwell {
namespace {

constexpr uint64_t kMegabyte = 1'000'000, kLimit = 800 * kMegabyte;

class AnswerMemoryTest : public testing::Test {
 protected:
  AnswerMemoryTest() {
    account.measured(0, kLimit);
    impatient.cancel();
  }

  int status_for(uint64_t megabytes) try {
    memory.claim("ada", megabytes * kMegabyte, impatient);
    return 200;
  } catch (const HttpError& error) {
    return error.status;
  }

  MemoryAccount account;
  AnswerMemory memory{system_threads(), account, kLimit};
  Cancellation impatient;
};

TEST_F(AnswerMemoryTest, ALargeAnswerGetsOnlyWhatTheRunsLeave) {
  EXPECT_EQ(status_for(400), 200);
  EXPECT_EQ(status_for(401), 413);
  MemoryAccount::Claim particles(account, MemoryUse::particles);
  particles.set(590 * kMegabyte);
  EXPECT_EQ(status_for(100), 200);
  EXPECT_EQ(status_for(101), 503);
}

TEST_F(AnswerMemoryTest, ALargeAnswerDisplacesCachesAndHoldsUpOnlyThoseThatDoNotFitBesideIt) {
  const uint64_t for_caches = account.room_for(MemoryUse::queries);
  const Cancellation lasting;
  Admission::Ticket large = memory.claim("ada", 300 * kMegabyte, lasting);
  EXPECT_EQ(account.room_for(MemoryUse::queries), for_caches - 300 * kMegabyte);
  EXPECT_NE(memory.claim("bob", 20 * kMegabyte, impatient), nullptr);
  EXPECT_NE(memory.claim("ada", 2 * kMegabyte, impatient), nullptr);
  EXPECT_NE(memory.claim("bob", 30 * kMegabyte, impatient), nullptr);
  MemoryAccount::Claim particles(account, MemoryUse::particles);
  particles.set(380 * kMegabyte);
  EXPECT_NE(memory.claim("bob", 20 * kMegabyte, impatient), nullptr);
  EXPECT_THROW(memory.claim("ada", 20 * kMegabyte, impatient), ClientGone);
  EXPECT_THROW(memory.claim("bob", 30 * kMegabyte, impatient), ClientGone);
  large.reset();
  particles.set(0);
  EXPECT_EQ(account.room_for(MemoryUse::queries), for_caches);
  EXPECT_NE(memory.claim("bob", 30 * kMegabyte, impatient), nullptr);
}

TEST_F(AnswerMemoryTest, OneUserCannotFillTheMemory) {
  const Cancellation one, another;
  const Admission::Ticket first = memory.claim("ada", 60 * kMegabyte, one);
  const Admission::Ticket second = memory.claim("ada", 60 * kMegabyte, another);
  EXPECT_THROW(memory.claim("ada", 60 * kMegabyte, impatient), ClientGone);
  EXPECT_NE(memory.claim("bob", 60 * kMegabyte, impatient), nullptr);
}

TEST_F(AnswerMemoryTest, OnlyAnAnswerBeyondTheSurePartMakesWayForParticles) {
  const Cancellation other;
  const Admission::Ticket large = memory.claim("ada", 300 * kMegabyte, impatient);
  const Admission::Ticket small = memory.claim("bob", 20 * kMegabyte, other);
  MemoryAccount::Claim particles(account, MemoryUse::particles);
  particles.set(350 * kMegabyte);
  EXPECT_NO_THROW(memory.make_way(impatient));
  particles.set(400 * kMegabyte);
  EXPECT_THROW(memory.make_way(impatient), HttpError);
  EXPECT_NO_THROW(memory.make_way(other));
}

TEST_F(AnswerMemoryTest, AFullServerDoesOneErrandAtATimeAndNoneWaitsForItsOwnAnswer) {
  MemoryAccount::Claim particles(account, MemoryUse::particles);
  particles.set(700 * kMegabyte);
  Cancellation other;
  other.cancel();
  Admission::Ticket answer = memory.claim("ada", 20 * kMegabyte, impatient);
  EXPECT_THROW(memory.claim_for_errand(20 * kMegabyte, other), ClientGone);
  Admission::Ticket errand = memory.claim_for_errand(20 * kMegabyte, impatient);
  answer.reset();
  EXPECT_THROW(memory.claim_for_errand(20 * kMegabyte, other), ClientGone);
  errand.reset();
  EXPECT_NE(memory.claim_for_errand(20 * kMegabyte, other), nullptr);
}

TEST_F(AnswerMemoryTest, AnAnswerThatAwaitsACatalogueHoldsUpNoErrandOfAnotherRequest) {
  MemoryAccount::Claim particles(account, MemoryUse::particles);
  particles.set(700 * kMegabyte);
  const Cancellation picture;
  const Admission::Ticket answer = memory.claim("ada", 20 * kMegabyte, picture);
  Admission::Ticket waiting = memory.await_errands(picture);
  EXPECT_NE(memory.claim_for_errand(20 * kMegabyte, impatient), nullptr);
  waiting.reset();
  EXPECT_THROW(memory.claim_for_errand(20 * kMegabyte, impatient), ClientGone);
}

}  // namespace
}  // namespace driftwell
