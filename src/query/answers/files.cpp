#include "query/answers/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "env/own_files.h"

namespace driftwell {
namespace {

constexpr uint64_t kPieceBytes = 1 << 20;
constexpr std::string_view kPrefix = "answer-";
// The names that `unused_name` gives, and those of their drafts, which may have drafts too.
constexpr const char* kUnusedNames = R"(\.{0,2}answer-[0-9a-f]{16}(\.[0-9-]+\.partial){0,2})";

DiskError failure(const char* action) {
  return DiskError("cannot {} a query's file: {}", action, std::generic_category().message(errno));
}

}  // namespace

OpenFile::OpenFile(const std::filesystem::path& path, Access access)
    : descriptor_(open(path.c_str(), (access == Access::read ? O_RDONLY : O_RDWR | O_APPEND) | O_CLOEXEC)) {
  if (descriptor_ < 0) throw failure("open");
  size_ = lseek(descriptor_, 0, SEEK_END);
}

OpenFile::~OpenFile() { close(descriptor_); }

std::shared_ptr<OpenFile> OpenFile::make_nameless(const std::filesystem::path& folder) {
  const std::filesystem::path path = unused_name(folder);
  std::ofstream(path).close();
  auto file = std::make_shared<OpenFile>(path, Access::append);
  std::filesystem::remove(path);
  return file;
}

bool OpenFile::is_at(const std::filesystem::path& path) const {
  struct stat opened = {};
  struct stat named = {};
  return fstat(descriptor_, &opened) == 0 && stat(path.c_str(), &named) == 0 && opened.st_dev == named.st_dev &&
         opened.st_ino == named.st_ino && static_cast<uint64_t>(named.st_size) == size_;
}

void OpenFile::append(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = write(descriptor_, bytes.data(), bytes.size());
    if (written <= 0) throw failure("write");
    bytes.remove_prefix(written);
    size_ += written;
  }
}

Bytes OpenFile::read(uint64_t offset, size_t size) const {
  Bytes bytes(size, '\0');
  for (size_t done = 0; done < size;) {
    const ssize_t got = pread(descriptor_, bytes.data() + done, size - done, static_cast<off_t>(offset + done));
    if (got <= 0) throw failure("read");
    done += got;
  }
  return bytes;
}

std::filesystem::path unused_name(const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  std::random_device random;
  return folder / fmt::format("{}{:08x}{:08x}", kPrefix, random(), random());
}

void remove_unused_names(const std::filesystem::path& folder) {
  std::error_code ignored;
  for (const auto& file : entries_named(folder, kUnusedNames)) std::filesystem::remove(file, ignored);
}

HttpResponse stream_file(std::shared_ptr<const OpenFile> file, std::string content_type,
                         std::shared_ptr<const void> keep) {
  const uint64_t size = file->size();
  return {.content_type = std::move(content_type),
          .stream =
              [file = std::move(file), keep = std::move(keep), size](const BodySink& sink) {
                for (uint64_t at = 0; at < size; at += kPieceBytes)
                  sink(file->read(at, std::min(kPieceBytes, size - at)));
              },
          .stream_bytes = size};
}

}  // namespace driftwell
