// Reads a file in a process of its own. The HDF5 library trusts what it reads, and one wrong byte can make it crash,
// spoil the heap or loop for ever. Kept apart, all of these become an ordinary error.
#pragma once

#include "formats/snapshot_file.h"

namespace driftwell {

// `open` runs in the child, and must not return null.
std::unique_ptr<SnapshotFile> open_isolated(const std::function<std::unique_ptr<SnapshotFile>()>& open);

}  // namespace driftwell
