// Checks on the folder that a server is given for its data.
#pragma once

#include <cstdint>
#include <filesystem>

namespace driftwell {

// Throws InputError if the folder holds the data of another pool than `pool`, or is an operator's or a run's folder.
// A server that started there would delete that data as stale. It also refuses to replace the owner's file
// named `pid`. It only reads, and accepts a folder that does not exist.
void refuse_foreign_folder(const std::filesystem::path& server_dir, uint64_t pool);

}  // namespace driftwell
