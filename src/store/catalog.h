// A store's index in memory: which slices it can rebuild, and from which bytes. No input, output or locking here.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "store/store.h"

namespace driftwell {

// Where a record's payload lies.
struct Location {
  uint64_t file = 0;
  uint64_t frame = 0;  // The offset of the frame that describes it.
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;

  bool operator==(const Location&) const = default;
};

struct StoredRecord {
  SliceInfo info;
  std::optional<Version> parent;
  Location location;
  bool made_here = false;  // It is not on the disk, so a restart forgets it.
};

// Whether a change can lead from `parent` to `child`.
bool follows(const Version& child, const Version& parent);

// Invariant: every entry has a base, or a change whose parent is an entry. It may have both.
class Catalog {
 public:
  struct Entry {
    SliceInfo info;
    std::optional<Location> base;
    std::optional<Location> change;
    Version parent;  // Of `change`.
    bool made_here = false;
    bool was_replayed = false;  // The scrub has seen `change` lead to the right digest.
  };
  using Slices = std::map<SliceId, Entry>;

  const std::map<Version, Slices>& versions() const { return versions_; }
  const Entry* find(SliceId slice, const Version& version) const;
  // Whether any entry has bytes in this file.
  bool uses(uint64_t file) const { return payloads_in_.contains(file); }

  // Replaces an earlier record of the same kind. Returns false, and does nothing, if the parent is missing.
  bool add(const StoredRecord& record);
  // Does nothing unless the record is a change that is still listed.
  void note_replayed(const StoredRecord& record);
  // Forgets the record and all that depends on it. Returns whether it was there.
  bool drop(const StoredRecord& record);
  // Forgets an entry, unless another is rebuilt from it.
  void erase_unless_needed(SliceId slice, const Version& version);
  // Forgets all that need not stay.
  void prune(const Retention& retention);
  // The files that would be left after that.
  std::set<uint64_t> files_needed_for(const Retention& retention) const;

  // The records that rebuild an entry, in the order in which to apply them. The first is a base, unless it is quicker
  // to go on from `start`.
  std::vector<StoredRecord> delta_chain(const Entry& entry, const SliceInfo* start) const;
  // How many changes lie between an entry and its base.
  size_t depth(const Entry& entry) const;
  // How many bytes a base for this entry would free: those of its records back to the nearest step that is held.
  uint64_t bytes_freed_by_a_base(const Entry& entry, const Retention& retention) const;

 private:
  const Entry& parent_of(const Entry& entry) const;
  std::vector<Entry*> children_of(const SliceInfo& parent);
  void place(std::optional<Location>& slot, const std::optional<Location>& location);
  void erase(SliceId slice, Version version);

  std::map<Version, Slices> versions_;
  std::map<uint64_t, size_t> payloads_in_;
};

}  // namespace driftwell
