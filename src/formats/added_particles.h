// A file of particles that join a step of a run. That run keeps its grid and its units, so the file must fit them.
// Everything here throws InputError.
#pragma once

#include "formats/initial_conditions.h"
#include "formats/snapshot_file.h"

namespace driftwell {

struct AddedParticles {
  std::string file;
  SnapshotHeader header;
  Particles particles;  // On the run's grid.
  std::vector<std::string> notes;
};

// Checks the file as one of initial conditions is checked, and reads it into memory. Its time does not matter.
AddedParticles read_added_particles(const std::string& file, const Physics& physics, const PhysicsChoices& choices,
                                    uint64_t most_particles);

void require_units(const AddedParticles& added, const Units& units, const PhysicsChoices& choices);

// `physics` for a step that has so many particles of each type, on the same grid. A type that has gone loses its
// softening. A new one gets that of the choices, or else the smallest of the others, with a note.
Physics with_types(Physics physics, const TypeCounts& counts, const PhysicsChoices& choices,
                   std::vector<std::string>& notes);

}  // namespace driftwell
