// Either all workers of a round follow the forecast or none does. A server that was no worker in the step before cannot
// make one, so one of the others, the *sponsor*, makes it for that server.
#pragma once

#include <optional>
#include <set>

#include "run/run_context.h"

namespace driftwell {

// Every worker calls this as it begins a step. `informed` are the servers that have the distribution of the step
// before. Returns whether this server must wait for a word from the sponsor.
bool share_forecast(RunContext& context, const Assignment& assignment, const std::set<ServerId>& informed);

// Throws DataError.
std::optional<Forecast> from_wire(const pb::Forecast& wire, const Layout& layout, ServerId self);

}  // namespace driftwell
