// Describes senders and their messages for the log, from which an operator finds out whom to revoke.
#pragma once

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "net/overlay.h"
#include "proto/pool.pb.h"

namespace driftwell {

// As in "c of the lab east".
std::string name_and_lab(const pb::ClusterConfig& config, ServerId server);
// As in "c of the lab east, forwarded by a of the lab west".
std::string describe(const pb::ClusterConfig& config, const net::Path& path);
// Text that a peer chose is quoted and cut short, so that it cannot pass for a line of the log.
std::string quote_briefly(std::string_view text);
std::string describe(const pb::Command& command);

// The first few items, and how many more there are.
template <class Item>
std::string list_some(const std::vector<Item>& items) {
  constexpr size_t kMaxListed = 8;
  const size_t listed = std::min(items.size(), kMaxListed);
  const std::string rest = listed < items.size() ? fmt::format(" and {} more", items.size() - listed) : "";
  return fmt::format("{}{}", fmt::join(items.begin(), items.begin() + listed, ", "), rest);
}

std::vector<std::string> names_of_members(const pb::ClusterConfig& config, const std::function<bool(ServerId)>& test);

// Logs who has sent something that a hostile member could abuse.
void note_sender(const pb::ClusterConfig& config, const std::string& what, const net::Path& path);

}  // namespace driftwell
