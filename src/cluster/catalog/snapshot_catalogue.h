// Every scheduled snapshot that the pool has ever confirmed, and what has become of it. A listing of the servers'
// folders cannot show what is missing from them, so the cluster configuration keeps this list, also of deleted runs.
// The leader writes here what `judge_snapshots` (query/answers/snapshot_verdict.h) has said. Pure.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/catalog/runs.h"

namespace driftwell {

constexpr const char* kSnapshotCatalogueNote = "snapshot_catalogue";

enum class SnapshotFate : uint8_t {
  whole,
  taken_away,     // Somebody has moved its files, or some of them, and has left their receipts.
  doubtful,       // It looks so, but a server that does not answer may have the last copy of such a file.
  away,           // It is not whole, but servers that do not answer may have the rest.
  to_be_written,  // It has lost a file, and is written again.
  lost,           // It has lost a file, and cannot be written again.
  vanished,       // It has lost all of its files, and cannot be written again.
};
// Whether nobody can read it, although nobody has taken it away.
inline bool is_unreadable(SnapshotFate fate) { return fate >= SnapshotFate::away; }

struct SnapshotRecord {
  SnapshotFate fate = SnapshotFate::whole;
  // If only some of its files are gone for good, their numbers. The others still need their copies.
  std::set<uint32_t> gone_files;

  auto operator<=>(const SnapshotRecord&) const = default;
};

// What the newest look at all folders has counted.
struct SnapshotCount {
  uint64_t servers = 0;  // The `roll_of_servers` with which it began. It is 0 if there was nothing to count.
  uint64_t short_of_copies = 0;
  uint64_t bytes_to_copy = 0;

  bool operator==(const SnapshotCount&) const = default;
};

// The first part of the catalogue, which is quick to read however many snapshots there are.
struct SnapshotSummary {
  struct Some {
    Step first{UINT64_MAX};
    uint64_t count = 0;
  };

  SnapshotCount count;
  std::map<RunId, std::map<SnapshotFate, Some>> unreadable;
  std::map<RunId, std::string> obstacles;  // Why the last try to write one of the run's snapshots again has failed.

  static SnapshotSummary noted_in(const pb::ClusterConfig& config);
  // Whether a lost snapshot of the run is being written and copied again.
  bool is_mending(RunId run) const;
};

struct SnapshotCatalogue {
  using Records = std::map<Step, SnapshotRecord>;

  std::map<RunId, Records> runs;  // None is empty.
  std::map<RunId, std::string> obstacles;
  SnapshotCount count;
  // It is false from an upgrade until all members have been listed, since older versions kept no catalogue.
  bool is_complete = true;
  std::map<ServerId, uint64_t> silent_since_ms;  // Of the servers that have not answered, by the pool's clock.
  std::map<ServerId, uint64_t> marks;            // See query/answers/absent_copies.h.

  static SnapshotCatalogue noted_in(const pb::ClusterConfig& config);
  std::string note() const;
  // Null if the snapshot has no record.
  const SnapshotRecord* find(RunId run, Step step) const;

  bool operator==(const SnapshotCatalogue&) const = default;
};

// The operator has accepted the loss of the snapshots that cannot be written again. Returns how many they were.
uint64_t forget_lost_snapshots(pb::ClusterConfig& config);

}  // namespace driftwell
