// The first pass over an input file, which isolated runs and boxes share.
#pragma once

#include "formats/initial_conditions.h"
#include "formats/snapshot_reader.h"
#include "formats/survey.h"

namespace driftwell {

struct Inspection {
  Survey survey;
  uint64_t fingerprint = 0;
  bool unedited_export = false;
  std::vector<std::string> notes;
};

// Throws InputError for repeated IDs, and for a file that was only half written.
Inspection inspect(const ParticleSource& reader, const std::string& ic, const PhysicsChoices& choices,
                   const Physics& physics);

// Throws InputError unless there is none, or the choices accept it.
void require_no_gas(const std::string& ic, const SnapshotHeader& header, const PhysicsChoices& choices);

// Changes with any value in the batch.
uint64_t fingerprint(const Batch& batch);

// Nothing if a value is off the grid. With `restore` it undoes what SnapshotWriter did, and always gives particles.
std::optional<Particles> put_on_grid(const Batch& batch, const Grid& grid, bool restore);

}  // namespace driftwell
