// Decides which files make a whole scheduled snapshot. Any member may lead, so a writer cannot trust its task. It
// checks what it can, and leaves a receipt beside its file that says what it really wrote. A snapshot is whole only if
// the receipts of its files add up to the step's commit.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "proto/query_tasks.pb.h"
#include "world/digest.h"

namespace driftwell {

using SnapshotFile = pb::SnapshotFiles::File;

// Throws DataError unless the task gives every particle of the map to exactly one file, and its totals are the map's.
void check_snapshot_task(const pb::SnapshotTask& task, const pb::StepMap& map);

// A receipt for a file of this task that has no particles yet. `commit` is the tally of the whole step.
pb::SnapshotReceipt begin_receipt(const pb::SnapshotTask& task, uint32_t number, const pb::Tally& commit);
void add_to_receipt(const Particles& particles, pb::SnapshotReceipt& receipt);

// Removes any file of that name, and durably stores the receipt for the next one. Throws DiskError.
void write_receipt(const std::filesystem::path& file, const pb::SnapshotReceipt& receipt);
// Nothing if the file has no receipt. A damaged one reads as empty.
std::optional<pb::SnapshotReceipt> read_receipt(const std::filesystem::path& file);

// Of the files that servers have listed for one step, those that make a whole snapshot, by name. Empty if none do.
// `commit` is null if the step's commit has been thinned out, and then the writers' copy of it counts. Older versions
// wrote no receipts, so a step that has none at all is taken to be whole.
std::map<std::string, SnapshotFile> whole_snapshot(std::span<const SnapshotFile> files, const pb::Tally* commit);

}  // namespace driftwell
