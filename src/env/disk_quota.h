// Room for the files that a server writes outside its store, within the limit that its owner has set.
// Methods may be called from any thread. Only `reserve` blocks, to delete cache files.
#pragma once

#include <cstdint>
#include <memory>

namespace driftwell {

class DiskQuota {
 public:
  enum class Use {
    scratch,   // A file that is deleted when its reservation ends.
    snapshot,  // A file that stays. It is counted from the disk once its reservation ends.
  };
  // The bytes are counted until its last copy is destroyed.
  using Reservation = std::shared_ptr<const void>;

  virtual ~DiskQuota() = default;

  // The most that `reserve` would grant now.
  virtual uint64_t room(Use use) const = 0;
  // The most that it would grant for scratch files if the server stored nothing else.
  virtual uint64_t most_scratch_room() const = 0;
  // What the file system counts as used, although it gives way to a reservation (cache_files.h).
  virtual uint64_t cached_bytes(Use /*use*/) const { return 0; }
  // Throws DiskFullError.
  virtual Reservation reserve(Use use, uint64_t bytes) = 0;
};

}  // namespace driftwell
