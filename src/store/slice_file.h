// One numbered file of slice records: a log of changes, or some bases. Each batch of records is one frame.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "store/catalog.h"

namespace driftwell {

class SliceFileWriter {
 public:
  SliceFileWriter(Disk& disk, uint64_t number);

  uint64_t number() const { return number_; }
  uint64_t size() const { return size_; }

  // Durable on return. After a DiskError the writer must be discarded.
  std::vector<StoredRecord> append(std::span<const SliceRecord* const> records);
  // Marks the last batch as whole, which spares the next start from reading it.
  void seal();

 private:
  uint64_t number_;
  std::unique_ptr<Disk::Appender> file_;
  uint64_t size_ = 0;
};

std::vector<uint64_t> slice_files(Disk& disk);
std::string slice_file_name(uint64_t number);

// The file's records in the order written, without those that are torn or whose description is damaged.
std::vector<StoredRecord> read_slice_file(Disk& disk, uint64_t number);
// Nothing if it is damaged or missing.
std::optional<Bytes> read_payload(Disk& disk, const Location& location);
// Whether the payload is sound, and the description too, without which the next start would not find it.
bool is_intact(Disk& disk, const Location& location);

}  // namespace driftwell
