// A Disk in memory that can suffer everything a real one can, for tests and the simulator. Any thread may use it, and
// the same seed and calls always give the same result.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "env/disk.h"

namespace driftwell {

class MemoryDisk : public Disk {
 public:
  enum class Health {
    good,
    full,     // Creating and appending fail.
    failing,  // Every call fails.
  };

  static constexpr uint64_t kUnlimited = uint64_t{1} << 40;

  MemoryDisk() = default;
  // A copy shares the bytes, so it is cheap. It takes the files alone, unsynced parts included, and not the health.
  // Assigning an earlier copy makes an old disk, and assigning a new MemoryDisk an empty one.
  MemoryDisk(const MemoryDisk& other);
  MemoryDisk& operator=(const MemoryDisk& other);

  // An Appender must not outlive the disk. It fails after an assignment, a power cut or a restart.
  std::unique_ptr<Appender> create(const std::string& name) override;
  Bytes read(const std::string& name, uint64_t offset, size_t size) override;
  std::optional<uint64_t> size(const std::string& name) override;
  std::vector<std::string> list() override;
  void remove(const std::string& name) override;
  uint64_t bytes_written() const override;
  Space space() const override;

  // Each unsynced append is kept, dropped, cut short or left with a hole. Unsynced creates and removes may be undone.
  void power_cut(uint64_t seed);
  // The process died but the machine did not: all that was written stays, and is synced as the next process starts.
  void restart();
  // Only what is sure to survive a power cut now.
  MemoryDisk durable() const;

  // Flips a bit of something that was written, padding aside. Returns the file's name, or nothing if there is none.
  std::optional<std::string> corrupt(uint64_t seed);
  // Loses a file for good, and returns its name.
  std::optional<std::string> lose_file(uint64_t seed);

  void set_health(Health health);
  // An append that would take the files past this size fails.
  void set_capacity(uint64_t bytes);
  // This much more counts as used, as if a large file were there. It lets a test fill a disk of a realistic size.
  void set_ballast(uint64_t bytes);
  // Turns to `failing` once this many more creates, appends, syncs and removes have been done. `set_health` cancels it.
  void fail_after(uint64_t operations);
  uint64_t bytes_stored() const;

 private:
  class Writer;
  struct Append {
    uint64_t offset;
    SharedBytes bytes;  // Without the padding.
  };
  struct File {
    uint64_t id = 0;
    std::vector<Append> appends;
    uint64_t size = 0;
    std::optional<size_t> synced;  // How many appends are durable. Unset while the name is not.

    void keep_first(size_t count);
    void tear(uint64_t& random);
  };
  using Files = std::map<std::string, File>;

  uint64_t used() const;
  void check_readable() const;
  void begin_operation(bool needs_space);
  void unlink(const std::string& name);
  void settle();

  mutable std::mutex mutex_;
  Files files_;
  uint64_t file_bytes_ = 0;  // The sum of the sizes in `files_`, which is asked for too often to add up each time.
  Files unlinked_;           // Removed or replaced, and a power cut may bring them back.
  uint64_t next_id_ = 1;
  uint64_t boots_ = 0;
  uint64_t bytes_written_ = 0;
  uint64_t capacity_ = kUnlimited;
  uint64_t ballast_ = 0;
  Health health_ = Health::good;
  std::optional<uint64_t> operations_left_;
};

}  // namespace driftwell
