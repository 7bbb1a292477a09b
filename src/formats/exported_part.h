// What one file of a snapshot of ours really holds, whatever its header says.
#pragma once

#include "formats/snapshot_file.h"

namespace driftwell {

struct ExportedPart {
  SnapshotHeader header;  // It has totals, units and a provenance.
  Tally tally;
};

// Reads the file through. Throws DataError if it is damaged or not ours.
ExportedPart read_exported_part(const std::filesystem::path& path);

}  // namespace driftwell
