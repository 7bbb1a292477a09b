// Wording that several alerts share.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>

namespace driftwell {

// The key of the alert that says why a run has failed.
inline std::string failure_alert(uint64_t run) { return fmt::format("failed {:x}", run); }
// That of the alert about steps that it had let go, and that are not back yet.
inline std::string let_go_alert(uint64_t run) { return fmt::format("let go {:x}", run); }
// That of the alert about its kept steps.
inline std::string thinning_alert(uint64_t run) { return fmt::format("thinned {:x}", run); }

// Several times what any text of an honest leader needs.
constexpr size_t kMaxTextBytes = 2048;

// The cut must not split a character, since Protocol Buffers refuses text that is not UTF-8.
inline std::string shortened(const std::string& text) {
  size_t length = std::min(text.size(), kMaxTextBytes);
  while (length > 0 && (static_cast<unsigned char>(text[length]) & 0xC0) == 0x80) --length;
  return text.substr(0, length);
}

}  // namespace driftwell
