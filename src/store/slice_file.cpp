#include "store/slice_file.h"

#include "store/frame.h"
#include "store/seal.h"

namespace driftwell {
namespace {

constexpr const char* kStem = "slices";

// A frame's head is an array of these, and its body is their payloads in the same order.
struct Description {
  uint32_t slice;
  uint32_t is_change;
  Version version;
  // For a change, that of its parent, which is in the same run and one step earlier. For a base, `copied_in`.
  Epoch epoch;
  Key from;
  Tally tally;
  GridBox box;
  uint64_t payload_size;
  uint64_t payload_checksum;
};
static_assert(sizeof(Description) == 168 && std::has_unique_object_representations_v<Description>);

Description describe(const SliceRecord& record) {
  const SliceInfo& info = record.info;
  return {.slice = info.slice,
          .is_change = record.parent ? 1U : 0U,
          .version = info.version,
          .epoch = record.parent ? record.parent->epoch : info.copied_in,
          .from = info.from,
          .tally = info.tally,
          .box = info.box,
          .payload_size = record.payload->size(),
          .payload_checksum = checksum_of_payload(record)};
}

std::vector<StoredRecord> records_in(const Frame& frame, uint64_t file) {
  std::vector<StoredRecord> records;
  ByteReader head(frame.head);
  uint64_t used = 0;
  for (size_t i = 0; i < frame.head.size() / sizeof(Description); ++i) {
    const auto text = head.get<Description>();
    if (text.payload_size > frame.body_size - used) break;
    std::optional<Version> parent;
    if (text.is_change != 0) parent = Version{text.version.run, text.version.step - 1, text.epoch};
    records.push_back({{text.slice, text.version, text.from, text.tally, text.box, parent ? Epoch{} : text.epoch},
                       parent,
                       {file, frame.offset, frame.body_offset + used, text.payload_size, text.payload_checksum}});
    used += text.payload_size;
  }
  return records;
}

}  // namespace

SliceFileWriter::SliceFileWriter(Disk& disk, uint64_t number)
    : number_(number), file_(disk.create(slice_file_name(number))) {}

std::vector<StoredRecord> SliceFileWriter::append(std::span<const SliceRecord* const> records) {
  ByteWriter head;
  std::vector<ByteView> payloads;
  for (const SliceRecord* record : records) {
    head.put(describe(*record));
    payloads.emplace_back(*record->payload);
  }
  const Frame frame = append_frame(*file_, head.take(), payloads);
  file_->sync();
  size_ = frame.end();
  return records_in(frame, number_);
}

void SliceFileWriter::seal() { size_ = append_frame(*file_, {}).end(); }

std::vector<uint64_t> slice_files(Disk& disk) { return file_numbers(disk, kStem); }

std::string slice_file_name(uint64_t number) { return numbered_name(kStem, number); }

std::vector<StoredRecord> read_slice_file(Disk& disk, uint64_t number) {
  const std::string name = slice_file_name(number);
  const uint64_t size = disk.size(name).value_or(0);
  const std::vector<Frame> frames = read_frames(disk, name);
  std::vector<StoredRecord> records;
  for (const Frame& frame : frames) {
    // A frame is appended only once the one before is synced, so only the last can be torn.
    const bool may_be_torn = &frame == &frames.back();
    for (const StoredRecord& record : records_in(frame, number)) {
      const Location& location = record.location;
      if (location.offset + location.size <= size && (!may_be_torn || read_payload(disk, location)))
        records.push_back(record);
    }
  }
  return records;
}

std::optional<Bytes> read_payload(Disk& disk, const Location& location) {
  std::optional<Bytes> payload =
      read_unless_rotten(disk, slice_file_name(location.file), location.offset, location.size);
  if (!payload || payload->size() != location.size || checksum(*payload) != location.checksum) return std::nullopt;
  return payload;
}

bool is_intact(Disk& disk, const Location& location) {
  return read_frame(disk, slice_file_name(location.file), location.frame) && read_payload(disk, location);
}

}  // namespace driftwell
