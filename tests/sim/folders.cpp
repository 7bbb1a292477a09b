#include "tests/sim/folders.h"

#include <unistd.h>

#include <cstdlib>
#include <fstream>

#include "base/errors.h"
#include "query/answers/files.h"

namespace driftwell::sim {

namespace fs = std::filesystem;

TemporaryFolder::TemporaryFolder() {
  const fs::path parent = ::access("/dev/shm", W_OK) == 0 ? fs::path("/dev/shm") : fs::temp_directory_path();
  std::string name = parent / "driftwell-sim-XXXXXX";
  const bool is_made = ::mkdtemp(name.data()) != nullptr;
  DW_CHECK(is_made);
  path_ = fs::canonical(name);
}

TemporaryFolder::~TemporaryFolder() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

FolderContents contents_of(const fs::path& folder) {
  FolderContents contents;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder, missing)) {
    if (entry.is_regular_file()) contents[entry.path()] = OpenFile(entry.path()).read(0, entry.file_size());
  }
  return contents;
}

void put_back(const fs::path& folder, const FolderContents& contents) {
  if (folder.empty()) return;
  fs::remove_all(folder);
  for (const auto& [path, bytes] : contents) {
    fs::create_directories(path.parent_path());
    std::ofstream(path, std::ios::binary) << bytes;
  }
}

}  // namespace driftwell::sim
