// A diffuse satellite deep in its host is no peak of density, but only a shoulder on the host's. It shows once
// velocities count: it holds itself together, is round, and has far more in its part of phase space than lies elsewhere
// on its orbit. journal/bugs/centres-missed-a-diffuse-satellite.md has the trials.
#pragma once

#include <vector>

#include "dynamics/groups/group_model.h"

namespace driftwell {

// The self-bound systems of about 100 bodies or more, except those at the `known` centres, of which only the positions
// and velocities matter. There must be one. The models have no densities. The result has the same bits on every
// machine.
std::vector<GroupModel> find_shoulders(double G, std::vector<Body> bodies, std::vector<Body> known);

}  // namespace driftwell
