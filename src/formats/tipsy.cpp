// Tipsy, standard (big-endian) or native: a header, then gas, dark and star particles as records of floats that start
// with mass, position and velocity. It has no IDs, so particles are numbered from 1 in the order of the file.
#include "formats/binary_file.h"
#include "formats/snapshot_file.h"

namespace driftwell {
namespace {

// Offsets in the header, which starts with the time.
constexpr uint64_t kBodies = 8, kDimensions = 12, kFamilyCounts = 16;
constexpr uint64_t kBareHeaderBytes = 28, kPaddedHeaderBytes = 32;

struct Family {
  uint8_t type;
  uint64_t other_floats;  // Besides position and velocity.
};
constexpr std::array<Family, 3> kFamilies{{{0, 6}, {1, 3}, {4, 5}}};  // Gas, dark matter and stars.

// Nothing but the file's size tells the variants apart. ChaNGa and PKDGRAV can write doubles.
struct Layout {
  uint64_t header_bytes;
  uint64_t position_width;
  uint64_t velocity_width;

  uint64_t record_bytes(const Family& family) const {
    return sizeof(float) * family.other_floats + 3 * (position_width + velocity_width);
  }
};
constexpr std::array<Layout, 4> kLayouts{
    {{kPaddedHeaderBytes, 4, 4}, {kBareHeaderBytes, 4, 4}, {kPaddedHeaderBytes, 8, 4}, {kPaddedHeaderBytes, 8, 8}}};

class Tipsy : public SnapshotFile {
 public:
  explicit Tipsy(BinaryFile file) : file_(std::move(file)) {
    header_.time = file_.get<double>(0);
    header_.cosmology.is_tipsy = true;
    uint64_t count = 0;
    for (size_t i = 0; i < kFamilies.size(); ++i) {
      count += header_.counts[kFamilies[i].type] = file_.get<uint32_t>(kFamilyCounts + sizeof(uint32_t) * i);
    }
    if (const auto bodies = file_.get<uint32_t>(kBodies); bodies != count) {
      throw DataError("its Tipsy header counts {} particles in all, but {} by kind", bodies, count);
    }
    const auto* fitting = std::find_if(kLayouts.begin(), kLayouts.end(),
                                       [&](const Layout& layout) { return file_bytes(layout) == file_.size(); });
    if (fitting == kLayouts.end()) {
      throw DataError("it is truncated or inconsistent: it has {} bytes, and its Tipsy header calls for {}",
                      file_.size(), file_bytes(kLayouts[0]));
    }
    layout_ = *fitting;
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
      const char* position = &records[i * stride + sizeof(float)];
      const char* velocity = position + 3 * layout_.position_width;
      batch.id[i] = first_id + i;
      batch.mass[i] = file_.decode<float>(&records[i * stride]);
      for (size_t axis = 0; axis < 3; ++axis) {
        batch.position[3 * i + axis] =
            file_.decode_real(position + axis * layout_.position_width, layout_.position_width);
        batch.velocity[3 * i + axis] =
            file_.decode_real(velocity + axis * layout_.velocity_width, layout_.velocity_width);
      }
    }
  }

 private:
  uint64_t file_bytes(const Layout& layout) const {
    uint64_t bytes = layout.header_bytes;
    for (const Family& family : kFamilies) bytes += header_.counts[family.type] * layout.record_bytes(family);
    return bytes;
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
