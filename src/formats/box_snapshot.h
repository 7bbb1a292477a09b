// Writes a periodic box as GADGET would: comoving lengths and masses over h, and peculiar velocities over the root of
// a.
#pragma once

#include "formats/box_record.h"
#include "formats/snapshot_writer.h"

namespace driftwell {

// What SnapshotWriter must know of a box.
struct BoxHeader {
  BoxRecord record;
  std::array<double, kTypes> mass_table{};  // Halo finders look there first. 0 where a type's masses differ.
};

// Forces may be empty. Throws as SnapshotWriter does.
void write_box_snapshot(const std::filesystem::path& path, const BoxState& state, const Units& units,
                        const Particles& particles, std::span<const Force> forces, uint64_t particles_per_file);

}  // namespace driftwell
