#include "net/topology.h"

#include <cmath>
#include <map>

namespace driftwell::net {
namespace {

using Labs = std::map<std::string, std::vector<ServerId>>;

std::vector<Group> divide(const Labs& labs, size_t pool_size) {
  const double root = std::sqrt(pool_size);
  std::vector<Group> groups;
  const auto last_is_full = [&] { return groups.empty() || static_cast<double>(groups.back().size()) >= root / 2; };
  for (const auto& [name, servers] : labs) {
    const auto parts = static_cast<size_t>(std::ceil(static_cast<double>(servers.size()) / (1.5 * root)));
    for (size_t part = 0; part < parts; ++part) {
      if (last_is_full()) groups.emplace_back();
      for (size_t i = part; i < servers.size(); i += parts) groups.back().push_back(servers[i]);
    }
  }
  // The few servers of a short last group would be the gateways of too many others.
  if (groups.size() > 1 && !last_is_full()) {
    const Group rest = std::move(groups.back());
    groups.pop_back();
    groups.back().insert(groups.back().end(), rest.begin(), rest.end());
  }
  return groups;
}

}  // namespace

Topology::Topology(const std::vector<Member>& members, size_t max_single_group) {
  Labs labs;
  for (const Member& member : members) labs[member.lab].push_back(member.id);
  Group everyone;
  for (const auto& [name, servers] : labs) {
    for (const ServerId server : servers) labs_[server] = everyone.size();
    everyone.insert(everyone.end(), servers.begin(), servers.end());
  }
  if (members.size() > max_single_group) {
    groups_ = divide(labs, members.size());
  } else if (!members.empty()) {
    groups_.push_back(std::move(everyone));
  }
  for (size_t group = 0; group < groups_.size(); ++group) {
    for (size_t place = 0; place < groups_[group].size(); ++place) positions_[groups_[group][place]] = {group, place};
  }
}

std::optional<Topology::Position> Topology::position(ServerId server) const {
  const auto found = positions_.find(server);
  return found == positions_.end() ? std::nullopt : std::optional(found->second);
}

const Group& Topology::group_of(ServerId server) const {
  static const Group kNone;
  const auto found = position(server);
  return found ? groups_[found->group] : kNone;
}

std::vector<ServerId> Topology::links_of(ServerId server) const {
  const auto own = position(server);
  if (!own) return {};
  std::vector<ServerId> links = groups_[own->group];
  for (size_t group = 0; group < groups_.size(); ++group) links.push_back(at(group, own->place));
  std::erase(links, server);
  return links;
}

bool Topology::same_lab(ServerId a, ServerId b) const {
  return labs_.contains(a) && labs_.contains(b) && labs_.at(a) == labs_.at(b);
}

}  // namespace driftwell::net
