// Finds the parts of the curve that moving particles can get to.
#pragma once

#include <span>
#include <vector>

#include "world/curve.h"

namespace driftwell {

// Grows a box by these distances on both sides, but not beyond the grid.
GridBox widened(const GridBox& box, const std::array<double, 3>& distances);

// The ranges in which a particle inside one of the boxes can lie, in rising order.
std::vector<uint32_t> ranges_touching(const Cuts& cuts, std::span<const GridBox> boxes);

}  // namespace driftwell
