// Decides which steps a store keeps for its floor alone (see Floor in store.h). No input, output or locking here.
#pragma once

#include <set>

#include "store/catalog.h"

namespace driftwell {

class FloorKeeper {
 public:
  // `retention` with the stored steps added that only the floor keeps. If the disk is short, one of them is given up
  // first. Every store gives them up in the same order, so that those which stay are whole.
  Retention widen(Retention retention, const Catalog& catalog, bool is_short);
  // Whether the last call left a step that could be given up.
  bool can_give_up_more() const { return can_give_up_more_; }

 private:
  std::set<std::pair<RunId, Step>> given_up_;  // They may stay listed for a while, as the parents of other steps.
  bool can_give_up_more_ = false;
};

}  // namespace driftwell
