#include "base/errors.h"

#include <cstdio>
#include <cstdlib>

namespace driftwell {

void check_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "driftwell: internal error at {}:{}: {} is false\n", file, line, condition);
  std::abort();
}

}  // namespace driftwell
