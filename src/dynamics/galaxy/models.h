// The built-in models `galaxy` and `encounter`. docs/models.md lists their parameters. Both throw InputError.
#pragma once

#include "base/key_values.h"
#include "dynamics/recipe.h"

namespace driftwell::galaxy {

Recipe single_galaxy(KeyValues& given, uint64_t count, double G);

// The keys of galaxy k start with "k.", as in "2.inclination=60". Each galaxy after the first approaches those before
// it on the Kepler orbit that two point masses would follow.
Recipe encounter(KeyValues& given, uint64_t count, double G);

}  // namespace driftwell::galaxy
