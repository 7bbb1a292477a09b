// What a snapshot of ours records beyond GADGET's header, in the group "Driftwell": enough to go on from it with the
// same bits, and to tell whether someone has edited it since.
#pragma once

#include <optional>

#include "formats/doubt.h"
#include "formats/hdf5.h"
#include "world/digest.h"
#include "world/physics.h"

namespace driftwell {

struct Provenance {
  Physics physics;
  uint64_t step = 0;
  Digest digest;  // Of all the snapshot's files.

  bool operator==(const Provenance&) const = default;
};

void write_provenance(const hdf5::Handle& file, const Provenance& provenance);
// After `write_provenance`, for a step that is not sound.
void write_doubt(const hdf5::Handle& file, const std::string& doubt);
Doubt read_doubt(const hdf5::Handle& file);
// After `write_provenance` too. See galaxy_numbers.h.
void write_last_galaxy(const hdf5::Handle& file, uint64_t last_galaxy);
std::optional<uint64_t> read_last_galaxy(const hdf5::Handle& file);
// Nothing if the group is absent or damaged: the file is then an ordinary snapshot. Throws DataError if its external
// potentials cannot be read, because going on without them would silently give another simulation.
std::optional<Provenance> read_provenance(const hdf5::Handle& file);

// Before this version of the physics, the units that a run was labelled with could disagree with its G.
constexpr uint32_t kFirstVersionWithTrueUnits = 6;
bool has_units_from_before_they_were_checked(const hdf5::Handle& file);

// The dataset "GridResiduals" has, for each particle, its three position and three velocity integers less those that
// its float64 values round to, modulo 2^64. It is left out where all are zero.
constexpr const char* kResidualsDataset = "GridResiduals";
constexpr size_t kResidualColumns = 6;

}  // namespace driftwell
