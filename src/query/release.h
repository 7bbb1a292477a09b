#pragma once

#include <string_view>

namespace driftwell {

// This program's release, such as "0.6.0". Releases compute the same steps, but may analyse them differently.
std::string_view this_release();

}  // namespace driftwell
