// What the numbers of a cosmological file mean: its convention, its universe, its moment and its units. Nothing is
// guessed. Where the header and the user's choices leave two meanings, these throw InputError and say what to add.
#pragma once

#include "formats/initial_conditions.h"
#include "formats/snapshot_file.h"

namespace driftwell {

constexpr double kEarliestScaleFactor = 1e-4, kLatestScaleFactor = 10;

enum class BoxConvention : uint8_t {
  gadget,  // Lengths and masses are over h, and velocities are peculiar ones over the root of a.
  swift,   // None has such a factor.
};

BoxConvention settle_convention(const SnapshotHeader& header, std::optional<BoxConvention> chosen);

struct BoxEpoch {
  Universe universe;
  double scale_factor = 0;
};
// `text` is the value of --cosmology, whose keys replace what the header has.
BoxEpoch settle_epoch(const SnapshotHeader& header, BoxConvention convention, const std::string& text,
                      std::vector<std::string>& notes);
// Throws unless the universe expands all the way between these scale factors.
void require_expansion(const Universe& universe, double from, double to);

// The units, over h, in which a box with this side and mass has the universe's density of matter. A file that states no
// unit of length may be in kiloparsecs or megaparsecs.
Units settle_box_units(const SnapshotHeader& header, const PhysicsChoices& choices, const Universe& universe,
                       double side, double mass);
// 100 km/s/Mpc.
double hubble_rate_in(const Units& units);

}  // namespace driftwell
