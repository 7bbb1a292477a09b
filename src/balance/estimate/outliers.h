// A server's bytes grow with its share of the particles, but its link is seldom faster because its cores are. So the
// few fastest servers of a large pool are rated below their speed (journal/the-busiest-server.md).
#pragma once

#include <vector>

#include "balance/estimate/speeds.h"

namespace driftwell::balance {

std::vector<SpeedEstimate> without_outliers(std::vector<SpeedEstimate> estimates);

}  // namespace driftwell::balance
