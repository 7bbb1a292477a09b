#include "store/journal.h"

#include "store/frame.h"

namespace driftwell {

// Each rewrite starts a new file, and the newest whose first record is whole is the journal.
Journal::Contents Journal::read(Disk& disk, const std::string& name) {
  Contents contents;
  const std::vector<uint64_t> numbers = file_numbers(disk, name);
  for (auto number = numbers.rbegin(); number != numbers.rend() && contents.records.empty(); ++number) {
    uint64_t expected = 0;
    for (Frame& frame : read_frames(disk, numbered_name(name, *number), &contents.damaged)) {
      // A record is appended only once the one before is synced, so a gap is no torn append.
      if (frame.offset != expected) {
        contents.damaged = true;
        break;
      }
      expected = frame.end();
      contents.records.push_back(std::move(frame.head));
    }
  }
  if (contents.records.empty() && !numbers.empty()) contents.damaged = true;
  return contents;
}

Journal::Journal(Disk& disk, std::string name) : disk_(disk), name_(std::move(name)) {}

void Journal::rewrite(ByteView record) {
  file_.reset();
  const std::vector<uint64_t> older = file_numbers(disk_, name_);
  const std::string name = numbered_name(name_, older.empty() ? 1 : older.back() + 1);
  auto file = disk_.create(name);
  file->allow_spare_room();
  try {
    append_frame(*file, Bytes(record));
    file->sync();
  } catch (const DiskError&) {
    disk_.remove(name);  // Or retries on a full disk would pile up files.
    throw;
  }
  for (const uint64_t number : older) disk_.remove(numbered_name(name_, number));
  file_ = std::move(file);
  appended_bytes_ = 0;
}

void Journal::append(ByteView record) {
  if (!file_) throw DiskError("the journal {} must be rewritten first", name_);
  auto file = std::move(file_);
  const Frame frame = append_frame(*file, Bytes(record));
  file->sync();
  file_ = std::move(file);
  appended_bytes_ += frame.end() - frame.offset;
}

}  // namespace driftwell
