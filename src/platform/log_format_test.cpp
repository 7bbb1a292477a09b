#include "platform/log_format.h"

#include <gmock/gmock.h>

namespace driftwell {
namespace {

std::string logged(const std::string& text) {
  spdlog::memory_buf_t line;
  make_server_log_format()->format({"server", spdlog::level::warn, text}, line);
  return {line.data(), line.size()};
}

TEST(LogFormat, AMessageCannotForgeASecondLine) {
  EXPECT_THAT(logged("no file a\nb\r\x1b"), testing::EndsWith(" warning no file a\\x0ab\\x0d\\x1b\n"));
}

TEST(LogFormat, ALongMessageIsCut) { EXPECT_LT(logged(std::string(1 << 20, 'x')).size(), 20'000U); }

}  // namespace
}  // namespace driftwell
