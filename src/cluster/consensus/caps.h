// Limits on counts that a real pool reaches only after hours or weeks. The simulator lowers them for some seeds, so
// that its short histories reach them too. All servers of a pool must have the same values.
#pragma once

#include <cstddef>
#include <cstdint>

namespace driftwell {

struct Caps {
  size_t commits_in_a_chunk = 64;
  uint64_t recent_commits = 4096;  // Far more than a client that follows the run can fall behind.
  uint64_t older_commits = 1024;   // Enough for a plot of the whole run.
  uint64_t commits_between_thinnings = 512;
  int cold_starts = 64;
  size_t bytes_of_outcome_messages = 16 << 10;
  size_t pending_commands = 256;
  size_t read_barriers = 4096;  // An honest server waits for one at a time.
  size_t alerts_about_waiting_runs = 16;
  uint64_t snapshots_pinned_ahead = 16;
  size_t deletions_of_series = 2048;  // Beyond so many, the older half is summed up in a pb::SeriesDeletions.
  // An absence that is shorter than this, as for a restart, has no snapshot copied or written again.
  uint64_t seconds_of_a_long_absence = 3600;
};

// Those of this process. They may be changed only before any server exists.
inline Caps caps;

}  // namespace driftwell
