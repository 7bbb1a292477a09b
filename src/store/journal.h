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
    // Something that had been synced is unreadable. Damage to the very last record cannot be told from a torn
    // append, and passes for one.
    bool damaged = false;
  };
  // Reads the files whose names start with `name`, and changes nothing.
  static Contents read(Disk& disk, const std::string& name);

  Journal(Disk& disk, std::string name);

  // Atomically and durably replaces all records with this one. Must come before the first `append`.
  void rewrite(ByteView record);
  // Durable on return. After a DiskError only `rewrite` may follow.
  void append(ByteView record);
  // What has been appended since the last rewrite, padding included.
  uint64_t appended_bytes() const { return appended_bytes_; }

 private:
  Disk& disk_;
  std::string name_;
  std::unique_ptr<Disk::Appender> file_;  // Null before the first rewrite, and after an error.
  uint64_t appended_bytes_ = 0;
};

}  // namespace driftwell
