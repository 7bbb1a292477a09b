// Tells a cosmological snapshot, whose coordinates are comoving and whose velocities lack the Hubble flow, from an
// isolated system. The headers of isolated galaxies often have a leftover redshift, box or density, so no one of those
// decides it.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "formats/survey.h"
#include "world/physics.h"

namespace driftwell {

// Whether the header is that of a part cut from a cosmological box. That of an isolated system can be the same.
bool may_be_cut_from_a_box(const SnapshotHeader& header, const Units& units, const InputExtent& extent);

// What shows that the snapshot is cosmological, as a clause for a message. Nothing if it is taken to be isolated.
std::optional<std::string> sign_of_cosmology(const SnapshotHeader& header, const Units& units, const Physics& physics,
                                             const InputExtent& extent, std::span<const Survey::Specimen> specimens);

}  // namespace driftwell
