// Decides which files make a whole scheduled snapshot. Any member may lead, so a writer cannot trust its task. It
// checks what it can, and leaves a receipt beside its file that says what it really wrote. A snapshot is whole only if
// the receipts of its files add up to the step's commit.
#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/ids.h"
#include "proto/pool.pb.h"
#include "proto/query_tasks.pb.h"
#include "query/answers/files.h"
#include "world/digest.h"

namespace driftwell {

using ListedFile = pb::SnapshotFiles::File;

// What the members have said of one run's snapshots.
struct SnapshotListing {
  std::map<Step, std::vector<ListedFile>> files;
  std::set<Step> taken_away;  // By the note of an older version, since their receipts may have gone with a server.
  // The receipts that finished files have left behind, under the files' names. So those were moved, and not lost.
  std::map<Step, std::vector<ListedFile>> left_receipts;
  std::set<ServerId> silent;
  std::set<ServerId> excused;  // The writers whose files may be on a silent server.
  std::set<ServerId> awaited;  // The same, but for the servers that have been silent for long.
};

std::string snapshot_name(Step step, uint32_t number);
bool is_snapshot_name(const std::string& name);
Step step_of_snapshot(const std::string& name);
uint32_t number_in_snapshot(const std::string& name);
// The name of the file that a receipt of this name describes. It is empty for any other name.
std::string name_on_receipt(const std::string& name);

// Throws DataError unless the task gives every particle of the map to exactly one file, and its totals are the map's.
void check_snapshot_task(const pb::SnapshotTask& task, const pb::StepMap& map);

// A receipt for a file of this task that has no particles yet. `commit` is the tally of the whole step.
pb::SnapshotReceipt begin_receipt(const pb::SnapshotTask& task, uint32_t number, const pb::Tally& commit);
void add_to_receipt(const Particles& particles, pb::SnapshotReceipt& receipt);

// Removes any file of that name, and durably stores the receipt for the next one, marked as unfinished. Only a finished
// receipt without its file means that the owner has taken that away. Throws DiskError.
void write_receipt(const std::filesystem::path& file, pb::SnapshotReceipt receipt);
// Stores a receipt as it is, for a file that is in place. Throws DiskError.
void store_receipt(const std::filesystem::path& file, pb::SnapshotReceipt receipt);
// Adds the size and the checksum of the finished file to its receipt. Throws DiskError.
void seal_receipt(const std::filesystem::path& file, pb::SnapshotReceipt receipt);
// A file's checksum is made from those of its pieces, which have this size but for the last.
constexpr uint64_t kSnapshotPieceBytes = 1 << 20;
// True also if the receipt is of an older version, which noted no checksum.
bool has_checksum_of(const OpenFile& file, const pb::SnapshotReceipt& receipt);
// Stores the receipt for a file that has lost its own. Throws DataError unless it describes that very file, whose
// contents the checker has read.
void restore_receipt(const std::filesystem::path& path, const ListedFile& file, const pb::SnapshotReceipt& receipt);
void remove_with_receipt(const std::filesystem::path& file);
// Moves both into a hidden folder beside them.
void set_aside_with_receipt(const std::filesystem::path& file, uint64_t layout);
// Nothing if the file has no receipt. A damaged one, or that of another file, reads as empty.
std::optional<pb::SnapshotReceipt> read_receipt(const std::filesystem::path& file);

// Of the files that servers have listed for one step, those that make a whole snapshot, by name. Empty if none do.
// `commit` is null if the step's commit has been thinned out, and then the writers' copy of it counts. The first
// version wrote no receipts. What such files hold must add up too, but those that are not read yet are given the
// benefit of the doubt. Of two whole writings, the one with more copies counts.
std::map<std::string, ListedFile> whole_snapshot(std::span<const ListedFile> files, const pb::Tally* commit);
// The sound copies of those files, or else of the writing that lacks the fewest.
std::vector<ListedFile> copies_that_count(std::span<const ListedFile> files);

// Whether `copy` could stand in for `file` in a whole snapshot.
bool can_stand_in(const ListedFile& copy, const ListedFile& file);
// Whether the file is damaged, or left over from another writing, in a snapshot that is whole without it.
bool is_replaced(const ListedFile& file, const std::map<std::string, ListedFile>& whole);

// For files that make no whole snapshot: whether the servers that did not answer cannot account for those that are
// lacking. Each has at most one, and only one that it was asked to write. It is false for a step with no file at all.
bool has_lost_a_file(std::span<const ListedFile> files, const std::set<ServerId>& silent);

// Compares files with their receipts, and remembers the results. Any thread.
class SnapshotChecker {
 public:
  using Time = std::chrono::steady_clock::time_point;

  // Each describes the file: its size, its receipt or else its contents, and whether it is damaged. It was written for
  // that step of that run, which is null if it has been deleted.
  // This reads all of the file, which `opened` has.
  ListedFile check(const std::filesystem::path& path, const OpenFile& opened, const pb::Run* run, Step step);
  // This reads it only if it is new or has changed, and then only before the deadline. Nothing if the file has gone.
  std::optional<ListedFile> glance_at(const std::filesystem::path& path, const pb::Run* run, Step step, Time deadline);

 private:
  struct Result {
    std::filesystem::file_time_type modified;
    uint64_t bytes = 0;
    Bytes receipt;
    bool is_damaged = false;
    std::optional<pb::SnapshotReceipt> contents;
  };

  std::mutex mutex_;
  std::map<std::filesystem::path, Result> results_;
  std::mutex reading_mutex_;  // However many listings are asked for, they read one file at a time.
};

}  // namespace driftwell
