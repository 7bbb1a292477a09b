#include "app/server_folder.h"

#include <unistd.h>

#include "app/server.h"
#include "cluster/node.h"
#include "env/own_files.h"
#include "platform/posix_disk.h"
#include "platform/trust/authority.h"

namespace driftwell {
namespace {

// Nothing if the folder is empty or unreadable. A server treats both as a disk that it must fill again.
std::optional<uint64_t> pool_of_data(const std::filesystem::path& server_dir) try {
  std::error_code unreadable;
  if (!std::filesystem::is_directory(store_folder(server_dir), unreadable)) return std::nullopt;
  PosixDisk disk(store_folder(server_dir));
  const std::optional<MetadataRecord> record = read_metadata_record(disk);
  if (!record) return std::nullopt;
  return record->config.pool();
} catch (const DiskError&) {
  return std::nullopt;
}

// A server makes its store before this file, which holds a number.
bool has_foreign_pid_file(const std::filesystem::path& server_dir) {
  std::error_code unreadable;
  if (!std::filesystem::is_regular_file(pid_file(server_dir), unreadable)) return false;
  if (std::filesystem::exists(store_folder(server_dir), unreadable)) return false;
  return read_file(pid_file(server_dir)).find_first_not_of("0123456789\n") != std::string::npos;
}

}  // namespace

void refuse_foreign_folder(const std::filesystem::path& server_dir, uint64_t pool) {
  if (Authority::exists(server_dir / "keys")) {
    throw InputError("{} is the folder of a whole pool or run, not of one server: choose another --dir",
                     server_dir.string());
  }
  if (has_foreign_pid_file(server_dir)) {
    throw InputError("{} is not a server's file, and would be replaced: choose another --dir",
                     pid_file(server_dir).string());
  }
  if (pool_of_data(server_dir).value_or(pool) != pool) {
    throw InputError(
        "{} holds the data of another pool, perhaps of a trial with `driftwell run`. Nothing in it was changed. "
        "Choose another --dir, or empty this one if its data is not needed",
        server_dir.string());
  }
}

void remove_etcd_data(const std::filesystem::path& server_dir) {
  const std::filesystem::path folder = server_dir / "etcd";
  // With `--dir /var/lib`, the owner's own etcd has its data in this folder too.
  std::error_code ignored;
  for (const auto& cluster : entries_named(folder, "[0-9a-f]{16}")) std::filesystem::remove_all(cluster, ignored);
  if (std::filesystem::exists(store_folder(server_dir), ignored)) ::rmdir(folder.c_str());  // Only if it is empty.
}

Descriptor take_over_folder(const std::filesystem::path& server_dir) {
  Descriptor lock = lock_folder(server_dir);
  remove_etcd_data(server_dir);
  return lock;
}

}  // namespace driftwell
