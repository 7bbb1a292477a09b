#include "query/release.h"

namespace driftwell {

std::string_view this_release() { return DRIFTWELL_VERSION; }

}  // namespace driftwell
