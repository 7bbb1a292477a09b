// One flat folder of files. Calls block, may come from several threads, and throw DiskError.
// The files that are there when a Disk is opened are durable, even if the process that wrote them died before a sync.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"

namespace driftwell {

// The device could not give these bytes. Either they have rotted, or the whole disk fails.
struct UnreadableError : DiskError {
  using DiskError::DiskError;
};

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
    // Lets this file use the room that is set aside in case another program fills the file system, and pass the
    // owner's limit.
    virtual void allow_spare_room() {}
  };

  virtual ~Disk() = default;

  // Replaces any file of that name.
  virtual std::unique_ptr<Appender> create(const std::string& name) = 0;
  // Fewer bytes if the file ends first, and none if it is missing. A bad sector gives an UnreadableError.
  virtual Bytes read(const std::string& name, uint64_t offset, size_t size) = 0;
  virtual std::optional<uint64_t> size(const std::string& name) = 0;
  virtual std::vector<std::string> list() = 0;
  // A power cut may undo this. A missing file is no error.
  virtual void remove(const std::string& name) = 0;

  virtual uint64_t bytes_written() const = 0;
  // A number that names the oldest transfer or sync that the device has yet to finish, or 0. Does not block.
  virtual uint64_t oldest_operation() const { return 0; }

  struct Space {
    uint64_t used = 0;
    uint64_t capacity = 0;  // What is used, and what more the owner's limit and the file system allow.

    // The last part of the capacity is left to the metadata log, so that a full server can still vote.
    uint64_t reserve() const {
      constexpr uint64_t kMinBytes = 16 << 20, kMaxBytes = 512 << 20;
      return std::clamp(capacity / 16, std::min(capacity / 4, kMinBytes), kMaxBytes);
    }
    uint64_t usable() const { return capacity - reserve(); }
  };
  // Does not block or throw, so the loop may call it. What others took of the file system is known as of the last use.
  virtual Space space() const = 0;
};

}  // namespace driftwell
