#include "store/journal.h"

#include "store/frame.h"

namespace driftwell {
namespace {

// A frame's head is this mark, the file's number, the checksum of the head before it, a Part, and then the record. The
// mark makes the first four an unknown field of a protocol buffer, so a release up to 0.6 that is started by mistake
// does not take the journal for damaged, and replace it.
constexpr ByteView kMark = "\xfa\x7f\x11";
enum class Part : uint8_t { last, not_last };

Bytes label(const Journal::Place& place, Part part) {
  ByteWriter writer;
  writer.put(place.file);
  writer.put(place.link);
  writer.put(part);
  return Bytes(kMark) + writer.take();
}

Journal::Place after(const Journal::Place& place, const Frame& frame) {
  return {place.file, frame.end(), checksum(frame.head)};
}

// Nothing if the frame was not written at this place.
std::optional<Part> part_at(const Journal::Place& place, const Frame& frame) {
  for (const Part part : {Part::last, Part::not_last}) {
    if (frame.head.starts_with(label(place, part))) return part;
  }
  return std::nullopt;
}

Journal::Place write(Disk::Appender& file, const Journal::Place& place, ByteView record, Part part) {
  const Frame frame = append_frame(file, label(place, part).append(record));
  file.sync();
  return after(place, frame);
}

struct FileContents : Journal::Contents {
  bool has_whole_rewrite = false;
};

FileContents read_one_file(Disk& disk, const std::string& name, uint64_t number) {
  FileContents contents;
  std::vector<Frame> frames = read_frames(disk, numbered_name(name, number), &contents.damaged);
  // Releases up to 0.6 wrote bare records.
  const bool has_labels = std::ranges::any_of(frames, [](const Frame& frame) { return frame.head.starts_with(kMark); });
  Journal::Place place{.file = number};
  for (Frame& frame : frames) {
    const std::optional<Part> part = has_labels ? part_at(place, frame) : Part::last;
    // A record is appended only once the one before is synced, so a gap is no torn append.
    if (!part || frame.offset != place.offset || frame.body_size != 0) {
      contents.damaged = true;
      break;
    }
    contents.has_whole_rewrite |= part == Part::last;
    place = after(place, frame);
    if (has_labels) frame.head.erase(0, label(place, *part).size());
    contents.records.push_back(std::move(frame.head));
  }
  return contents;
}

}  // namespace

// Each rewrite starts a new file, and the newest in which it was finished is the journal.
Journal::Contents Journal::read(Disk& disk, const std::string& name) {
  const std::vector<uint64_t> numbers = file_numbers(disk, name);
  std::vector<Bytes> remains;
  bool damaged = false;
  for (auto number = numbers.rbegin(); number != numbers.rend(); ++number) {
    FileContents file = read_one_file(disk, name, *number);
    damaged |= file.damaged;
    if (file.has_whole_rewrite) return {std::move(file.records), damaged};
    if (remains.empty()) remains = std::move(file.records);
  }
  return {std::move(remains), !numbers.empty()};
}

std::optional<Journal::Place> Journal::check(Disk& disk, const std::string& name, Place from, const Place& end,
                                             uint64_t bytes) {
  DW_CHECK(from.file == end.file);
  for (const uint64_t until = from.offset + std::min(bytes, end.offset - from.offset); from.offset < until;) {
    const std::optional<Frame> frame = read_frame(disk, numbered_name(name, from.file), from.offset);
    if (!frame || !part_at(from, *frame)) return std::nullopt;
    from = after(from, *frame);
  }
  return from.offset < end.offset || from == end ? std::optional(from) : std::nullopt;
}

Journal::Journal(Disk& disk, std::string name) : disk_(disk), name_(std::move(name)) {}

void Journal::rewrite(std::span<const Bytes> records) {
  DW_CHECK(!records.empty());
  file_.reset();
  const std::vector<uint64_t> older = file_numbers(disk_, name_);
  Place place{.file = std::max(end_.file, older.empty() ? 0 : older.back()) + 1};
  const std::string name = numbered_name(name_, place.file);
  auto file = disk_.create(name);
  file->allow_spare_room();
  try {
    for (const Bytes& record : records)
      place = write(*file, place, record, &record == &records.back() ? Part::last : Part::not_last);
  } catch (const DiskError&) {
    disk_.remove(name);  // Or retries on a full disk would pile up files.
    throw;
  }
  for (const uint64_t number : older) disk_.remove(numbered_name(name_, number));
  file_ = std::move(file);
  end_ = place;
  rewritten_bytes_ = place.offset;
}

void Journal::append(ByteView record) {
  if (!file_) throw DiskError("the journal {} must be rewritten first", name_);
  auto file = std::move(file_);
  end_ = write(*file, end_, record, Part::last);
  file_ = std::move(file);
}

}  // namespace driftwell
