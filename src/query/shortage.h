// What the status and the metrics say about missing copies, for all that has copies: steps, snapshots and series. A
// count holds only for the servers among which it was taken, so it is called unchecked as soon as those change.
#pragma once

#include "cluster/catalog/view.h"
#include "query/answers/step_reader.h"

namespace driftwell {

struct Shortage {
  uint64_t steps = 0;
  uint64_t unreadable_steps = 0;
  uint64_t unchecked_steps = 0;
  uint64_t snapshots = 0;
  uint64_t unreadable_snapshots = 0;
  uint64_t series = 0;
  uint64_t unchecked_servers = 0;  // Their snapshots and series have not been listed since the servers changed.
  uint64_t bytes = 0;
};
Shortage shortage_of(const PoolView& view);

// It changes whenever a member comes, goes or starts again, and is never 0 or kNoRoll.
uint64_t roll_of_servers(const PoolView& view);
constexpr uint64_t kNoRoll = 2;
bool are_snapshots_unchecked(const PoolView& view);

// What the leader has last counted of the series.
struct SeriesCount {
  uint64_t servers = 0;  // The `roll_of_servers` with which it began. It is 0 if there is no series.
  uint64_t short_of_copies = 0;
  uint64_t bytes_to_copy = 0;

  static SeriesCount noted_in(const pb::ClusterConfig& config);
  // For the leader. It blocks, and throws Error.
  void commit(const PoolAccess& pool) const;

  bool operator==(const SeriesCount&) const = default;
};

// For the leader. Sets or erases a note of the cluster configuration, and waits until its own view shows that. Throws
// Error.
void commit_note(const PoolAccess& pool, const char* key, const std::optional<std::string>& value);

}  // namespace driftwell
