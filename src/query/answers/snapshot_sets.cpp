#include "query/answers/snapshot_sets.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <numeric>

#include "base/errors.h"
#include "formats/destination.h"
#include "formats/exported_part.h"
#include "query/engine/step_map.h"
#include "query/records.h"
#include "store/wire.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "snapshot_", kSuffix = ".hdf5", kReceiptSuffix = ".receipt";
// A list of all writers in every receipt would make a large pool's listing grow with the square of its size.
constexpr uint32_t kWritersInAReceipt = 8;

fs::path receipt_path(const fs::path& file) { return file.parent_path() / ("." + file.stem().string() + ".receipt"); }

uint64_t seal_of(const fs::path& file, pb::SnapshotReceipt receipt) {
  receipt.clear_seal();
  return checksum((file.parent_path().filename() / file.filename()).string() + receipt.SerializeAsString());
}

uint64_t checksum_of(const OpenFile& file) {
  ByteWriter pieces;
  for (uint64_t at = 0; at < file.size(); at += kSnapshotPieceBytes) {
    pieces.put(checksum(file.read(at, std::min(kSnapshotPieceBytes, file.size() - at))));
  }
  return checksum(pieces.take());
}

// Whether the header says what the run says of that step. The first version noted no version of the physics, and wrote
// the units as they were labelled.
bool fits_its_run(const SnapshotHeader& header, const pb::Run& run, Step step, bool is_of_first_version) {
  Physics physics = from_wire(run.physics());
  physics.grid_basis = header.provenance->physics.grid_basis;  // Not every version knows of it.
  if (is_of_first_version) physics.version = header.provenance->physics.version;
  const auto label = run.labels().find(Units::kLabel);
  const bool has_its_units =
      header.units == units_of(run) ||
      (is_of_first_version && header.units == Units::decode(label == run.labels().end() ? "" : label->second));
  return has_its_units && header.time == time_of(run, step) && header.provenance->step == step.value &&
         header.provenance->physics == physics;
}

bool fits_its_receipt(const pb::SnapshotReceipt& contents, const pb::SnapshotReceipt& receipt) {
  const auto are_same = [](const pb::Tally& a, const pb::Tally& b) {
    return a.count() == b.count() && from_wire(a).state == from_wire(b).state;
  };
  return are_same(contents.tally(), receipt.tally()) && are_same(contents.commit(), receipt.commit()) &&
         contents.files() == receipt.files() && std::ranges::equal(contents.type_totals(), receipt.type_totals());
}

// In place of the receipt that the first version did not write.
pb::SnapshotReceipt contents_of(const fs::path& path, const ExportedPart& part) {
  const SnapshotHeader& header = part.header;
  const uint64_t total = std::accumulate(header.totals->begin(), header.totals->end(), uint64_t{0});
  const std::string number = path.stem().extension();
  pb::SnapshotReceipt contents;
  // Damage to what one header says of the whole snapshot sets its file apart from the others.
  contents.set_layout(checksum(fmt::format("{} {} {} {} {} {} {}", total, header.provenance->digest.hex(), header.time,
                                           header.files, header.units->encode(), header.provenance->step,
                                           to_wire(header.provenance->physics).SerializeAsString())));
  contents.set_number(number.empty() ? 0 : std::strtoul(number.c_str() + 1, nullptr, 10));
  contents.set_files(header.files);
  *contents.mutable_tally() = to_wire(Tally{part.tally.count, part.tally.state});
  *contents.mutable_commit() = to_wire(Tally{total, header.provenance->digest});
  contents.mutable_type_counts()->Assign(header.counts.begin(), header.counts.end());
  contents.mutable_type_totals()->Assign(header.totals->begin(), header.totals->end());
  return contents;
}

// An HDF5 file begins with a superblock that says where the file ends.
bool is_cut_short(const fs::path& path, uint64_t bytes) {
  constexpr size_t kVersionAt = 8;
  std::array<char, 64> start{};
  std::ifstream file(path, std::ios::binary);
  if (!file.read(start.data(), start.size())) return bytes < start.size();
  const size_t end_at = start[kVersionAt] == 0 ? 40 : start[kVersionAt] == 1 ? 44 : 28;
  return bytes < ByteReader({start.data() + end_at, sizeof(uint64_t)}).get<uint64_t>();
}

// All that can be told without reading the file through.
ListedFile outline_of(const fs::path& path, uint64_t bytes) {
  ListedFile file;
  file.set_name(path.filename());
  file.set_bytes(bytes);
  if (auto receipt = read_receipt(path)) *file.mutable_receipt() = std::move(*receipt);
  const pb::SnapshotReceipt& receipt = file.receipt();
  file.set_is_damaged((file.has_receipt() && receipt.files() == 0) ||
                      (receipt.has_file_bytes() ? receipt.file_bytes() != bytes : is_cut_short(path, bytes)));
  return file;
}

const pb::SnapshotReceipt& account_of(const ListedFile& file) {
  return file.has_receipt() ? file.receipt() : file.contents();
}

bool is_unread(const ListedFile& file) { return !file.has_receipt() && !file.has_contents() && !file.is_damaged(); }

using FilesByNumber = std::map<uint32_t, const ListedFile*>;

// `files` has the files of one layout.
bool adds_up(const FilesByNumber& files, const pb::Tally* commit) {
  const pb::SnapshotReceipt& first = account_of(*files.begin()->second);
  if (files.size() != first.files() || files.rbegin()->first + 1 != first.files()) return false;
  Tally sum;
  std::vector<uint64_t> type_counts(kTypes);
  std::set<uint64_t> headers;
  for (const auto& [number, file] : files) {
    if (file->has_contents()) headers.insert(file->contents().layout());
    if (headers.size() > 1) return false;
    const pb::SnapshotReceipt& receipt = account_of(*file);
    if (receipt.type_counts_size() != kTypes || from_wire(receipt.commit()) != from_wire(first.commit())) return false;
    sum += from_wire(receipt.tally());
    for (size_t type = 0; type < kTypes; ++type) type_counts[type] += receipt.type_counts(type);
  }
  const bool is_the_commit =
      commit == nullptr || (sum.count == commit->count() && sum.state == from_wire(*commit).state);
  return sum == from_wire(first.commit()) && is_the_commit && std::ranges::equal(type_counts, first.type_totals());
}

// One copy of each file of a layout, such that they add up. The last copies are preferred. Older receipts have no seal,
// so one of those may be damaged unseen.
FilesByNumber copies_that_add_up(const std::vector<const ListedFile*>& copies, const pb::Tally* commit) {
  FilesByNumber last;
  for (const ListedFile* copy : copies) last[account_of(*copy).number()] = copy;
  if (adds_up(last, commit)) return last;
  for (const ListedFile* doubted : copies) {
    const auto differs = [&](const ListedFile* other) {
      return other->name() == doubted->name() && !can_stand_in(*other, *doubted);
    };
    if (std::ranges::none_of(copies, differs)) continue;
    FilesByNumber others;
    for (const ListedFile* copy : copies) {
      if (!can_stand_in(*copy, *doubted)) others[account_of(*copy).number()] = copy;
    }
    if (adds_up(others, commit)) return others;
  }
  return {};
}

size_t fewest_copies(const std::vector<const ListedFile*>& copies) {
  std::map<uint32_t, size_t> counts;
  for (const ListedFile* copy : copies) ++counts[account_of(*copy).number()];
  return std::ranges::min_element(counts, {}, [](const auto& entry) { return entry.second; })->second;
}

// `files` has the files of one layout.
bool may_be_completed_by(const std::set<ServerId>& silent, const std::vector<const ListedFile*>& files) {
  const uint32_t count = account_of(*files.front()).files();
  std::set<uint32_t> sound;
  for (const ListedFile* file : files) {
    if (!file->is_damaged()) sound.insert(account_of(*file).number());
  }
  if (sound.size() >= count || sound.size() + silent.size() < count) return false;
  for (const ListedFile* file : files) {
    uint32_t number = account_of(*file).number();
    if (!sound.contains(number)) return false;
    for (const ServerId writer : file->receipt().next_writers()) {
      number = (number + 1) % count;
      if (writer != 0 && !sound.contains(number) && !silent.contains(writer)) return false;
    }
  }
  return true;
}

}  // namespace

std::string snapshot_name(Step step, uint32_t number) {
  return fmt::format("{}{:06}.{}{}", kPrefix, step.value, number, kSuffix);
}

bool is_snapshot_name(const std::string& name) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '.' || letter == '_';
  };
  return name.starts_with(kPrefix) && name.ends_with(kSuffix) && name.size() <= NAME_MAX &&
         std::ranges::all_of(name, is_plain);
}

Step step_of_snapshot(const std::string& name) { return {std::strtoull(name.c_str() + kPrefix.size(), nullptr, 10)}; }

uint32_t number_in_snapshot(const std::string& name) {
  return std::strtoul(name.c_str() + name.find('.') + 1, nullptr, 10);
}

std::string name_on_receipt(const std::string& name) {
  if (!name.starts_with('.') || !name.ends_with(kReceiptSuffix) || name == kReceiptSuffix) return {};
  return name.substr(1, name.size() - 1 - kReceiptSuffix.size()).append(kSuffix);
}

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
  std::map<uint32_t, ServerId> writers;
  for (const auto& entry : task.file_of_server()) writers[entry.second] = entry.first;
  for (uint32_t i = 1; i <= kWritersInAReceipt && i < task.files(); ++i) {
    receipt.add_next_writers(writers[(number + i) % task.files()]);
  }
  return receipt;
}

void add_to_receipt(const Particles& particles, pb::SnapshotReceipt& receipt) {
  Tally sum = from_wire(receipt.tally());
  sum += tally(particles);
  *receipt.mutable_tally() = to_wire(sum);
  for (const uint8_t type : particles.type) ++receipt.mutable_type_counts()->at(type);
}

void store_receipt(const fs::path& file, pb::SnapshotReceipt receipt) {
  receipt.set_seal(seal_of(file, receipt));
  const fs::path path = receipt_path(file);
  const Bytes bytes = receipt.SerializeAsString();
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666);
  const bool is_written = descriptor >= 0 && ::write(descriptor, bytes.data(), bytes.size()) == std::ssize(bytes) &&
                          ::fsync(descriptor) == 0;
  if (descriptor >= 0) ::close(descriptor);
  if (!is_written) throw DiskError("cannot write {}", path.string());
}

void write_receipt(const fs::path& file, pb::SnapshotReceipt receipt) {
  remove_with_receipt(file);  // A copy of the folder may share either of them by a hard link.
  receipt.set_file_bytes(0);
  store_receipt(file, std::move(receipt));
}

void seal_receipt(const fs::path& file, pb::SnapshotReceipt receipt) {
  const OpenFile finished(file);
  receipt.set_file_bytes(finished.size());
  receipt.set_file_checksum(checksum_of(finished));
  store_receipt(file, std::move(receipt));
}

bool has_checksum_of(const OpenFile& file, const pb::SnapshotReceipt& receipt) {
  return !receipt.has_file_bytes() || checksum_of(file) == receipt.file_checksum();
}

void restore_receipt(const fs::path& path, const ListedFile& file, const pb::SnapshotReceipt& receipt) {
  if (!file.has_contents() || !fits_its_receipt(file.contents(), receipt) ||
      !has_checksum_of(OpenFile(path), receipt)) {
    throw DataError("it has another {}", file.name());
  }
  store_receipt(path, receipt);
  sync_path(path.parent_path());
}

void remove_with_receipt(const fs::path& file) {
  fs::remove(file);
  fs::remove(receipt_path(file));
}

void set_aside_with_receipt(const fs::path& file, uint64_t layout) {
  const fs::path aside = file.parent_path() / fmt::format(".replaced-{:016x}", layout);
  fs::create_directory(aside);
  for (const fs::path& path : {file, receipt_path(file)}) fs::rename(path, aside / (path.filename().string() + ".old"));
}

std::optional<pb::SnapshotReceipt> read_receipt(const fs::path& file) {
  const fs::path path = receipt_path(file);
  std::ifstream stream(path, std::ios::binary);
  if (!stream && !fs::exists(path)) return std::nullopt;
  pb::SnapshotReceipt receipt;
  const bool is_parsed = receipt.ParseFromIstream(&stream);
  const bool should_be_sealed = receipt.has_seal() || receipt.pool() != 0;
  if (!is_parsed || (should_be_sealed && receipt.seal() != seal_of(file, receipt))) receipt.Clear();
  return receipt;
}

std::map<std::string, ListedFile> whole_snapshot(std::span<const ListedFile> files, const pb::Tally* commit) {
  std::map<std::string, ListedFile> whole;
  std::map<std::string, bool> was_read;  // By any of the servers that share its folder.
  for (const ListedFile& file : files) was_read[file.name()] |= !is_unread(file);
  const bool are_all_read = std::ranges::all_of(was_read, [](const auto& entry) { return entry.second; });
  if (!are_all_read && std::ranges::none_of(files, &ListedFile::has_receipt)) {
    for (const ListedFile& file : files) whole[file.name()] = file;
    const auto is_plausible = [&](const ListedFile& file) {
      return !file.is_damaged() && file.contents().files() <= whole.size();
    };
    if (!std::ranges::all_of(files, is_plausible)) whole.clear();
    return whole;
  }
  // A snapshot that was interrupted may have left files of another layout. Servers that share a folder list the same.
  std::map<std::pair<bool, uint64_t>, std::vector<const ListedFile*>> layouts;
  for (const ListedFile& file : files) {
    if (!file.is_damaged() && !is_unread(file))
      layouts[{!file.has_receipt(), account_of(file).layout()}].push_back(&file);
  }
  size_t most_copies = 0;
  for (const auto& [layout, copies] : layouts) {
    if (layout.first && !whole.empty()) break;
    const FilesByNumber chosen = copies_that_add_up(copies, commit);
    const size_t its_copies = chosen.empty() ? 0 : fewest_copies(copies);
    if (its_copies <= most_copies) continue;
    most_copies = its_copies;
    whole.clear();
    for (const auto& [number, file] : chosen) whole[file->name()] = *file;
  }
  return whole;
}

std::vector<ListedFile> copies_that_count(std::span<const ListedFile> files) {
  std::vector<ListedFile> copies;
  if (const std::map<std::string, ListedFile> whole = whole_snapshot(files, nullptr); !whole.empty()) {
    std::ranges::copy_if(files, std::back_inserter(copies), [&](const ListedFile& file) {
      return whole.contains(file.name()) && can_stand_in(file, whole.at(file.name()));
    });
    return copies;
  }
  std::map<uint64_t, std::set<std::string>> names;  // By the layouts.
  for (const ListedFile& file : files) {
    if (!file.is_damaged()) names[file.receipt().layout()].insert(file.name());
  }
  std::pair<int64_t, uint64_t> best{INT64_MAX, 0};
  for (const ListedFile& file : files) {
    const uint64_t layout = file.receipt().layout();
    if (!file.is_damaged()) best = std::min(best, {account_of(file).files() - std::ssize(names[layout]), layout});
  }
  std::ranges::copy_if(files, std::back_inserter(copies), [&](const ListedFile& file) {
    return !file.is_damaged() && file.receipt().layout() == best.second;
  });
  return copies;
}

bool can_stand_in(const ListedFile& copy, const ListedFile& file) {
  const pb::SnapshotReceipt &a = copy.receipt(), &b = file.receipt();
  return !copy.is_damaged() && copy.name() == file.name() && copy.has_receipt() == file.has_receipt() &&
         a.layout() == b.layout() && a.number() == b.number() && a.files() == b.files() &&
         from_wire(a.tally()) == from_wire(b.tally()) && from_wire(a.commit()) == from_wire(b.commit()) &&
         std::ranges::equal(a.type_counts(), b.type_counts()) && std::ranges::equal(a.type_totals(), b.type_totals());
}

bool is_replaced(const ListedFile& file, const std::map<std::string, ListedFile>& whole) {
  if (whole.empty() || !file.has_receipt()) return false;
  return !whole.contains(file.name()) || !can_stand_in(file, whole.at(file.name()));
}

bool has_lost_a_file(std::span<const ListedFile> files, const std::set<ServerId>& silent) {
  // Files with no receipt cannot be told apart by their layouts until all are read, nor if one is damaged.
  std::map<uint64_t, std::vector<const ListedFile*>> layouts;
  std::set<std::string> without_receipt;
  uint64_t lacking = 0;
  bool is_one_damaged = false;
  for (const ListedFile& file : files) {
    if (!file.has_receipt()) {
      without_receipt.insert(file.name());
      lacking = std::max<uint64_t>(lacking, file.contents().files());
      is_one_damaged |= file.is_damaged();
    } else {
      layouts[file.receipt().layout()].push_back(&file);
    }
  }
  lacking -= std::min<uint64_t>(lacking, without_receipt.size());
  if (!is_one_damaged && lacking > 0 && lacking <= silent.size() &&
      std::ranges::none_of(files, &ListedFile::has_receipt)) {
    return false;
  }
  const auto may_be_whole = [&](const auto& layout) { return may_be_completed_by(silent, layout.second); };
  return !files.empty() && std::ranges::none_of(layouts, may_be_whole);
}

ListedFile SnapshotChecker::check(const fs::path& path, const OpenFile& opened, const pb::Run* run, Step step) {
  std::error_code ignored;
  const fs::file_time_type modified = fs::last_write_time(path, ignored);
  ListedFile file = outline_of(path, opened.size());
  if (file.is_damaged()) return file;
  const pb::SnapshotReceipt& receipt = file.receipt();
  Result result{modified, file.bytes(), receipt.SerializeAsString()};
  try {
    if (receipt.has_file_bytes()) {
      result.is_damaged = checksum_of(opened) != receipt.file_checksum();
    } else {  // Older versions noted no checksum.
      const ExportedPart part = read_exported_part(path);
      *file.mutable_contents() = result.contents.emplace(contents_of(path, part));
      result.is_damaged = (run != nullptr && !fits_its_run(part.header, *run, step, !file.has_receipt())) ||
                          (file.has_receipt() && !fits_its_receipt(file.contents(), receipt));
    }
  } catch (const DiskError&) {
    result.is_damaged = true;
  } catch (const DataError&) {
    result.is_damaged = true;
  }
  file.set_is_damaged(result.is_damaged);
  const std::lock_guard lock(mutex_);
  results_[path] = std::move(result);
  return file;
}

std::optional<ListedFile> SnapshotChecker::glance_at(const fs::path& path, const pb::Run* run, Step step,
                                                     Time deadline) {
  std::error_code gone;
  ListedFile file = outline_of(path, fs::file_size(path, gone));
  if (gone) return std::nullopt;
  if (file.is_damaged()) return file;
  std::unique_lock lock(mutex_);
  const Result last = results_[path];
  lock.unlock();
  if (last.modified == fs::last_write_time(path, gone) && last.bytes == file.bytes() &&
      last.receipt == file.receipt().SerializeAsString()) {
    file.set_is_damaged(last.is_damaged);
    if (last.contents) *file.mutable_contents() = *last.contents;
    return file;
  }
  const std::unique_lock reading(reading_mutex_, std::try_to_lock);
  if (!reading || std::chrono::steady_clock::now() > deadline) return file;
  try {
    return check(path, OpenFile(path), run, step);
  } catch (const Error&) {
    return file;  // That it cannot be opened just now says nothing about its bytes.
  }
}

}  // namespace driftwell
