// A small durable list of records, for a server's promises and commits. Blocks; one thread at a time.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "env/disk.h"

namespace driftwell {

class Journal {
 public:
  struct Contents {
    std::vector<Bytes> records;  // Up to the first that is torn or damaged.
    bool damaged = false;        // Something that had been synced is unreadable.
  };
  // Reads the files whose names start with `name`, and changes nothing.
  static Contents read(Disk& disk, const std::string& name);

  Journal(Disk& disk, std::string name);
  ~Journal();

  // Atomically and durably replaces all records with this one. Must come before the first `append`.
  void rewrite(ByteView record);
  // Durable on return. After a DiskError only `rewrite` may follow.
  void append(ByteView record);
  // What has been appended since the last rewrite.
  uint64_t appended_bytes() const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace driftwell
