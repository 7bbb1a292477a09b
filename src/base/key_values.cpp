#include "base/key_values.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <sstream>

namespace driftwell {

KeyValues::KeyValues(const std::string& subject, const std::string& text)
    : name_(text.substr(0, text.find(':'))), subject_(subject + " " + name_) {
  std::istringstream list(text.substr(std::min(text.size(), name_.size() + 1)));
  for (std::string item; std::getline(list, item, ',');) {
    const size_t equals = item.find('=');
    if (equals == std::string::npos) throw error("'{}' is not of the form key=value", item);
    const std::string key = item.substr(0, equals);
    if (!given_.emplace(key, item.substr(equals + 1)).second) throw error("{} is given twice", key);
  }
}

double KeyValues::number(const std::string& key, double fallback, double min, double max) {
  known_.push_back(key);
  if (!has(key)) return fallback;
  const std::string& text = given_.at(key);
  double value = 0;
  const auto parsed = std::from_chars(text.data(), text.data() + text.size(), value);
  if (parsed.ec != std::errc() || parsed.ptr != text.data() + text.size() || !(value >= min && value <= max)) {
    throw error("{} must be a number from {:g} to {:g}, not '{}'", key, min, max, text);
  }
  return value;
}

uint64_t KeyValues::whole(const std::string& key, double fallback, double min, double max) {
  const double value = number(key, fallback, min, max);
  if (value != std::floor(value)) throw error("{} must be a whole number, not {}", key, value);
  return static_cast<uint64_t>(value);
}

std::string KeyValues::choice(const std::string& key, const std::vector<std::string>& choices) {
  known_.push_back(key);
  if (!has(key)) return choices.front();
  const std::string& text = given_.at(key);
  if (std::ranges::count(choices, text) == 0) {
    throw error("{} must be {}, not '{}'", key, fmt::join(choices, " or "), text);
  }
  return text;
}

std::string KeyValues::text(const std::string& key, const std::string& fallback) {
  known_.push_back(key);
  return has(key) ? given_.at(key) : fallback;
}

KeyValues KeyValues::take_group(const std::string& prefix, const std::string& part) {
  KeyValues group;
  group.name_ = name_;
  group.subject_ = subject_ + ", " + part;
  for (auto entry = given_.lower_bound(prefix); entry != given_.end() && entry->first.starts_with(prefix);) {
    group.given_.emplace(entry->first.substr(prefix.size()), entry->second);
    entry = given_.erase(entry);
  }
  return group;
}

void KeyValues::refuse_unknown() const {
  for (const auto& [key, value] : given_) {
    if (std::ranges::count(known_, key) > 0) continue;
    if (std::ranges::count(mentioned_, key) > 0) {
      throw InputError("{} has no parameter '{}' beside its other keys; with those it takes {}", subject_, key,
                       fmt::join(known_, ", "));
    }
    std::vector<std::string> keys = known_;
    std::ranges::copy_if(mentioned_, std::back_inserter(keys),
                         [&](const std::string& other) { return std::ranges::count(known_, other) == 0; });
    throw InputError("{} has no parameter '{}'; it takes {}", subject_, key, fmt::join(keys, ", "));
  }
}

}  // namespace driftwell
