#include "query/release.h"

#include <sstream>
#include <string>

namespace driftwell {

std::string_view this_release() { return DRIFTWELL_VERSION; }

uint64_t number_of_this_release() {
  static const uint64_t kNumber = [] {
    std::istringstream parts(DRIFTWELL_VERSION);
    uint64_t number = 0;
    for (std::string part; std::getline(parts, part, '.');) number = 1000 * number + std::stoull(part);
    return number;
  }();
  return kNumber;
}

}  // namespace driftwell
