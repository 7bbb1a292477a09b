#include "query/answers/admission.h"

#include <gtest/gtest.h>

#include <future>

#include "query/answers/engine_client.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

TEST(Admission, OneUserCannotTakeItAll) {
  Admission admission(system_threads());
  Cancellation waiting, gone;
  gone.cancel();
  const Admission::Ticket huge = admission.admit("mallory", 100, waiting);
  EXPECT_THROW(admission.admit("mallory", 0.1, gone), ClientGone);
  EXPECT_NE(admission.admit("ada", 0.25, gone), nullptr);
}

TEST(Admission, AQueryWaitsForItsTurnAndIsNotRefused) {
  Admission admission(system_threads());
  const Cancellation waiting;
  Admission::Ticket first = admission.admit("ada", 0.6, waiting);
  auto second = std::async(std::launch::async, [&] { return admission.admit("bob", 0.6, waiting); });
  EXPECT_EQ(second.wait_for(50ms), std::future_status::timeout);
  first.reset();
  EXPECT_NE(second.get(), nullptr);
}

}  // namespace
}  // namespace driftwell
