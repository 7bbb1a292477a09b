// Checks and prepares the folder that a server is given for its data.
#pragma once

#include <cstdint>
#include <filesystem>

#include "platform/files.h"

namespace driftwell {

// Throws InputError if the folder holds the data of another pool than `pool`, or is an operator's or a run's folder.
// A server that started there would delete that data as stale. It also refuses to replace the owner's file
// named `pid`. It only reads, and accepts a folder that does not exist.
void refuse_foreign_folder(const std::filesystem::path& server_dir, uint64_t pool);

// Deletes the data of the etcd that releases up to 0.5 ran beside a server. It holds nothing that the store lacks.
// No server may be running in the folder.
void remove_etcd_data(const std::filesystem::path& server_dir);

// Locks the folder for as long as the result lives, and frees the room that earlier releases have left in use.
Descriptor take_over_folder(const std::filesystem::path& server_dir);

}  // namespace driftwell
