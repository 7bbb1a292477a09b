// How a pool is divided into groups. Every server computes the same groups from the same membership.
//
// A group is a lab, a part of a large lab, or several small labs. Each server keeps a link to the rest of its group,
// and to one server in every other group, which is its gateway into that group. So any two servers are two hops apart,
// and no server needs more links than about three times the square root of the pool's size. A small pool is one group.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "net/params.h"

namespace driftwell::net {

struct Member {
  ServerId id = 0;
  std::string lab;
};

using Group = std::vector<ServerId>;

class Topology {
 public:
  struct Position {
    size_t group = 0;
    size_t place = 0;  // Within the group.
  };

  Topology() = default;
  // Groups have between half and twice the square root of the pool's size, and divide as few labs as they can. Within
  // a lab the order is that of `members`, so that a newcomer at the end moves nobody.
  explicit Topology(const std::vector<Member>& members, size_t max_single_group = kMaxSingleGroup);

  const std::vector<Group>& groups() const { return groups_; }
  size_t size() const { return positions_.size(); }
  // Empty if the server is not a member.
  std::optional<Position> position(ServerId server) const;
  const Group& group_of(ServerId server) const;
  // The servers to which this one keeps links while all are active: its gateways, and the rest of its group.
  std::vector<ServerId> links_of(ServerId server) const;
  bool same_lab(ServerId a, ServerId b) const;
  // The server in this place of that group, modulo its size. It is the usual gateway of those in the same place.
  ServerId at(size_t group, size_t place) const { return groups_[group][place % groups_[group].size()]; }

 private:
  std::vector<Group> groups_;
  absl::flat_hash_map<ServerId, Position> positions_;
  absl::flat_hash_map<ServerId, size_t> labs_;
};

}  // namespace driftwell::net
