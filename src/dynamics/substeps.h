// The change of a step that is several leapfrog steps: their changes, one after another.
#pragma once

#include <span>
#include <vector>

#include "world/physics.h"

namespace driftwell {

// Takes the change of each leapfrog step of one step. A single change stays as it is.
SharedBytes join_changes(std::span<const SharedBytes> changes);

// The inverse, for the changes of consecutive steps. The results point into them. Throws DataError.
std::vector<ByteView> split_changes(const Physics& physics, std::span<const Bytes> joined);

}  // namespace driftwell
