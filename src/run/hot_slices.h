// The slices that a server backs up, kept in memory at a committed step, with the records that have come since. So it
// can take one over without its disk. This is only a cache, and never counts as a copy: an owner gets only what the
// store holds too, and only after a check against the store's digest. It outlasts epochs.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "env/memory_account.h"
#include "store/store.h"

namespace driftwell {

// Used on Queue::compute, except where a method says otherwise. No method uses the disk.
class HotSlices {
 public:
  explicit HotSlices(const Store& store, MemoryAccount& account = MemoryAccount::of_process())
      : store_(store), claim_(account, MemoryUse::hot_slices) {}

  // Any thread. Takes a record that is on its way to this server's store, if there is room.
  void add(const SliceRecord& record);
  // Any thread. It is never more than the room.
  uint64_t bytes() const;
  // Any thread. Whether the slice was in memory a moment ago.
  bool is_hot(SliceId slice) const;

  // Drops slices until the rest fit. At first there is no room. The account may allow less.
  void set_room(uint64_t bytes);
  void clear();

  bool has_room_for(uint64_t particles) const;
  // Takes a slice that this server has owned until now, or has read from its disk, if there is room.
  void put(SliceState state);

  struct Goal {
    Version committed;
    std::set<SliceId> wanted;           // Of all other slices, only the records of later steps are kept.
    std::optional<SliceId> being_read;  // It is about to be `put`, at an earlier version.
  };
  struct Warmed {
    bool more = false;               // Some slices are still behind, so call again.
    std::optional<SliceId> to_read;  // One that is wanted and has room, but must come from the disk.
  };
  // Brings slices up to the committed version, for a few milliseconds.
  Warmed warm(const Physics& physics, const Goal& goal);

  enum class Use {
    take,
    copy,  // The hot slice stays at its committed step.
  };
  // The slice in that version, which may be later than the committed one. Nothing if it must come from the disk.
  std::optional<SliceState> get(const Physics& physics, SliceId slice, const Version& version, Use use);

 private:
  struct Entry {
    std::optional<SliceState> state;
    uint64_t sum_of_kicks = 0;  // Of its last kicks.
    std::map<Version, SliceRecord> records;

    uint64_t bytes() const;
    // The records that lead to that version, oldest first, from `state` or from a base.
    std::optional<std::vector<SliceRecord>> route_to(const Version& version) const;
  };

  bool advance(const Physics& physics, Entry& entry, const SliceInfo& target, uint64_t& particles_done);
  void settle();

  const Store& store_;
  std::map<SliceId, Entry> entries_;
  Step no_reading_before_;
  MemoryAccount::Claim claim_;
  uint64_t most_room_ = 0;

  mutable std::mutex mutex_;  // Guards all below. It is never held while particles are computed.
  std::vector<SliceRecord> arrived_;
  std::set<SliceId> hot_;  // Those that had particles or a base at the last `settle`.
  uint64_t room_ = 0;
  uint64_t bytes_ = 0;      // Of `arrived_`, and of `entries_` at the last `settle`.
  bool was_short_ = false;  // Something has been dropped for lack of room since the last `warm`.
};

}  // namespace driftwell
