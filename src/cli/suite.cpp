#include "cli/suite.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <filesystem>
#include <set>

#include "base/errors.h"
#include "cluster/catalog/runs.h"
#include "dynamics/model.h"
#include "formats/encounter_file.h"

namespace driftwell {
namespace {

constexpr size_t kMaxVariants = 1000;

std::vector<std::string> items_of(const std::string& list) {
  std::vector<std::string> items;
  boost::split(items, list, [](char c) { return c == ','; });
  for (std::string& item : items) boost::trim(item);
  return items;
}

std::vector<std::string> values_of(const std::string& list) {
  std::vector<std::string> values;
  for (const std::string& item : items_of(list)) {
    const size_t dots = item.find("..");
    if (item.empty()) throw InputError("--vary has an empty value in '{}'", list);
    if (dots == std::string::npos ||
        item.find_first_not_of("0123456789.+-e ") != std::string::npos) {  // A path may have dots.
      values.push_back(item);
      continue;
    }
    uint32_t first = 0, last = 0;
    std::from_chars(item.data(), item.data() + dots, first);
    std::from_chars(item.data() + dots + 2, item.data() + item.size(), last);
    if (item != fmt::format("{}..{}", first, last) || first > last)
      throw InputError("--vary takes a range of rising whole numbers, such as 1..200, and not '{}'", item);
    for (uint64_t value = first; value <= last && values.size() <= kMaxVariants; ++value)
      values.push_back(std::to_string(value));
  }
  if (std::set(values.begin(), values.end()).size() < values.size())
    throw InputError("--vary has a value twice in '{}'", list);
  return values;
}

// The value takes the place of one that the text has.
std::string with_setting(const std::string& ic, const std::string& key, const std::string& value) {
  const size_t file_end = is_model(ic) ? 0 : ic.find(".toml");
  const size_t colon = std::min(ic.find(':', file_end), ic.size());
  std::vector<std::string> settings = items_of(ic.substr(std::min(colon + 1, ic.size())));
  std::erase_if(settings, [&](const std::string& item) { return item.empty() || item.starts_with(key + "="); });
  settings.push_back(key + "=" + value);
  return fmt::format("{}:{}", ic.substr(0, colon), fmt::join(settings, ","));
}

}  // namespace

std::string name_of_model(const std::string& ic) { return std::filesystem::path(ic.substr(0, ic.find(':'))).stem(); }

std::vector<Variant> variants_of(const Variant& base, const std::vector<std::string>& variations) {
  if (!is_model(base.ic) && !read_encounter_file(base.ic))
    throw InputError("--vary changes a key of a model, so --ic must be a built-in model or an encounter's TOML file");
  std::vector<Variant> variants{base};
  std::set<std::string> keys;
  for (const std::string& variation : variations) {
    const size_t equals = variation.find('=');
    const std::string key = boost::trim_copy(variation.substr(0, equals));
    if (equals == std::string::npos || key.empty()) throw InputError("--vary takes KEY=A,B,C, not '{}'", variation);
    if (!keys.insert(key).second) throw InputError("--vary names {} twice", key);
    const std::vector<std::string> values = values_of(variation.substr(equals + 1));
    if (variants.size() * values.size() > kMaxVariants) throw InputError("--vary makes at most {} runs", kMaxVariants);
    for (const Variant& variant : std::exchange(variants, {})) {
      for (const std::string& value : values) {
        const std::string name = fmt::format("{}-{}-{}", variant.name, key, value.substr(value.rfind('/') + 1));
        if (const std::string flaw = flaw_of_name(name); !flaw.empty()) throw InputError("{}: {}", name, flaw);
        variants.push_back({with_setting(variant.ic, key, value), name});
      }
    }
  }
  return variants;
}

}  // namespace driftwell
