// A new folder for a command's large temporary files, which goes when the object does.
#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/errors.h"

namespace driftwell {

class ScratchFolder {
 public:
  // Throws InputError if it cannot be made in `parent`.
  explicit ScratchFolder(const std::filesystem::path& parent) {
    std::string pattern = parent / "driftwell-scratch-XXXXXX";
    if (::mkdtemp(pattern.data()) == nullptr) throw InputError("cannot make a scratch folder in {}", parent.string());
    path_ = pattern;
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace driftwell
