// GADGET's formats 1 and 2 (section 6 of the GADGET-2 user guide): Fortran records, each between two copies of its
// length, in either byte order. Format 2 puts a record with a label before each.
#include "formats/binary_file.h"
#include "formats/snapshot_file.h"

namespace driftwell {
namespace {

constexpr uint32_t kMarkerBytes = 4;
constexpr uint32_t kHeaderBytes = 256;
constexpr uint32_t kLabelRecordBytes = 8;
constexpr uint32_t kLabelLetters = 4;

// Offsets in the header.
constexpr uint64_t kCounts = 0, kMassTable = 24, kTime = 72, kTotals = 96, kFiles = 124, kTotalsHighWord = 168;
constexpr uint64_t kRedshift = 80, kBoxSize = 128, kOmegaMatter = 136, kHubble = 152;

class GadgetBinary : public SnapshotFile {
 public:
  GadgetBinary(BinaryFile file, bool labelled) : file_(std::move(file)), labelled_(labelled) {
    seek_block("HEAD");
    read_header(take_record("header", kHeaderBytes));
    uint64_t count = 0, with_own_mass = 0;
    for (int type = 0; type < kTypes; ++type) {
      first_of_type_[type] = std::exchange(count, count + header_.counts[type]);
      first_mass_of_type_[type] = with_own_mass;
      if (header_.mass_table[type] == 0) with_own_mass += header_.counts[type];
    }
    if (count == 0) return;
    positions_ = take_block("POS ", "position", 3 * count);
    velocities_ = take_block("VEL ", "velocity", 3 * count);
    ids_ = take_block("ID  ", "ID", count);
    if (with_own_mass > 0) masses_ = take_block("MASS", "mass", with_own_mass);
  }

  void read(uint64_t first, Batch& batch) override {
    const uint64_t index = first_of_type_[batch.type] + first;
    read_reals(positions_, 3 * index, batch.position);
    read_reals(velocities_, 3 * index, batch.velocity);
    const Bytes ids = file_.read(ids_.offset + index * ids_.width, batch.size() * ids_.width);
    for (size_t i = 0; i < batch.size(); ++i) {
      const char* id = &ids[i * ids_.width];
      batch.id[i] = ids_.width == sizeof(uint32_t) ? file_.decode<uint32_t>(id) : file_.decode<uint64_t>(id);
    }
    if (header_.mass_table[batch.type] == 0)
      return read_reals(masses_, first_mass_of_type_[batch.type] + first, batch.mass);
    std::fill(batch.mass.begin(), batch.mass.end(), header_.mass_table[batch.type]);
  }

 private:
  struct Block {
    uint64_t offset = 0;
    uint64_t width = 0;  // Of each value: 4 or 8 bytes.
  };

  // Steps over the record at the cursor, and returns where its contents start. Lengths wrap at 4 GiB.
  uint64_t take_record(const char* name, uint64_t length) {
    const uint64_t contents = cursor_ + kMarkerBytes;
    const auto marker = static_cast<uint32_t>(length);
    if (file_.get<uint32_t>(cursor_) != marker || file_.get<uint32_t>(contents + length) != marker) {
      throw DataError("the {} block is damaged: its length markers do not say {}", name, marker);
    }
    cursor_ = contents + length + kMarkerBytes;
    return contents;
  }

  // In format 2 the blocks may come in any order, among others.
  void seek_block(std::string_view label) {
    if (!labelled_) return;
    for (cursor_ = 0; cursor_ < file_.size();) {
      if (file_.read(take_record("label", kLabelRecordBytes), kLabelLetters) == label) return;
      uint64_t length = file_.get<uint32_t>(cursor_);
      while (file_.get<uint32_t>(cursor_ + kMarkerBytes + length) != static_cast<uint32_t>(length)) {
        length += uint64_t{1} << 32;
      }
      take_record("labelled", length);
    }
    throw DataError("the block '{}' is missing", label);
  }

  Block take_block(std::string_view label, const char* name, uint64_t values) {
    seek_block(label);
    const auto marker = file_.get<uint32_t>(cursor_);
    for (const uint64_t width : {4, 8}) {
      if (marker == static_cast<uint32_t>(values * width)) return {take_record(name, values * width), width};
    }
    throw DataError("the {} block has {} bytes, which does not fit the {} values that the header counts", name, marker,
                    values);
  }

  void read_header(uint64_t at) {
    TypeCounts totals{};
    // Old files leave this field 0, and may have anything where the high words of the totals now are.
    header_.files = file_.get<int32_t>(at + kFiles);
    if (header_.files == 0) header_.files = 1;
    for (uint64_t type = 0; type < kTypes; ++type) {
      const auto count = file_.get<int32_t>(at + kCounts + 4 * type);
      if (count < 0) throw DataError("the header's count of type {} is negative", type);
      header_.counts[type] = count;
      header_.mass_table[type] = file_.get<double>(at + kMassTable + 8 * type);
      totals[type] = file_.get<uint32_t>(at + kTotals + 4 * type);
      if (header_.files > 1) totals[type] |= uint64_t{file_.get<uint32_t>(at + kTotalsHighWord + 4 * type)} << 32;
    }
    if (totals != TypeCounts{}) header_.totals = totals;
    header_.time = file_.get<double>(at + kTime);
    header_.box_size = file_.get<double>(at + kBoxSize);
    header_.hubble = file_.get<double>(at + kHubble);
    header_.cosmology.redshift = file_.get<double>(at + kRedshift);
    header_.cosmology.omega_matter = file_.get<double>(at + kOmegaMatter);
  }

  void read_reals(const Block& block, uint64_t first, std::vector<double>& values) {
    const Bytes bytes = file_.read(block.offset + first * block.width, values.size() * block.width);
    for (size_t i = 0; i < values.size(); ++i) values[i] = file_.decode_real(&bytes[i * block.width], block.width);
  }

  BinaryFile file_;
  bool labelled_;
  uint64_t cursor_ = 0;
  TypeCounts first_of_type_{};
  TypeCounts first_mass_of_type_{};
  Block positions_, velocities_, ids_, masses_;
};

}  // namespace

std::unique_ptr<SnapshotFile> open_gadget_binary(const std::filesystem::path& path) {
  BinaryFile file(path);
  if (file.size() < kMarkerBytes + kLabelLetters) return nullptr;
  for (const bool swapped : {false, true}) {
    file.set_swapped(swapped);
    const auto marker = file.get<uint32_t>(0);
    const bool labelled = marker == kLabelRecordBytes && file.read(kMarkerBytes, kLabelLetters) == "HEAD";
    if (labelled || marker == kHeaderBytes) return std::make_unique<GadgetBinary>(std::move(file), labelled);
  }
  return nullptr;
}

}  // namespace driftwell
