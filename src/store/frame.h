// What all files of a server are made of. A frame is one append: a checksummed head, and a body that the head
// describes. Files are numbered, and are never written again once closed. docs/reference/formats.md has the layout.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "env/disk.h"

namespace driftwell {

struct Frame {
  uint64_t offset = 0;
  Bytes head;
  uint64_t body_offset = 0;
  uint64_t body_size = 0;

  // Where the next frame starts.
  uint64_t end() const { return Disk::padded(body_offset + body_size); }
};

// Like Disk::read, but gives nothing if those bytes have rotted, which is damage like any other. They have if they
// cannot be read again although other bytes can. Throws DiskError if the whole disk fails, as it may return unharmed.
std::optional<Bytes> read_unless_rotten(Disk& disk, const std::string& name, uint64_t offset, size_t size);

// Does not sync.
Frame append_frame(Disk::Appender& file, Bytes head, std::span<const ByteView> body = {});
// Nothing if no sound head is there. The body is neither read nor checked.
std::optional<Frame> read_frame(Disk& disk, const std::string& name, uint64_t offset);
// Every frame with a sound head, those after a damaged one included. Sets `has_rot` if a block could not be read.
std::vector<Frame> read_frames(Disk& disk, const std::string& name, bool* has_rot = nullptr);

std::string numbered_name(const std::string& stem, uint64_t number);
// The numbers of the files with this stem, rising.
std::vector<uint64_t> file_numbers(Disk& disk, const std::string& stem);

}  // namespace driftwell
