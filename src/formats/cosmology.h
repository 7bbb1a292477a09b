// Tells a cosmological snapshot, whose coordinates are comoving, from an isolated system. The headers of isolated
// galaxies often have a leftover redshift, box or density, so no one of those decides it.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "formats/survey.h"

namespace driftwell {

// What shows that the snapshot is cosmological, as a clause for a message. Nothing if it is taken to be isolated.
std::optional<std::string> sign_of_cosmology(const SnapshotHeader& header, const InputExtent& extent,
                                             std::span<const Survey::Specimen> specimens);

}  // namespace driftwell
