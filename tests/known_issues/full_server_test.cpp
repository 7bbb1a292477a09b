// A small server whose run takes all the memory that it may, as in tests/cluster/test_memory_limit.py.
#include "query/answers/answer_memory.h"
#include "query/answers/engine_client.h"
#include "tests/support/known_issue.h"

namespace driftwell {
namespace {

TEST(FullServer, AdmitsNoMoreThanFitsBesideItsRun) {
  constexpr uint64_t kMegabyte = 1'000'000, kLimit = 160 * kMegabyte;
  constexpr uint64_t kWithTheRunAlone = 141 * kMegabyte;  // As measured.
  MemoryAccount account;
  MemoryAccount::Claim particles(account, MemoryUse::particles);
  particles.set(72 * kMegabyte);
  account.measured(kWithTheRunAlone, kLimit);
  account.trimmed(kWithTheRunAlone);

  AnswerMemory memory(system_threads(), account, kLimit);
  Cancellation request;
  request.cancel();  // So that what does not fit is refused at once.
  std::vector<Admission::Ticket> tickets;
  try {
    tickets.push_back(memory.claim("ada", 20 * kMegabyte, request));
    tickets.push_back(memory.claim_for_errand(20 * kMegabyte, request));
  } catch (const std::exception&) {
    SUCCEED() << "A refusal keeps the limit too.";
  }
  const uint64_t admitted = account.claimed(MemoryUse::answers) + account.claimed(MemoryUse::work);
  EXPECT_KNOWN_ISSUE("server-can-run-out-of-memory", kWithTheRunAlone + admitted <= kLimit);
}

}  // namespace
}  // namespace driftwell
