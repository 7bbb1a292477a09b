#pragma once

#include <cstdint>
#include <string_view>

namespace driftwell {

// This program's release, such as "0.6.0". Releases compute the same steps, but may analyse them differently.
std::string_view this_release();
// It is greater for each later release.
uint64_t number_of_this_release();

}  // namespace driftwell
