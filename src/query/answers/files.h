// Files that answers are made from: those put together in the scratch folder, and scheduled snapshots.
#pragma once

#include <filesystem>
#include <memory>

#include "env/http.h"

namespace driftwell {

// An open file, which stays readable if its name is removed. Throws DiskError.
class OpenFile {
 public:
  enum class Access { read, append };

  explicit OpenFile(const std::filesystem::path& path, Access access = Access::read);
  // An empty one with no name, so that it cannot be left behind.
  static std::shared_ptr<OpenFile> make_nameless(const std::filesystem::path& folder);
  OpenFile(const OpenFile&) = delete;
  ~OpenFile();

  uint64_t size() const { return size_; }
  // Whether `path` names this very file, and nobody else has changed its size.
  bool is_at(const std::filesystem::path& path) const;
  void append(ByteView bytes);
  // Any thread.
  Bytes read(uint64_t offset, size_t size) const;

 private:
  int descriptor_;
  uint64_t size_;
};

// A name in `folder` that nothing has. Makes the folder.
std::filesystem::path unused_name(const std::filesystem::path& folder);
// Clears away what a crash left under such names.
void remove_unused_names(const std::filesystem::path& folder);

// `keep` lasts as long as the response.
HttpResponse stream_file(std::shared_ptr<const OpenFile> file, std::string content_type,
                         std::shared_ptr<const void> keep = nullptr);

}  // namespace driftwell
