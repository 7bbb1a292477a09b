// Adds particles to a step and removes others, for the first step of an edited branch (cluster/catalog/edits.h).
//
// Whether a particle is removed depends on itself alone. So the slices of a step can be edited one by one, on any
// servers, and give the same particles as the whole step does in `driftwell verify`.
#pragma once

#include <string>

#include "env/http.h"
#include "world/physics.h"

namespace driftwell {

// The particles of one addition all fit in one slice, since they may all lie in one place.
constexpr uint64_t kMaxAddedParticles = 2'000'000;

struct StepEdit {
  // The parameters of a query's selection, with spaces between them, as in "galaxy=2 types=1". Empty removes nothing.
  std::string removal;
  uint64_t sample_salt = 0;  // Of the step before the edit.
  Particles added;
};

// Throws InputError unless the text is a selection that each particle passes or fails by itself.
StringMap parameters_of_removal(const std::string& removal);

// The particles that stay, in their order, and then the added ones. Throws InputError for a bad removal.
Particles edited(const Particles& particles, const Grid& grid, const StepEdit& edit);

}  // namespace driftwell
