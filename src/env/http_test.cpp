#include "env/http.h"

#include <gtest/gtest.h>

#include <filesystem>

namespace driftwell {
namespace {

TEST(ErrorResponse, ADiskThatIsFullOrFailsSendsTheClientElsewhereAndHidesItsFolder) {
  const std::filesystem::filesystem_error full("create", "/private",
                                               std::make_error_code(std::errc::no_space_on_device));
  for (const HttpResponse& response : {error_response(full), error_response(DiskError("cannot open /private")),
                                       error_response(DiskFullError("cannot write /private"))}) {
    EXPECT_EQ(response.status, 503);
    EXPECT_TRUE(response.headers.contains("Retry-After"));
    EXPECT_EQ(response.body.find("/private"), Bytes::npos);
  }
}

}  // namespace
}  // namespace driftwell
