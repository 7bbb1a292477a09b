#include "store/frame.h"

#include <algorithm>
#include <charconv>
#include <functional>
#include <utility>

namespace driftwell {
namespace {

constexpr uint32_t kMagic = 0x31465744;  // "DWF1". The digit is the version of the format.

struct Prefix {
  uint64_t checksum;  // Of the rest of the prefix, and the head.
  uint32_t magic;
  uint32_t head_size;
  uint64_t body_size;
};

// Far above anything real. It keeps sums of offsets from overflowing.
constexpr uint64_t kMaxBodyBytes = uint64_t{1} << 48;

uint64_t checksum_of(ByteView prefix_and_head) { return checksum(prefix_and_head.substr(sizeof(Prefix::checksum))); }

// Tries the ends of a few files, those of the same kind as `failed` if there are others.
bool can_read_elsewhere(Disk& disk, const std::string& failed) {
  constexpr size_t kMaxFilesTried = 8;
  std::vector<std::string> names = disk.list();
  // The other files hold no frames, and may take no reading of the device.
  std::erase_if(names, [](const std::string& name) { return name.find('.') == std::string::npos; });
  const std::string stem = failed.substr(0, failed.find('.'));
  const auto is_alike = [&](const std::string& name) { return name.starts_with(stem); };
  if (std::ranges::count_if(names, is_alike) > 1) std::erase_if(names, std::not_fn(is_alike));
  for (size_t i = 0; i < names.size(); i += names.size() / kMaxFilesTried + 1) {
    const uint64_t size = disk.size(names[i]).value_or(0);
    for (const uint64_t offset : {uint64_t{0}, size - std::min<uint64_t>(size, 1)}) {
      try {
        if (!disk.read(names[i], offset, 1).empty()) return true;
      } catch (const UnreadableError&) {
        continue;
      }
    }
  }
  return false;
}

// Each read goes to the device, and a small run writes thousands of frames a second. So where frames lie close
// together, this fetches many at once.
class ReadAhead {
 public:
  ReadAhead(Disk& disk, const std::string& name) : disk_(disk), name_(name) {}

  // Offsets must rise. The result is empty if the caller must read the block by itself.
  ByteView block_at(uint64_t offset) {
    const bool is_near = offset > 0 && offset - std::exchange(last_offset_, offset) <= kNearBytes;
    if (offset >= start_ + bytes_.size()) {
      if (!is_near || has_failed_) return {};
      try {
        bytes_ = disk_.read(name_, offset, kWindowBytes);
        start_ = offset;
      } catch (const UnreadableError&) {
        has_failed_ = true;  // A bad sector must cost only the frame that lies in it.
        return {};
      }
    }
    return ByteView(bytes_).substr(offset - start_, Disk::kBlockBytes);
  }

 private:
  static constexpr uint64_t kNearBytes = 8 * Disk::kBlockBytes;
  static constexpr uint64_t kWindowBytes = 128 * Disk::kBlockBytes;

  Disk& disk_;
  const std::string& name_;
  uint64_t last_offset_ = 0;
  uint64_t start_ = 0;
  Bytes bytes_;
  bool has_failed_ = false;
};

// `block` is the first block of the frame, if the caller has read it.
std::optional<Frame> read_head(Disk& disk, const std::string& name, uint64_t offset, bool* has_rot,
                               ByteView block = {}) {
  const auto read = [&](size_t size) {
    std::optional<Bytes> bytes = read_unless_rotten(disk, name, offset, size);
    if (!bytes && has_rot != nullptr) *has_rot = true;
    return std::move(bytes).value_or(Bytes());
  };
  Bytes front = block.empty() ? read(Disk::kBlockBytes) : Bytes(block);
  if (front.size() < sizeof(Prefix)) return std::nullopt;
  const auto prefix = ByteReader(front).get<Prefix>();
  if (prefix.magic != kMagic || prefix.body_size > kMaxBodyBytes) return std::nullopt;

  const uint64_t size = sizeof prefix + prefix.head_size;
  if (size > front.size()) {
    if (offset + size > disk.size(name).value_or(0)) return std::nullopt;
    front = read(size);
    if (front.size() < size) return std::nullopt;
  }
  front.resize(size);
  if (checksum_of(front) != prefix.checksum) return std::nullopt;
  return Frame{offset, front.substr(sizeof prefix), offset + size, prefix.body_size};
}

}  // namespace

std::optional<Bytes> read_unless_rotten(Disk& disk, const std::string& name, uint64_t offset, size_t size) {
  // The disk must work both before and after the second try, or it may only have been away for a moment.
  for (int tries = 0; tries < 2; ++tries) {
    try {
      return disk.read(name, offset, size);
    } catch (const UnreadableError&) {
      if (!can_read_elsewhere(disk, name)) throw;
    }
  }
  return std::nullopt;
}

Frame append_frame(Disk::Appender& file, Bytes head, std::span<const ByteView> body) {
  DW_CHECK(head.size() <= UINT32_MAX);
  Prefix prefix{0, kMagic, static_cast<uint32_t>(head.size()), 0};
  for (const ByteView part : body) prefix.body_size += part.size();
  ByteWriter writer;
  writer.put(prefix);
  Bytes front = writer.take() + head;
  prefix.checksum = checksum_of(front);
  std::memcpy(front.data(), &prefix, sizeof prefix);

  std::vector<ByteView> parts{front};
  parts.insert(parts.end(), body.begin(), body.end());
  const uint64_t offset = file.append(parts);
  return {offset, std::move(head), offset + front.size(), prefix.body_size};
}

std::optional<Frame> read_frame(Disk& disk, const std::string& name, uint64_t offset) {
  return read_head(disk, name, offset, nullptr);
}

std::vector<Frame> read_frames(Disk& disk, const std::string& name, bool* has_rot) {
  std::vector<Frame> frames;
  const uint64_t size = disk.size(name).value_or(0);
  ReadAhead ahead(disk, name);
  for (uint64_t offset = 0; offset < size;) {
    auto frame = read_head(disk, name, offset, has_rot, ahead.block_at(offset));
    offset = frame ? frame->end() : offset + Disk::kBlockBytes;
    if (frame) frames.push_back(std::move(*frame));
  }
  return frames;
}

std::string numbered_name(const std::string& stem, uint64_t number) { return fmt::format("{}.{:010}", stem, number); }

std::vector<uint64_t> file_numbers(Disk& disk, const std::string& stem) {
  std::vector<uint64_t> numbers;
  for (const std::string& name : disk.list()) {
    if (name.size() <= stem.size()) continue;
    uint64_t number = 0;
    std::from_chars(name.data() + stem.size() + 1, name.data() + name.size(), number);
    if (name == numbered_name(stem, number)) numbers.push_back(number);
  }
  std::sort(numbers.begin(), numbers.end());
  return numbers;
}

}  // namespace driftwell
