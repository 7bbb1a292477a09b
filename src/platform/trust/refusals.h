// A pool that was founded twice takes the members of the first founding for strangers, and they must not believe it.
// So the refusal of a link names its founding.
#pragma once

#include <fmt/format.h>

#include <string>

namespace driftwell {

constexpr std::string_view kFoundingInRefusal = "in the founding ";

// An empty text, which refuses nothing, stays so. A founding of 0 is an unknown one.
inline std::string with_founding(const std::string& why, uint64_t founding) {
  return why.empty() || founding == 0 ? why : fmt::format("{}{:016x}, {}", kFoundingInRefusal, founding, why);
}

inline bool is_of_another_founding(const std::string& why, uint64_t own) {
  return own != 0 && why.find(kFoundingInRefusal) != std::string::npos &&
         why.find(fmt::format("{}{:016x}", kFoundingInRefusal, own)) == std::string::npos;
}

}  // namespace driftwell
