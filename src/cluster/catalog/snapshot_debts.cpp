#include "cluster/catalog/snapshot_debts.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "cluster/catalog/snapshot_schedule.h"

namespace driftwell {
namespace {

// The run and its hidden ancestors, whose snapshots may be written again only while it exists.
std::vector<RunId> runs_that_go_with(const pb::ClusterConfig& config, const pb::Run& run) {
  std::vector<RunId> runs;
  for (const pb::Run* each : lineage_of(config, run)) {
    if (each->id() == run.id() || each->hidden()) runs.push_back(each->id());
  }
  return runs;
}

}  // namespace

std::set<uint64_t> ids_in_note(const pb::ClusterConfig& config, const char* key) {
  const auto note = config.notes().find(key);
  std::istringstream lines(note == config.notes().end() ? "" : note->second);
  std::set<uint64_t> ids;
  for (uint64_t id = 0; lines >> id;) ids.insert(id);
  return ids;
}

std::string note_of_ids(const std::set<uint64_t>& ids) {
  std::string note;
  for (const uint64_t id : ids) note += fmt::format("{}\n", id);
  return note;
}

bool has_snapshot_debt(const pb::ClusterConfig& config, const pb::Run& run) {
  const std::set<uint64_t> owing = ids_in_note(config, kOwingRunsNote);
  return std::ranges::any_of(runs_that_go_with(config, run), [&](RunId id) { return owing.contains(id); });
}

bool mending_relies_on(const pb::ClusterConfig& config, const pb::Run& run) {
  return std::ranges::any_of(runs_that_go_with(config, run),
                             [&](RunId id) { return is_mending_snapshots(config, id); });
}

}  // namespace driftwell
