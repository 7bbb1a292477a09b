// A *panel* is the set of servers that may compute one replay of a recheck (repair/recheck.h). A faulty server can
// repeat its mistake to the bit, so two replays count as two opinions only if their panels have no server in common.
// These are pure functions.
#pragma once

#include <functional>

#include "balance/balancer.h"
#include "proto/pool.pb.h"

namespace driftwell {

// Takes half of the servers, lab by lab and machine by machine, and more until they `suffice`. It takes none of the
// recheck's dissenters, and returns nothing if it cannot do without them.
std::set<ServerId> choose_panel(std::vector<ServerTraits> servers, const pb::Run::Recheck& recheck,
                                const std::function<bool(const std::set<ServerId>&)>& suffice);

void add_workers(pb::Run::Recheck& recheck, std::set<ServerId> panel);

}  // namespace driftwell
