// Spreadsheets and editors on Windows begin a file of UTF-8 with a mark that is no part of its text.
#pragma once

#include <string_view>

namespace driftwell {

constexpr std::string_view without_byte_order_mark(std::string_view text) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kMark) ? kMark.size() : 0);
}

}  // namespace driftwell
