// Decides which files make a whole scheduled snapshot. Any member may lead, so a writer cannot trust its task. It
// checks what it can, and leaves a receipt beside its file that says what it really wrote. A snapshot is whole only if
// the receipts of its files add up to the step's commit.
#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "proto/query_tasks.pb.h"
#include "query/answers/files.h"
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
// Adds the size and the checksum of the finished file to its receipt. Throws DiskError.
void seal_receipt(const std::filesystem::path& file, pb::SnapshotReceipt receipt);
void remove_with_receipt(const std::filesystem::path& file);
// Nothing if the file has no receipt. A damaged one reads as empty.
std::optional<pb::SnapshotReceipt> read_receipt(const std::filesystem::path& file);

// Of the files that servers have listed for one step, those that make a whole snapshot, by name. Empty if none do.
// `commit` is null if the step's commit has been thinned out, and then the writers' copy of it counts. Older versions
// wrote no receipts, so a step that has none at all is taken to be whole.
std::map<std::string, SnapshotFile> whole_snapshot(std::span<const SnapshotFile> files, const pb::Tally* commit);

// For files that make no whole snapshot: whether more are lacking than the servers that did not answer can account for,
// as each has one. The layout that is being written, if any, is left out. It is false for a step with no file at all,
// which may have been skipped or taken away by its owners.
bool has_lost_a_file(std::span<const SnapshotFile> files, size_t silent_servers, uint64_t new_layout = 0);

// Compares files with their receipts, and remembers the results. Any thread.
class SnapshotChecker {
 public:
  using Time = std::chrono::steady_clock::time_point;

  // Reads the whole file.
  bool check(const std::filesystem::path& path, const OpenFile& file, const pb::SnapshotReceipt& receipt);
  // Reads the file only if it has changed or has not been read for a day, and then only before the deadline.
  bool seems_sound(const std::filesystem::path& path, const pb::SnapshotReceipt& receipt, Time deadline);

 private:
  struct Result {
    std::filesystem::file_time_type modified;
    uint64_t expected = 0;
    Time checked;
    bool is_sound = false;
  };

  std::mutex mutex_;
  std::map<std::filesystem::path, Result> results_;
  std::mutex reading_mutex_;  // However many listings are asked for, they read one file at a time.
};

}  // namespace driftwell
