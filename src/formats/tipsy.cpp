// Tipsy, standard (big-endian) or native: a header, then gas, dark and star particles as records of floats that start
// with mass, position and velocity. It has no IDs, so particles are numbered from 1 in the order of the file.
#include <numeric>

#include "formats/binary_file.h"
#include "formats/snapshot_file.h"

namespace driftwell {
namespace {

// Offsets in the header, which starts with the time.
constexpr uint64_t kBodies = 8, kDimensions = 12, kFamilyCounts = 16, kPad = 28;
constexpr uint64_t kBareHeaderBytes = 28, kPaddedHeaderBytes = 32;

struct Family {
  uint8_t type;
  uint64_t other_floats;  // Besides position and velocity.
};
constexpr std::array<Family, 3> kFamilies{{{0, 6}, {1, 3}, {4, 5}}};  // Gas, dark matter and stars.

// Nothing but the file's size tells the variants apart. ChaNGa, PKDGRAV and NEMO can write doubles.
struct Layout {
  uint64_t header_bytes;
  uint64_t position_width;
  uint64_t velocity_width;
  uint64_t other_width;

  uint64_t record_bytes(const Family& family) const {
    return other_width * family.other_floats + 3 * (position_width + velocity_width);
  }
  uint64_t frame_bytes(const TypeCounts& counts) const {
    uint64_t bytes = header_bytes;
    for (const Family& family : kFamilies) bytes += counts[family.type] * record_bytes(family);
    return bytes;
  }
};
constexpr std::array<Layout, 6> kLayouts{{{kPaddedHeaderBytes, 4, 4, 4},
                                          {kBareHeaderBytes, 4, 4, 4},
                                          {kPaddedHeaderBytes, 8, 4, 4},
                                          {kPaddedHeaderBytes, 8, 8, 4},
                                          {kPaddedHeaderBytes, 8, 8, 8},
                                          {kBareHeaderBytes, 8, 8, 8}}};

class Tipsy : public SnapshotFile {
 public:
  explicit Tipsy(BinaryFile file) : file_(std::move(file)) {
    header_.time = file_.get<double>(0);
    header_.cosmology.is_tipsy = true;
    const TypeCounts low = counts_at(0);
    const uint64_t count = std::accumulate(low.begin(), low.end(), uint64_t{0});
    if (const auto bodies = file_.get<uint32_t>(kBodies); bodies != static_cast<uint32_t>(count)) {
      throw DataError("its Tipsy header counts {} particles in all, but {} by kind", bodies, count);
    }
    if (find_layout(low) || find_layout(with_high_bits(low))) return;
    for (const Layout& layout : kLayouts) refuse_several_frames(layout);
    const uint64_t usual = kLayouts[0].frame_bytes(low);
    throw DataError("it {}: it has {} bytes, and its Tipsy header calls for {}",
                    file_.size() < usual ? "is truncated" : "has further fields, or is a truncated file of doubles",
                    file_.size(), usual);
  }

  void read(uint64_t first, Batch& batch) override {
    uint64_t offset = layout_.header_bytes, first_id = 1 + first;
    const Family* family = kFamilies.data();
    for (; family->type != batch.type; ++family) {
      offset += header_.counts[family->type] * layout_.record_bytes(*family);
      first_id += header_.counts[family->type];
    }
    const uint64_t stride = layout_.record_bytes(*family);
    const Bytes records = file_.read(offset + first * stride, batch.size() * stride);
    for (size_t i = 0; i < batch.size(); ++i) {
      const char* position = &records[i * stride + layout_.other_width];
      const char* velocity = position + 3 * layout_.position_width;
      batch.id[i] = first_id + i;
      batch.mass[i] = file_.decode_real(&records[i * stride], layout_.other_width);
      for (size_t axis = 0; axis < 3; ++axis) {
        batch.position[3 * i + axis] =
            file_.decode_real(position + axis * layout_.position_width, layout_.position_width);
        batch.velocity[3 * i + axis] =
            file_.decode_real(velocity + axis * layout_.velocity_width, layout_.velocity_width);
      }
    }
  }

 private:
  TypeCounts counts_at(uint64_t header) {
    TypeCounts counts{};
    for (size_t i = 0; i < kFamilies.size(); ++i) {
      counts[kFamilies[i].type] = file_.get<uint32_t>(header + kFamilyCounts + sizeof(uint32_t) * i);
    }
    return counts;
  }

  // PKDGRAV keeps bits 32 to 39 of the total and of each count in the pad. Other writers leave anything there.
  TypeCounts with_high_bits(TypeCounts counts) {
    const uint64_t pad = file_.get<uint32_t>(kPad);
    for (size_t i = 0; i < kFamilies.size(); ++i) counts[kFamilies[i].type] |= (pad >> 8 * (i + 1) & 0xff) << 32;
    return counts;
  }

  bool find_layout(const TypeCounts& counts) {
    const auto* fitting = std::ranges::find_if(
        kLayouts, [&](const Layout& layout) { return layout.frame_bytes(counts) == file_.size(); });
    if (fitting == kLayouts.end()) return false;
    layout_ = *fitting;
    header_.counts = counts;
    return true;
  }

  // Only the user knows which frame of a run is meant.
  void refuse_several_frames(const Layout& layout) {
    uint64_t frames = 0, last = 0, end = 0;
    for (; end + layout.header_bytes <= file_.size() && file_.get<int32_t>(end + kDimensions) == 3; ++frames) {
      last = std::exchange(end, end + layout.frame_bytes(counts_at(end)));
    }
    if (end != file_.size()) return;
    throw DataError(
        "it holds {} Tipsy frames, at times from {:g} to {:g}, and an input is one frame: `head -c {}` gives the "
        "first, "
        "and `tail -c {}` the last",
        frames, header_.time, file_.get<double>(last), layout.frame_bytes(counts_at(0)), end - last);
  }

  BinaryFile file_;
  Layout layout_{};
};

}  // namespace

std::unique_ptr<SnapshotFile> open_tipsy(const std::filesystem::path& path) {
  BinaryFile file(path);
  if (file.size() < kBareHeaderBytes) return nullptr;
  for (const bool swapped : {false, true}) {
    file.set_swapped(swapped);
    if (file.get<int32_t>(kDimensions) == 3) return std::make_unique<Tipsy>(std::move(file));
  }
  return nullptr;
}

}  // namespace driftwell
