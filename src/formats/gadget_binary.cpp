// GADGET's formats 1 and 2 (section 6 of the GADGET-2 user guide): Fortran records, each between two copies of its
// length, in either byte order. Format 2 puts a record with a label before each. GADGET-4 has the same records,
// and a header of its own.
#include <span>

#include "formats/binary_file.h"
#include "formats/snapshot_file.h"

namespace driftwell {
namespace {

constexpr uint32_t kMarkerBytes = 4;
constexpr uint64_t kMarkerPeriod = uint64_t{1} << 32;
constexpr uint32_t kHeaderBytes = 256;
constexpr uint32_t kLabelRecordBytes = 8;
constexpr uint32_t kLabelLetters = 4;

// Offsets in the header.
constexpr uint64_t kCounts = 0, kMassTable = 24, kTime = 72, kTotals = 96, kFiles = 124;
constexpr uint64_t kRedshift = 80, kBoxSize = 128, kOmegaMatter = 136, kHubble = 152;

// GADGET-4's header has a count, a total and a mass for each type, of 8 bytes each. These offsets are from their end.
namespace gadget4 {
constexpr uint64_t kTime = 0, kRedshift = 8, kBoxSize = 16, kFiles = 24, kEnd = 48;
constexpr uint64_t kBytesOfType = 24, kMaxTypes = 64;

bool is_header_length(uint64_t bytes) {
  return bytes > kEnd && bytes <= kEnd + kMaxTypes * kBytesOfType && (bytes - kEnd) % kBytesOfType == 0;
}
}  // namespace gadget4

// Fortran compilers cut a longer record into pieces, and begin the first with this marker.
constexpr auto kContinuedRecordMarker = static_cast<uint32_t>(-2'147'483'639);

class GadgetBinary : public SnapshotFile {
 public:
  GadgetBinary(BinaryFile file, bool labelled) : file_(std::move(file)), labelled_(labelled) {
    seek_block("HEAD");
    if (const auto length = file_.get<uint32_t>(cursor_); gadget4::is_header_length(length)) {
      read_gadget4_header(take_record("header", length), (length - gadget4::kEnd) / gadget4::kBytesOfType);
    } else {
      read_header(take_record("header", kHeaderBytes));
    }
    if (header_.files == 0) header_.files = 1;  // Old writers leave it unset.
    uint64_t count = 0, with_own_mass = 0;
    for (int type = 0; type < kTypes; ++type) {
      first_of_type_[type] = std::exchange(count, count + header_.counts[type]);
      first_mass_of_type_[type] = with_own_mass;
      if (header_.mass_table[type] == 0) with_own_mass += header_.counts[type];
    }
    if (count == 0) return;
    std::vector<Wanted> wanted{{"POS ", "position", 3 * count, &positions_},
                               {"VEL ", "velocity", 3 * count, &velocities_},
                               {"ID  ", "ID", count, &ids_}};
    // Some writers list every particle's mass, whatever the header says. Only a label can show such a block.
    const uint32_t marker = marker_of_labelled("MASS");
    const auto fits = [&](uint64_t values) { return fits_width(marker, values, 4) || fits_width(marker, values, 8); };
    lists_all_masses_ = marker > 0 && !fits(with_own_mass) && (with_own_mass == 0 || fits(count));
    if (lists_all_masses_) first_mass_of_type_ = first_of_type_;
    if (const uint64_t listed = lists_all_masses_ ? count : with_own_mass; listed > 0) {
      wanted.push_back({"MASS", "mass", listed, &masses_});
    }
    take_blocks(wanted, false);
    if (!lists_all_masses_ && masses_.width == 8 && count == 2 * with_own_mass) require_doubles_as_masses();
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
    if (lists_all_masses_ || header_.mass_table[batch.type] == 0)
      return read_reals(masses_, first_mass_of_type_[batch.type] + first, batch.mass);
    std::fill(batch.mass.begin(), batch.mass.end(), header_.mass_table[batch.type]);
  }

 private:
  struct Block {
    uint64_t offset = 0;
    uint64_t width = 0;  // Of each value: 4 or 8 bytes.
  };

  struct Wanted {
    std::string_view label;
    const char* name;
    uint64_t values;
    Block* block;
  };

  static bool fits_width(uint32_t marker, uint64_t values, uint64_t width) {
    return marker == static_cast<uint32_t>(values * width);
  }

  // The length marker of the block with that label, or 0 if the file has no such block before any damage.
  uint32_t marker_of_labelled(std::string_view label) try {
    if (!labelled_) return 0;
    seek_block(label);
    return file_.get<uint32_t>(cursor_);
  } catch (const DataError&) {
    return 0;
  }

  // If half of the particles have their mass in the header, doubles for the rest are as long as floats for all.
  void require_doubles_as_masses() {
    bool may_be_floats = positions_.width == 4;
    for (int type = 0; type < kTypes; ++type) {
      if (header_.counts[type] == 0 || header_.mass_table[type] == 0) continue;
      const auto as_float = file_.get<float>(masses_.offset + 4 * first_of_type_[type]);
      if (as_float == static_cast<float>(header_.mass_table[type])) may_be_floats = true;
    }
    if (!may_be_floats) return;
    throw DataError(
        "the mass block seems to have a float for every particle, but must leave out the types whose mass "
        "is in the header: set those masses of the header to 0");
  }

  // Whether the file ends there, or a whole record starts there.
  bool is_between_records(uint64_t offset) {
    if (offset + kMarkerBytes > file_.size()) return offset == file_.size();
    const auto marker = file_.get<uint32_t>(offset);
    if (labelled_) return marker == kLabelRecordBytes;
    for (uint64_t end = offset + kMarkerBytes + marker; end + kMarkerBytes <= file_.size(); end += kMarkerPeriod) {
      if (file_.get<uint32_t>(end) == marker) return true;
    }
    return false;
  }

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
      const auto ends_there = [&, marker = length] {
        const uint64_t end = cursor_ + kMarkerBytes + length;
        return file_.get<uint32_t>(end) == marker && (marker != 0 || is_between_records(end + kMarkerBytes));
      };
      while (!ends_there()) length += kMarkerPeriod;
      take_record("labelled", length);
    }
    throw DataError("the block '{}' is missing", label);
  }

  // With a multiple of 2^30 values, a block has the same marker for both widths, and a value can look like that marker.
  // So the greater width then counts only if all that follows fits it too.
  void take_blocks(std::span<const Wanted> wanted, bool is_trial) {
    if (wanted.empty()) {
      if (is_trial && !is_between_records(cursor_)) throw DataError("the last block does not end there");
      return;
    }
    const Wanted& next = wanted.front();
    seek_block(next.label);
    const uint64_t start = cursor_;
    const auto marker = file_.get<uint32_t>(start);
    const auto fits = [&](uint64_t width) { return fits_width(marker, next.values, width); };
    const auto take = [&](uint64_t width, bool as_trial) {
      cursor_ = start;
      *next.block = {take_record(next.name, next.values * width), width};
      if (labelled_) take_blocks({}, as_trial);
      take_blocks(wanted.subspan(1), as_trial);
    };
    if (marker == kContinuedRecordMarker) {
      throw DataError("the {} block is cut into Fortran's subrecords of 2 GiB: write the snapshot in more files",
                      next.name);
    }
    if (!fits(4) && !fits(8)) {
      throw DataError("the {} block has {} bytes, which does not fit the {} values that the header counts", next.name,
                      marker, next.values);
    }
    if (!fits(4) || !fits(8)) return take(fits(4) ? 4 : 8, is_trial);
    try {
      take(8, true);
    } catch (const DataError&) {
      take(4, is_trial);
    }
  }

  void read_gadget4_header(uint64_t at, uint64_t types) {
    TypeCounts& totals = header_.totals.emplace();
    for (uint64_t type = 0; type < types; ++type) {
      const auto count = file_.get<uint64_t>(at + 8 * type);
      if (type >= kTypes && count > 0) throw unknown_type(type);
      if (type >= kTypes) continue;
      if (count > file_.size())
        throw DataError("it is truncated: its header counts {} particles of type {}", count, type);
      header_.counts[type] = count;
      totals[type] = file_.get<uint64_t>(at + 8 * (types + type));
      header_.mass_table[type] = file_.get<double>(at + 8 * (2 * types + type));
    }
    at += types * gadget4::kBytesOfType;
    header_.time = file_.get<double>(at + gadget4::kTime);
    header_.cosmology.redshift = file_.get<double>(at + gadget4::kRedshift);
    header_.box_size = file_.get<double>(at + gadget4::kBoxSize);
    header_.files = file_.get<int32_t>(at + gadget4::kFiles);
  }

  // The totals' high words are not read. Many writers have another field there, or leave those bytes unset.
  void read_header(uint64_t at) {
    TypeCounts& totals = header_.totals.emplace();
    header_.files = file_.get<int32_t>(at + kFiles);
    for (uint64_t type = 0; type < kTypes; ++type) {
      header_.counts[type] = file_.get<uint32_t>(at + kCounts + 4 * type);
      header_.mass_table[type] = file_.get<double>(at + kMassTable + 8 * type);
      totals[type] = file_.get<uint32_t>(at + kTotals + 4 * type);
    }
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
  bool lists_all_masses_ = false;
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
    const bool is_gadget4 = gadget4::is_header_length(marker) && file.size() >= marker + 2 * kMarkerBytes &&
                            file.get<uint32_t>(kMarkerBytes + marker) == marker;
    if (labelled || marker == kHeaderBytes || is_gadget4)
      return std::make_unique<GadgetBinary>(std::move(file), labelled);
  }
  return nullptr;
}

}  // namespace driftwell
