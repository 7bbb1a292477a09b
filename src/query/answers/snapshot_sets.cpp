#include "query/answers/snapshot_sets.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "base/errors.h"
#include "query/engine/step_map.h"
#include "store/wire.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

fs::path receipt_path(const fs::path& file) { return file.parent_path() / ("." + file.stem().string() + ".receipt"); }

void store_receipt(const fs::path& file, const pb::SnapshotReceipt& receipt) {
  const fs::path path = receipt_path(file);
  const Bytes bytes = receipt.SerializeAsString();
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666);
  const bool is_written = descriptor >= 0 && ::write(descriptor, bytes.data(), bytes.size()) == std::ssize(bytes) &&
                          ::fsync(descriptor) == 0;
  if (descriptor >= 0) ::close(descriptor);
  if (!is_written) throw DiskError("cannot write {}", path.string());
}

uint64_t checksum_of(const OpenFile& file) {
  constexpr uint64_t kPieceBytes = 1 << 20;
  ByteWriter pieces;
  for (uint64_t at = 0; at < file.size(); at += kPieceBytes) {
    pieces.put(checksum(file.read(at, std::min(kPieceBytes, file.size() - at))));
  }
  return checksum(pieces.take());
}

// `files` has the files of one layout, by number.
bool adds_up(const std::map<uint32_t, const SnapshotFile*>& files, const pb::Tally* commit) {
  const pb::SnapshotReceipt& first = files.begin()->second->receipt();
  if (files.size() != first.files() || files.rbegin()->first + 1 != first.files()) return false;
  Tally sum;
  std::vector<uint64_t> type_counts(kTypes);
  for (const auto& [number, file] : files) {
    const pb::SnapshotReceipt& receipt = file->receipt();
    if (receipt.type_counts_size() != kTypes || from_wire(receipt.commit()) != from_wire(first.commit())) return false;
    sum += from_wire(receipt.tally());
    for (size_t type = 0; type < kTypes; ++type) type_counts[type] += receipt.type_counts(type);
  }
  return sum == from_wire(first.commit()) && (commit == nullptr || sum == from_wire(*commit)) &&
         std::ranges::equal(type_counts, first.type_totals());
}

}  // namespace

void check_snapshot_task(const pb::SnapshotTask& task, const pb::StepMap& map) {
  uint64_t in_step = 0, in_files = 0, in_totals = 0;
  for (const pb::StepMap::Slice& slice : map.slices()) in_step += slice.count();
  for (const uint64_t count : task.type_counts()) in_totals += std::min(count, in_step + 1);
  if (task.type_counts_size() != kTypes || in_totals != in_step) throw DataError("its totals are not the step's");
  if (task.files() != static_cast<uint32_t>(task.shares_size())) throw DataError("its number of files is wrong");

  std::set<SliceId> given;
  for (const pb::Share& share : task.shares()) {
    if (share.parts().empty()) throw DataError("it has a file with no slice");
    for (const pb::Part& part : share.parts()) {
      const bool is_whole_slice = part.first_block() == 0 && part.end_block() == 0;
      if (!is_whole_slice || !given.insert(part.slice()).second) throw DataError("it splits or repeats a slice");
      if (const pb::StepMap::Slice* slice = find_slice(map, part.slice())) in_files += slice->count();
    }
  }
  if (in_files != in_step) throw DataError("its files leave out some slices");
}

pb::SnapshotReceipt begin_receipt(const pb::SnapshotTask& task, uint32_t number, const pb::Tally& commit) {
  pb::SnapshotTask layout = task;
  layout.clear_file_of_server();
  layout.clear_is_mending();
  pb::SnapshotReceipt receipt;
  receipt.set_layout(checksum(layout.SerializeAsString()));
  receipt.set_file_bytes(0);
  receipt.set_number(number);
  receipt.set_files(task.files());
  *receipt.mutable_type_totals() = task.type_counts();
  *receipt.mutable_commit() = commit;
  receipt.mutable_type_counts()->Resize(kTypes, 0);
  return receipt;
}

void add_to_receipt(const Particles& particles, pb::SnapshotReceipt& receipt) {
  Tally sum = from_wire(receipt.tally());
  sum += tally(particles);
  *receipt.mutable_tally() = to_wire(sum);
  for (const uint8_t type : particles.type) ++receipt.mutable_type_counts()->at(type);
}

void write_receipt(const fs::path& file, const pb::SnapshotReceipt& receipt) {
  fs::remove(file);
  store_receipt(file, receipt);
}

void seal_receipt(const fs::path& file, pb::SnapshotReceipt receipt) {
  const OpenFile finished(file);
  receipt.set_file_bytes(finished.size());
  receipt.set_file_checksum(checksum_of(finished));
  store_receipt(file, receipt);
}

void remove_with_receipt(const fs::path& file) {
  fs::remove(file);
  fs::remove(receipt_path(file));
}

std::optional<pb::SnapshotReceipt> read_receipt(const fs::path& file) {
  const fs::path path = receipt_path(file);
  std::ifstream stream(path, std::ios::binary);
  if (!stream && !fs::exists(path)) return std::nullopt;
  pb::SnapshotReceipt receipt;
  if (!receipt.ParseFromIstream(&stream)) receipt.Clear();
  return receipt;
}

std::map<std::string, SnapshotFile> whole_snapshot(std::span<const SnapshotFile> files, const pb::Tally* commit) {
  // A snapshot that was interrupted may have left files of another layout. Servers that share a folder list the same.
  std::map<uint64_t, std::map<uint32_t, const SnapshotFile*>> layouts;
  for (const SnapshotFile& file : files) {
    if (!file.has_receipt()) continue;
    auto& by_number = layouts[file.receipt().layout()];
    if (!file.is_damaged()) by_number[file.receipt().number()] = &file;
  }
  std::map<std::string, SnapshotFile> whole;
  if (layouts.empty()) {
    for (const SnapshotFile& file : files) whole[file.name()] = file;
  }
  for (const auto& [layout, by_number] : layouts) {
    if (by_number.empty() || !adds_up(by_number, commit)) continue;
    for (const auto& [number, file] : by_number) whole[file->name()] = *file;
    break;
  }
  return whole;
}

bool has_lost_a_file(std::span<const SnapshotFile> files, size_t silent_servers, uint64_t new_layout) {
  std::map<uint64_t, std::set<uint32_t>> sound;
  for (const SnapshotFile& file : files) {
    if (!file.is_damaged()) sound[file.receipt().layout()].insert(file.receipt().number());
  }
  const auto may_be_whole = [&](const SnapshotFile& file) {
    const pb::SnapshotReceipt& receipt = file.receipt();
    return silent_servers > 0 && receipt.files() > 0 && receipt.layout() != new_layout &&
           sound[receipt.layout()].size() + silent_servers >= receipt.files();
  };
  return !files.empty() && std::ranges::none_of(files, may_be_whole);
}

bool SnapshotChecker::check(const fs::path& path, const OpenFile& file, const pb::SnapshotReceipt& receipt) {
  if (receipt.files() == 0) return false;  // The receipt itself is damaged.
  if (!receipt.has_file_bytes()) return true;
  if (file.size() != receipt.file_bytes()) return false;
  std::error_code ignored;
  Result result{fs::last_write_time(path, ignored), receipt.file_checksum(), std::chrono::steady_clock::now()};
  try {
    result.is_sound = checksum_of(file) == receipt.file_checksum();
  } catch (const DiskError&) {
    result.is_sound = false;
  }
  const std::lock_guard lock(mutex_);
  results_[path] = result;
  return result.is_sound;
}

bool SnapshotChecker::seems_sound(const fs::path& path, const pb::SnapshotReceipt& receipt, Time deadline) {
  constexpr std::chrono::hours kCheckEvery(24);
  std::error_code ignored;
  if (!receipt.has_file_bytes()) return true;
  if (fs::file_size(path, ignored) != receipt.file_bytes()) return false;
  const fs::file_time_type modified = fs::last_write_time(path, ignored);
  const Time now = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  const Result last = results_[path];
  lock.unlock();
  const bool is_known = last.modified == modified && last.expected == receipt.file_checksum();
  if (is_known && now < last.checked + kCheckEvery) return last.is_sound;
  const std::unique_lock reading(reading_mutex_, std::try_to_lock);
  if (!reading || now > deadline) return !is_known || last.is_sound;
  try {
    return check(path, OpenFile(path), receipt);
  } catch (const DiskError&) {
    return !is_known || last.is_sound;  // That it cannot be opened just now says nothing about its bytes.
  }
}

}  // namespace driftwell
