#include "platform/http/request_target.h"

#include <charconv>

namespace driftwell {
namespace {

[[noreturn]] void refuse() { throw HttpError(400, "the URL is malformed; escape special characters with %"); }

// Removes and returns the text before the first `separator`, or all of it if there is none.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), taken.size() + 1));
  return taken;
}

// The characters that RFC 3986 allows in a path or a query without an escape, and brackets, which clients leave too.
bool is_plain(char c) {
  constexpr std::string_view kPunctuation = "-._~!$&'()*+,;=:@/?[]";
  return std::isalnum(static_cast<unsigned char>(c)) != 0 || kPunctuation.find(c) != std::string_view::npos;
}

std::string decode(std::string_view text) {
  constexpr size_t kEscapeLength = 3;
  std::string decoded;
  while (!text.empty()) {
    if (is_plain(text.front())) {
      decoded += text.front();
      text.remove_prefix(1);
      continue;
    }
    if (text.front() != '%' || text.size() < kEscapeLength) refuse();
    unsigned char byte = 0;
    const char* const end = text.data() + kEscapeLength;
    if (std::from_chars(text.data() + 1, end, byte, 16).ptr != end) refuse();
    decoded += static_cast<char>(byte);
    text.remove_prefix(kEscapeLength);
  }
  return decoded;
}

}  // namespace

HttpRequest parse_target(std::string_view target) {
  if (!target.starts_with('/')) refuse();
  HttpRequest request{.path = decode(take_until(target, '?'))};
  while (!target.empty()) {
    std::string_view parameter = take_until(target, '&');
    const std::string name = decode(take_until(parameter, '='));
    if (!name.empty() && !request.parameters.emplace(name, decode(parameter)).second) {
      throw HttpError(400, "the parameter '{}' is given twice", name);
    }
  }
  return request;
}

}  // namespace driftwell
