// Tells a system from a patch of a disc. The particles of a cold patch move together, so they bind each other in their
// own frame, and only the tide parts them. But the disc has as much at every other place on the patch's orbit.
#pragma once

#include <optional>

#include "dynamics/systems/well.h"

namespace driftwell {

// Nothing unless the well is a patch. It is one if the bodies turn about a centre that it reaches over, or if it holds
// a like mass of other bodies at most of the control places (clumps.h). `peak` is that of the bodies' density.
std::optional<Phase> centre_of_its_disc(const Well& well, std::span<const Body> bodies, const Phase& peak);

}  // namespace driftwell
