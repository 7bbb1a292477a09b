// The rows of one series that a server has, in a file to which they are appended in any order. Each has a checksum.
// The last row counts only once the file is synced, so a file that is whole outlasts a power cut. Until then nothing is
// synced: the step needs the disk, and an open series makes up for lost rows by itself.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>

#include "query/answers/files.h"

namespace driftwell {

// A bit for each row of a series.
inline bool has_row(ByteView rows, uint32_t row) {
  return row / 8 < rows.size() && (rows[row / 8] >> row % 8 & 1) != 0;
}
uint32_t count_rows(ByteView rows);

// Any thread. Methods block, and throw DiskError.
class RowFile {
 public:
  struct Subject {
    uint64_t series = 0;          // It differs for each order of a series.
    bool may_be_unnamed = false;  // Releases up to 0.6 left the series out of a row's checksum.
  };
  // Keeps what is intact of an earlier file, up to its first flaw. Rows count only with the `salt` and the series that
  // they were written with.
  RowFile(std::filesystem::path path, uint32_t rows, uint64_t salt, Subject subject = {0, false});

  // A server can have thousands of series, so the file is open only while one of these handles lasts. Once the last has
  // gone, nobody may read or add rows, or ask for `bytes`, without a new one.
  static std::shared_ptr<RowFile> open(const std::shared_ptr<RowFile>& rows);

  // Reads whatever file has the path now, as the constructor does.
  void reload();
  // From now on the path may belong to other rows. Whoever still uses these keeps the file that is open.
  void give_up_path() { owns_path_ = false; }

  uint64_t salt() const { return salt_; }
  uint64_t series() const { return subject_.series; }
  Bytes held() const;
  bool has(uint32_t row) const;
  bool is_whole() const;
  uint64_t bytes() const;

  // Does nothing if it has that row. A row counts only behind intact ones, so a file that has shown a flaw, or was
  // cut, removed or replaced, is read again first.
  void add(uint32_t row, ByteView contents);
  // If the row is damaged, this forgets it and throws.
  Bytes read(uint32_t row);

 private:
  struct Header {
    uint32_t row = 0;
    uint32_t size = 0;
    uint64_t checksum = 0;
  };

  uint64_t unnamed_checksum(uint32_t row, ByteView contents) const { return checksum(contents) + salt_ + row; }
  std::optional<std::pair<uint32_t, Bytes>> record_at(uint64_t offset) const;
  void load();
  void reopen();
  void drop_handle();
  void cut_off_at(uint64_t size);
  void sync_if_whole();

  const std::filesystem::path path_;
  const uint32_t rows_;
  const uint64_t salt_;
  const Subject subject_;
  mutable std::mutex mutex_;
  std::unique_ptr<OpenFile> file_;  // Null while it is closed.
  size_t handles_ = 0;
  uint64_t bytes_when_closed_ = 0;
  std::map<uint32_t, uint64_t> offsets_;
  bool has_flaw_ = false;
  std::atomic<bool> owns_path_ = true;
};

}  // namespace driftwell
