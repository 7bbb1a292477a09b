#include "cli/flags.h"

#include <fmt/format.h>

#include <charconv>
#include <filesystem>
#include <set>

namespace driftwell {

CLI::Validator duration_in_seconds() {
  const std::map<std::string, uint32_t> units{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
  return CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED).description("");
}

CLI::Validator whole_number(uint64_t least, uint64_t most) {
  const auto check = [=](std::string& text) {
    uint64_t value = 0;
    const auto parsed = std::from_chars(text.data(), text.data() + text.size(), value);
    // CLI11 would read a leading zero as octal.
    const bool plain = parsed.ec == std::errc() && text == std::to_string(value);
    if (plain && value >= least && value <= most) return std::string();
    return fmt::format("'{}' is not a whole number from {} to {}", text, least, most);
  };
  return {check, ""};
}

CLI::Validator size_in_bytes() {
  const auto convert = [](std::string& text) {
    // CLI11 would wrap a negative one round.
    if (text.find('-') != std::string::npos) return fmt::format("'{}' is not a size, such as 500GB", text);
    const CLI::AsSizeValue size(/*kb_is_1000=*/true);
    return size(text);
  };
  return {convert, ""};
}

CLI::Validator hdf5_file_name() {
  const auto check = [](std::string& text) {
    const std::set<std::string> allowed{"", ".hdf5", ".h5", ".hdf", ".he5"};
    const std::string extension = std::filesystem::path(text).extension().string();
    if (allowed.contains(CLI::detail::to_lower(extension))) return std::string();
    return fmt::format("Driftwell writes only GADGET HDF5, so the name must end in .hdf5 or .h5, not in {}", extension);
  };
  return {check, ""};
}

}  // namespace driftwell
