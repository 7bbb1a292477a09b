#include "platform/address.h"

#include <arpa/inet.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/errors.h"

namespace driftwell {

Address Address::parse(const std::string& text, uint16_t default_port) {
  // The resolver would take it for a short form of an IP address.
  const bool only_a_port =
      !text.empty() && text.size() <= 5 && text.find_first_not_of("0123456789") == std::string::npos;
  if (only_a_port) throw InputError("the address '{0}' has no host: write HOST:{0}", text);
  Address address{text, default_port};
  const size_t colon = text.rfind(':');
  if (colon != std::string::npos && text.back() != ']') {
    const char* const end = text.data() + text.size();
    const auto parsed = std::from_chars(text.data() + colon + 1, end, address.port);
    if (parsed.ec != std::errc() || parsed.ptr != end) throw InputError("the address '{}' has no valid port", text);
    address.host.resize(colon);
  }
  if (address.host.starts_with('[') && address.host.ends_with(']')) {
    address.host = address.host.substr(1, address.host.size() - 2);
  }
  const auto allowed = [](unsigned char c) { return std::isalnum(c) || c == '.' || c == '-' || c == '_'; };
  const bool named = !address.host.empty() && std::all_of(address.host.begin(), address.host.end(), allowed);
  if (!named && !address.numeric()) throw InputError("the address '{}' has no valid host", text);
  return address;
}

std::string Address::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

bool Address::numeric() const {
  in6_addr number{};
  return ::inet_pton(AF_INET, host.c_str(), &number) == 1 || ::inet_pton(AF_INET6, host.c_str(), &number) == 1;
}

bool Address::loopback() const {
  return host == "localhost" || host == "::1" || (numeric() && host.starts_with("127."));
}

std::string host_name() {
  char name[256] = {};
  ::gethostname(name, sizeof name - 1);
  return name;
}

}  // namespace driftwell
