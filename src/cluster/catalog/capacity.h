// Whether some servers are enough for a run. These are pure functions.
#pragma once

#include "cluster/consensus/quorum.h"

namespace driftwell {

// What each may use, or 0 if that is not known. Those without a limit of their own share their machine's memory with
// the other servers there, in proportion to their threads.
std::map<ServerId, uint64_t> usable_memory(const Participants& servers);

// Why the particles cannot fit in the memory of those present, or nothing. Servers that are `draining` own none.
std::string lack_of_memory(uint64_t particles, const Participants& present, const std::set<ServerId>& draining);

// Whether the others can take the steps of a run as well as all of these servers can: they have the memory, a machine
// for each copy, and a second lab.
bool can_do_without(const Participants& servers, const std::set<ServerId>& without, const pb::Run& run,
                    uint64_t particles);

// Whether the participants are a majority without these, and on two machines if there is a run.
bool are_enough(const pb::ClusterConfig& config, const Participants& participants, const std::set<ServerId>& without);

}  // namespace driftwell
