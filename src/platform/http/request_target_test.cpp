#include "platform/http/request_target.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

TEST(RequestTarget, DecodesThePathAndTheParameters) {
  const HttpRequest request = parse_target("/v1/a%20b?r=1e+5&&flag&name=x%3Dy%26z=");
  EXPECT_EQ(request.path, "/v1/a b");
  EXPECT_EQ(request.parameters, (StringMap{{"r", "1e+5"}, {"flag", ""}, {"name", "x=y&z="}}));
}

TEST(RequestTarget, RefusesWhatIsMalformed) {
  for (const char* target : {"", "v1", "/%", "/%4", "/%4g", "/%-1", "/a b", "/?a=\xff", "/#part", "/?a=1&a=2"}) {
    EXPECT_THROW(parse_target(target), HttpError) << target;
  }
}

}  // namespace
}  // namespace driftwell
