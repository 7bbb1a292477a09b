// Reads a file in a process of its own. The HDF5 library trusts what it reads, and one wrong byte can make it crash,
// spoil the heap or loop for ever. Kept apart, all of these become an ordinary error.
//
// A crafted file can also make the library return memory from beyond a buffer as if it were particles. So the child is
// a fresh start of this program, and has none of the parent's memory or environment, where the operator's keys are.
#pragma once

#include "formats/snapshot_file.h"

namespace driftwell {

using FileOpener = std::function<std::unique_ptr<SnapshotFile>(const std::filesystem::path&)>;

std::unique_ptr<SnapshotFile> open_isolated(const std::filesystem::path& path);

// To be called before `main`. In a child of `open_isolated`, it reads the file with `open` and never returns.
void serve_if_isolated(const FileOpener& open);

}  // namespace driftwell
