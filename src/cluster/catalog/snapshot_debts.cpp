#include "cluster/catalog/snapshot_debts.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "cluster/catalog/snapshot_catalogue.h"
#include "cluster/catalog/snapshot_schedule.h"

namespace driftwell {
namespace {

// `writer` is `run` or a hidden ancestor, which goes on writing the snapshots that it shares with other living runs.
bool has_snapshot_due(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& writer,
                      const pb::Run& run) {
  Step first{noted_end(config, writer)};
  Step end = history_of(histories, writer.id()).end();
  if (writer.id() != run.id()) {
    first = std::max(first, shared_ends(config, run.id())[writer.id()]);
    end = std::min(end, shared_ends(config)[writer.id()]);
  }
  return first_due_from(writer, first.value) < end;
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

std::vector<const pb::Run*> writers_that_go_with(const pb::ClusterConfig& config, const pb::Run& run) {
  std::vector<const pb::Run*> writers = lineage_of(config, run);
  std::erase_if(writers, [&](const pb::Run* each) {
    return !has_snapshots(*each) || (each->id() != run.id() && !each->hidden());
  });
  return writers;
}

SnapshotDebt debt_of(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run,
                     std::optional<ListedSnapshots> listed) {
  const std::vector<const pb::Run*> writers = writers_that_go_with(config, run);
  if (writers.empty()) return SnapshotDebt::none;
  const SnapshotSummary noted = SnapshotSummary::noted_in(config);
  const auto is_mending = [&](const pb::Run* writer) { return noted.is_mending(writer->id()); };
  const auto has_obstacle = [&](const pb::Run* writer) { return noted.obstacles.contains(writer->id()); };
  const auto has_one_due = [&](const pb::Run* writer) { return has_snapshot_due(config, histories, *writer, run); };
  // A departure may have counted on its being written again, since the listing began.
  const auto lacks_one = [&](const pb::Run* writer) {
    return noted.unreadable.contains(writer->id()) &&
           std::ranges::any_of(noted.unreadable.at(writer->id()), [&](const auto& entry) {
             return entry.first < SnapshotFate::lost && &run_with_step(config, run, entry.second.first) == writer;
           });
  };
  if (std::ranges::any_of(writers, is_mending)) return SnapshotDebt::due;
  if (listed == ListedSnapshots::away) return SnapshotDebt::stuck;
  if (listed == ListedSnapshots::lost)
    return std::ranges::any_of(writers, has_obstacle) ? SnapshotDebt::stuck : SnapshotDebt::due;
  if (std::ranges::any_of(writers, has_one_due)) return SnapshotDebt::due;
  if (!listed) return SnapshotDebt::unknown;
  return std::ranges::any_of(writers, lacks_one) ? SnapshotDebt::due : SnapshotDebt::none;
}

}  // namespace driftwell
