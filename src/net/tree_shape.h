// Decides who calls whom in a tree reduction. The trees follow the overlay's groups, so that their links are warm.
#pragma once

#include <map>
#include <vector>

#include "net/overlay.h"

namespace driftwell::net {

struct TreeTarget {
  Bytes task;              // What this server alone is told. May be empty.
  std::string address;     // For a server that its caller may not know yet. May be empty.
  bool suspected = false;  // It is probably dead, so nobody is put beneath it.
};
using TreeTargets = std::map<ServerId, TreeTarget>;

enum class TreeShape {
  // The origin calls one target in each group, and that one calls the rest of its group. Answers are merged before
  // they leave their lab, so this suits large answers. It opens no links.
  gateways_first,
  // The origin calls its own group, and each of those calls its gateways. A lab that is cut off takes only leaves with
  // it, so this suits elections. It opens a few links where it must, and so also reaches servers in a pool that is just
  // starting. If most targets are suspected, some of those are not called at all.
  own_group_first,
  // The origin calls every target itself, by the usual routes. This suits a few targets whose answers do not shrink.
  flat,
};

// The targets other than this server, in depth-first order. Only targets relay.
std::vector<pb::TreeRequest::Node> build_tree(const Overlay& overlay, const TreeTargets& targets, TreeShape shape);

}  // namespace driftwell::net
