// Where an output really goes, for writers that make a file under another name and rename it once it is whole.
#pragma once

#include <filesystem>

#include "base/errors.h"

namespace driftwell {

// A rename would replace a link or a device itself. So this follows links, and throws InputError for all but a regular
// file or a free name.
inline std::filesystem::path destination_for(const std::filesystem::path& path) {
  namespace fs = std::filesystem;
  std::error_code error;
  const fs::file_status status = fs::status(path, error);
  if (!path.has_filename() || (fs::exists(status) && !fs::is_regular_file(status))) {
    throw InputError("cannot write {}: it is not a regular file", path.string());
  }
  if (!fs::is_symlink(path, error)) return path;
  fs::path target = fs::canonical(path, error);
  if (error) throw InputError("cannot write {}: it is a link to nothing", path.string());
  return target;
}

}  // namespace driftwell
