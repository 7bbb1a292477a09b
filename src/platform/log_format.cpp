#include "platform/log_format.h"

#include <spdlog/pattern_formatter.h>

#include <cctype>

namespace driftwell {
namespace {

// The longest of the server's own messages name every server of a large pool.
constexpr size_t kMaxMessageBytes = 16 << 10;

class OneLine final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm&, spdlog::memory_buf_t& line) override {
    const std::string_view text(message.payload.data(), message.payload.size());
    for (const unsigned char letter : text.substr(0, kMaxMessageBytes)) {
      if (std::iscntrl(letter) != 0) {
        fmt::format_to(std::back_inserter(line), "\\x{:02x}", letter);
      } else {
        line.push_back(static_cast<char>(letter));
      }
    }
    if (text.size() > kMaxMessageBytes) fmt::format_to(std::back_inserter(line), " [cut]");
  }

  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<OneLine>(); }
};

}  // namespace

std::unique_ptr<spdlog::formatter> make_server_log_format() {
  auto format = std::make_unique<spdlog::pattern_formatter>();
  format->add_flag<OneLine>('*').set_pattern("%Y-%m-%d %H:%M:%S.%e %^%l%$ %*");
  return format;
}

}  // namespace driftwell
