// A small durable list of records, for a server's promises and commits. Blocks; one thread at a time.
// Each record names its file and the record before it, so none can be lost, repeated or misplaced unnoticed.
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

  // A place between two records.
  struct Place {
    uint64_t file = 0;
    uint64_t offset = 0;
    uint64_t link = 0;  // A checksum of all that comes before it in the file.
    bool operator==(const Place&) const = default;
  };
  // Reads on for about so many bytes, and returns how far it came, or nothing if they are not what was written. The
  // journal may be appended to meanwhile.
  static std::optional<Place> check(Disk& disk, const std::string& name, Place from, const Place& end, uint64_t bytes);

  Journal(Disk& disk, std::string name);

  // Atomically and durably replaces all records with these. Must come before the first `append`.
  void rewrite(std::span<const Bytes> records);
  void rewrite(const Bytes& record) { rewrite(std::span(&record, 1)); }
  // Durable on return. After a DiskError only `rewrite` may follow.
  void append(ByteView record);
  // What has been appended since the last rewrite, padding included.
  uint64_t appended_bytes() const { return end_.offset - rewritten_bytes_; }
  const Place& end() const { return end_; }

 private:
  Disk& disk_;
  std::string name_;
  std::unique_ptr<Disk::Appender> file_;  // Null before the first rewrite, and after an error.
  Place end_;
  uint64_t rewritten_bytes_ = 0;
};

}  // namespace driftwell
