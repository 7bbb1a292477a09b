// What our snapshot of a periodic box records beyond GADGET's header, in the group "DriftwellBox": enough to go on from
// it, or back, with the same bits. It has no group "Driftwell", so no program takes it for an isolated run's.
#pragma once

#include <optional>

#include "cosmology/box_physics.h"
#include "formats/hdf5.h"
#include "world/digest.h"

namespace driftwell {

struct BoxRecord {
  BoxState state;
  Digest digest;  // Of all the snapshot's files.

  bool operator==(const BoxRecord&) const = default;
};

void write_box_record(const hdf5::Handle& file, const BoxRecord& record);
// Nothing if the group is absent. Throws DataError if it is damaged.
std::optional<BoxRecord> read_box_record(const hdf5::Handle& file);

// A snapshot's velocity is GADGET's: the peculiar velocity over the root of a. This is that of one unit of momentum.
double gadget_velocity_unit(const BoxState& state);

}  // namespace driftwell
