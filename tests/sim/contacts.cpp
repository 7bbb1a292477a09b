#include "tests/sim/contacts.h"

#include <algorithm>

namespace driftwell::sim {
namespace {

constexpr Duration kPathForgottenAfter = 30s;
constexpr Duration kLinkKeptFor = 40s;

}  // namespace

Instant Contacts::send(ServerId from, ServerId to, bool arrives) {
  const Instant now = timeline_.now();
  Site& sender = sites_[from];
  Path& path = sender.paths[to];
  path.used = now;
  ++sender.packets;
  if (!arrives) return now;

  if (!path.passed || now - *path.passed > kPathForgottenAfter) {
    path.opens = now + timeline_.chance.skewed(slowest_ / 20, slowest_);
  }
  path.passed = now;
  Site& receiver = sites_[to];
  receiver.paths[from] = path;
  ++receiver.packets;
  return std::max(now, path.opens);
}

std::map<ServerId, Contacts::Load> Contacts::take_loads() {
  std::map<ServerId, Load> loads;
  for (auto& [server, site] : sites_) {
    absl::erase_if(site.paths, [&](const auto& entry) { return timeline_.now() - entry.second.used > kLinkKeptFor; });
    loads[server] = {site.paths.size(), std::exchange(site.packets, 0)};
  }
  return loads;
}

}  // namespace driftwell::sim
