// Protocol Buffers writes a text that is not UTF-8, and then refuses to read the whole message. So text from outside,
// such as a flag or a file's name, is checked or mended before it goes into one.
#pragma once

#include <string>
#include <string_view>

namespace driftwell {

// Leaves out the bytes that are not UTF-8.
std::string as_utf8(std::string_view text);

inline bool is_utf8(std::string_view text) { return as_utf8(text).size() == text.size(); }

}  // namespace driftwell
