// Tells which particles are those of a clump that has no label, in the step from which it is tracked.
//
// By their energy, a clump binds many of its host's particles, and a patch of a cold disc binds itself. But the host
// has as much at any other place on the clump's orbit. So the same well is put at such a place, as a control. The clump
// reaches up to the energy beyond which it holds less than twice as much as the control does.
#pragma once

#include <optional>

#include "dynamics/systems/well.h"

namespace driftwell {

// The place about a third of a turn further about the host, in the plane of the clump's orbit.
Phase control_place(const Phase& host, const Phase& clump);

// `near` are the bodies within `reach` of the clump, and `control` those as near to its control place. The clump moves
// to the middle of its most bound bodies. It never takes in the middle of a `heavier` system. Returns nothing if too
// few bodies are left.
std::optional<Well> fit_clump(double G, std::span<const Body> near, std::span<const Body> control, Phase clump,
                              const Phase& host, std::span<const Phase> heavier, double reach);

}  // namespace driftwell
