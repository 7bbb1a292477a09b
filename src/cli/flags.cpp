#include "cli/flags.h"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <filesystem>
#include <set>

namespace driftwell {

namespace {

using Units = std::map<std::string, uint64_t, std::less<>>;

// Replaces a decimal number and its unit by a whole number of the smallest unit. The units are in lower case.
CLI::Validator amount(Units units, uint64_t most, std::string_view what) {
  const auto convert = [units = std::move(units), most, what](std::string& text) {
    const std::string given = CLI::detail::trim_copy(text);
    const size_t end = std::min(given.find_first_not_of("0123456789."), given.size());
    const auto unit = units.find(CLI::detail::to_lower(CLI::detail::trim_copy(given.substr(end))));
    long double number = 0;  // It holds every 64-bit integer.
    const auto parsed = std::from_chars(given.data(), given.data() + end, number);
    if (parsed.ec != std::errc() || parsed.ptr != given.data() + end || unit == units.end())
      return fmt::format("'{}' is not {}", text, what);
    const long double whole = std::round(number * unit->second);
    if (whole > most) return fmt::format("'{}' is too large", text);
    if (whole == 0 && number > 0) return fmt::format("'{}' is too small", text);  // 0 often means no limit.
    text = std::to_string(static_cast<uint64_t>(whole));
    return std::string();
  };
  return {convert, ""};
}

}  // namespace

CLI::Validator duration_in_seconds() {
  return amount({{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}}, UINT32_MAX, "a duration, such as 90m or 7d");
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
  Units units{{"", 1}, {"b", 1}};
  uint64_t decimal = 1, binary = 1;
  for (const std::string prefix : {"k", "m", "g", "t", "p", "e"}) {
    units[prefix] = units[prefix + "b"] = decimal *= 1000;
    units[prefix + "i"] = units[prefix + "ib"] = binary *= 1024;
  }
  return amount(std::move(units), UINT64_MAX, "a size, such as 500GB or 1.5GiB");
}

CLI::Validator bytes_and_not_bits() {
  const auto check = [](std::string& text) {
    if (!text.ends_with("Mb") && !text.ends_with("Gb") && !text.ends_with("Kb")) return std::string();
    return fmt::format("'{}' may mean bits: give bytes, such as 12.5MB for 100 Mbit", text);
  };
  return {check, ""};
}

void refuse_empty_numbers(CLI::App& command) {
  const auto check = [](std::string& text) { return std::string(text.empty() ? "it needs a number" : ""); };
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (type == "FLOAT" || type == "TIME" || type.ends_with("INT")) option->check({check, ""});
  }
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
