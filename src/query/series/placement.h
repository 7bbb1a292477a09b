// Which servers keep a series, and whether the pool can take one more. Pure.
#pragma once

#include <map>
#include <span>

#include "query/series/definition.h"

namespace driftwell {

struct SeriesOrder {
  pb::SeriesState state;
  std::shared_ptr<const pb::SeriesDefinition> definition;  // Null if the series is deleted or unknown.
  uint64_t estimated_bytes = 0;
  bool has_named_rows = false;  // See pb::SeriesOrder.
};

// The servers that may keep the series, in the order in which they are asked to. It goes by a hash, and the first ones
// are in different labs and on two machines. Guests, barred servers and departing ones are left out.
std::vector<ServerId> ranking(const pb::ClusterConfig& config, const pb::SeriesState& state);
// Whether its run has been replaced. The series then rests, in case the run is brought back.
bool is_dormant(const pb::ClusterConfig& config, const pb::SeriesDefinition& series);

// How many bytes of rows each server can keep. One that has not said so is not limited.
using SeriesRooms = std::map<ServerId, uint64_t>;

// Returns the order's state, with the servers noted that have no room for it. Throws a 413 or a 429 if it would take
// its token or the pool over a limit, or if too few servers have room beside what `others` have or will need.
pb::SeriesState admitted(const pb::ClusterConfig& config, const SeriesRooms& rooms, std::span<const SeriesOrder> others,
                         const SeriesOrder& order);

}  // namespace driftwell
