// Wording that several alerts share.
#pragma once

#include <fmt/ranges.h>

#include <algorithm>
#include <string>
#include <vector>

namespace driftwell {

constexpr int kMaxAlerts = 256;

// The key of the alert that says why a run has failed.
inline std::string failure_alert(uint64_t run) { return fmt::format("failed {:x}", run); }
// That of the alert about its kept steps.
inline std::string thinning_alert(uint64_t run) { return fmt::format("thinned {:x}", run); }

// The first few items, and how many more there are.
template <class Item>
std::string list_some(const std::vector<Item>& items) {
  constexpr size_t kMaxListed = 8;
  const size_t listed = std::min(items.size(), kMaxListed);
  const std::string rest = listed < items.size() ? fmt::format(" and {} more", items.size() - listed) : "";
  return fmt::format("{}{}", fmt::join(items.begin(), items.begin() + listed, ", "), rest);
}

}  // namespace driftwell
