// Finds particles by their IDs in any step of one log: a base of a slice, and the changes after it. Each particle is
// followed from the base or from its arrival, by one chunk of kicks from each later change.
//
// A single particle has no digest. So the log is first replayed once, and a record is indexed only when its step has
// come out with the right digest. The index has a checksum for each page, so later reads give those very bytes.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "store/record_index.h"

namespace driftwell {

// Any thread.
class IndexedLog {
 public:
  IndexedLog(const Store& store, const Physics& physics, SliceId slice)
      : store_(store), physics_(physics), slice_(slice) {}

  // Blocks. Those of the slice's particles in that version that have one of these IDs. Throws DiskError, or DataError
  // if a record is damaged or gone, or the version has another log. Only Store::load tells the store of damage.
  Particles find(const Version& version, std::span<const uint64_t> ids);

  // Blocks, and throws as `find` does. Does the replay that `find` would need for that version.
  void prepare(const Version& version) { index(store_.records_of(slice_, version)); }

  // Whether `find` has nothing to replay for that step. None of these waits.
  bool reaches(Step step) const { return step.value < end_step_; }
  uint64_t bytes() const { return bytes_; }
  // Frees the slice from which the replay would go on, which is most of `bytes`. Returns whether it freed anything.
  bool release_state();

 private:
  std::vector<const RecordIndex*> index(std::span<const StoredRecord> records);
  std::vector<const RecordIndex*> indexed_so_far(std::span<const StoredRecord> records);
  SliceState take_state(std::span<const StoredRecord> indexed);
  void check_and_add(std::span<const StoredRecord> records, SliceState& state);

  const Store& store_;
  const Physics physics_;
  const SliceId slice_;
  std::atomic<uint64_t> end_step_ = 0;
  std::atomic<uint64_t> bytes_ = 0;

  std::mutex records_mutex_;  // It is held only briefly, so a step that has been reached waits for no replay.
  std::deque<RecordIndex> records_;
  std::mutex replay_mutex_;  // Guards `state_`, and is held by whoever adds records. Taken before the other.
  Bytes state_;              // The slice after the last record, as a base. If it is empty, they must be replayed again.
};

}  // namespace driftwell
