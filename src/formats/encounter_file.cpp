#include "formats/encounter_file.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cctype>
#include <filesystem>
#include <map>

#include "base/key_values.h"

namespace driftwell {
namespace {

constexpr std::string_view kExtension = ".toml";

using Entries = std::map<std::string, std::string>;

// These characters have a meaning in a model's text. An entry's key ends at its first equals sign.
bool is_plain(std::string_view text) { return text.find_first_of(",\n") == std::string_view::npos; }

// A path may hold commas, which separate the entries of a model's text.
std::string escaped(const std::string& path) {
  return boost::replace_all_copy(boost::replace_all_copy(path, "%", "%25"), ",", "%2C");
}

void add_entry(Entries& entries, const std::string& prefix, std::string_view key, const toml::node& value) {
  std::optional<std::string> text;
  if (const auto* whole = value.as_integer()) text = std::to_string(whole->get());
  if (const auto* number = value.as_floating_point()) text = fmt::format("{}", number->get());
  if (const auto* word = value.as_string(); word && is_plain(word->get())) text = word->get();
  if (!text || !is_plain(key) || key.find_first_of(".=") != std::string_view::npos) {
    throw InputError("line {}: {} must be a parameter with a number or a single word as its value",
                     value.source().begin.line, key);
  }
  entries[prefix + std::string(key)] = *text;
}

Entries read_entries(const std::string& path) try {
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored)) throw InputError("there is no such file");
  const toml::table file = toml::parse_file(path);
  const toml::array* galaxies = file["galaxy"].as_array();
  if (galaxies == nullptr || !galaxies->is_array_of_tables()) {
    throw InputError("an encounter needs a [[galaxy]] table for each of its galaxies");
  }
  Entries entries{{"galaxies", std::to_string(galaxies->size())}};
  for (const auto& entry : file) {
    if (entry.first == "galaxies") throw InputError("leave out 'galaxies': the [[galaxy]] tables are counted");
    if (entry.first != "galaxy") add_entry(entries, "", entry.first.str(), entry.second);
  }
  for (size_t i = 0; i < galaxies->size(); ++i) {
    for (const auto& entry : *(*galaxies)[i].as_table()) {
      const std::string prefix = fmt::format("{}.", i + 1);
      if (entry.first != "file") {
        add_entry(entries, prefix, entry.first.str(), entry.second);
      } else if (const auto* name = entry.second.as_string()) {
        entries[prefix + "file"] = escaped(std::filesystem::path(path).parent_path() / name->get());
      } else {
        throw InputError("line {}: file must be a path in quotes", entry.second.source().begin.line);
      }
    }
  }
  return entries;
} catch (const toml::parse_error& error) {
  throw InputError("{}: line {}: {}", path, error.source().begin.line, error.description());
} catch (const InputError& error) {
  throw InputError("{}: {}", path, error.what());
}

}  // namespace

std::string path_in_model_text(const std::string& value) {
  return boost::replace_all_copy(boost::replace_all_copy(value, "%2C", ","), "%25", "%");
}

std::optional<std::string> read_encounter_file(const std::string& ic) {
  std::string lower = ic;
  std::ranges::transform(ic, lower.begin(), [](unsigned char c) { return static_cast<char>(std::tolower(c)); });
  const size_t extension = lower.rfind(kExtension);
  if (extension == std::string::npos) return std::nullopt;
  const std::string path = ic.substr(0, extension + kExtension.size());
  const std::string changes = ic.substr(path.size());
  if (!changes.empty() && !changes.starts_with(':')) return std::nullopt;

  Entries entries = read_entries(path);
  const KeyValues given("model", "encounter" + changes);
  for (const auto& [key, value] : given.entries()) entries[key] = value;
  std::vector<std::string> items;
  for (const auto& [key, value] : entries) items.push_back(key + "=" + value);
  return fmt::format("encounter:{}", fmt::join(items, ","));
}

}  // namespace driftwell
