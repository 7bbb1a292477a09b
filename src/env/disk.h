// One flat folder of files. Calls block, may come from several threads, and throw DiskError.
// The files that are there when a Disk is opened are durable, even if the process that wrote them died before a sync.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace driftwell {

class Disk {
 public:
  // Appends are padded with zeros to a multiple of this, so that they can bypass the page cache.
  static constexpr size_t kBlockBytes = 4096;
  static constexpr uint64_t padded(uint64_t bytes) { return (bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes; }

  class Appender {
   public:
    virtual ~Appender() = default;
    // Writes the parts end to end, then the padding. Returns the offset of the first.
    virtual uint64_t append(std::span<const ByteView> parts) = 0;
    // Makes everything appended so far survive a power cut, and the file's name too.
    virtual void sync() = 0;
  };

  virtual ~Disk() = default;

  // Replaces any file of that name.
  virtual std::unique_ptr<Appender> create(const std::string& name) = 0;
  // Fewer bytes if the file ends first, and none if it is missing.
  virtual Bytes read(const std::string& name, uint64_t offset, size_t size) = 0;
  virtual std::optional<uint64_t> size(const std::string& name) = 0;
  virtual std::vector<std::string> list() = 0;
  // A power cut may undo this. A missing file is no error.
  virtual void remove(const std::string& name) = 0;

  virtual uint64_t bytes_written() const = 0;
};

}  // namespace driftwell
