#include "cluster/catalog/spent_ids.h"

#include <algorithm>
#include <deque>

#include "base/bytes.h"

namespace driftwell {
namespace {

// Has `highest_forgotten`, and then the ID and the number of each run.
constexpr const char* kSpentIdsNote = "spent_ids";
// Has the IDs that followed from no number.
constexpr const char* kFreeIdsNote = "free_ids";

struct SpentIds {
  struct Run {
    RunId id = 0;
    uint64_t number = 0;
  };

  uint64_t highest_forgotten = 0;  // The highest number of a run that is no longer in `runs`, or 0.
  std::deque<Run> runs;            // In the order in which they went.
};

SpentIds spent_ids_in(const pb::ClusterConfig& config) {
  SpentIds spent;
  const auto note = config.notes().find(kSpentIdsNote);
  if (note == config.notes().end() || note->second.size() < sizeof(uint64_t)) return spent;
  ByteReader reader(note->second);
  // With a higher one, which only a hostile leader writes, no run could be submitted.
  spent.highest_forgotten = std::min(reader.get<uint64_t>(), config.runs_submitted());
  while (reader.rest().size() >= sizeof(SpentIds::Run)) spent.runs.push_back(reader.get<SpentIds::Run>());
  return spent;
}

bool was_chosen_freely(const pb::ClusterConfig& config, RunId id) {
  const auto note = config.notes().find(kFreeIdsNote);
  if (note == config.notes().end()) return false;
  for (ByteReader reader(note->second); reader.rest().size() >= sizeof id;) {
    if (reader.get<RunId>() == id) return true;
  }
  return false;
}

}  // namespace

void note_free_id(pb::ClusterConfig& config, RunId id) {
  if (may_be_spent(config, id, 0)) return;
  ByteWriter entry;
  entry.put(id);
  (*config.mutable_notes())[kFreeIdsNote] += entry.take();
}

void note_spent_id(pb::ClusterConfig& config, const pb::Run& run) {
  if (run.number() == 0 && !run.has_submission()) return;  // It is what a replay has left.
  SpentIds spent = spent_ids_in(config);
  spent.runs.push_back({run.id(), std::max<uint64_t>(run.number(), 1)});
  for (; spent.runs.size() > kSpentIdsListed; spent.runs.pop_front())
    spent.highest_forgotten = std::max(spent.highest_forgotten, spent.runs.front().number);
  ByteWriter note;
  note.put(spent.highest_forgotten);
  for (const SpentIds::Run& each : spent.runs) note.put(each);
  (*config.mutable_notes())[kSpentIdsNote] = note.take();
}

bool may_be_spent(const pb::ClusterConfig& config, RunId id, uint64_t least_number) {
  const SpentIds spent = spent_ids_in(config);
  // A number that has not come up yet would still pass when the run itself has been forgotten.
  if (least_number > config.runs_submitted() + 1 || was_chosen_freely(config, id)) return true;
  // Releases up to 0.7 listed no IDs, so any that follows from no number may be that of a run which they deleted.
  const auto listed = std::ranges::count_if(config.runs(), [](const pb::Run& run) { return run.number() != 0; });
  if (least_number == 0 && spent.runs.size() + listed < config.runs_submitted()) return true;
  return std::ranges::count(spent.runs, id, &SpentIds::Run::id) > 0 ||
         (spent.highest_forgotten != 0 && least_number <= spent.highest_forgotten);
}

}  // namespace driftwell
