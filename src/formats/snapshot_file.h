// One file of a snapshot, in any supported format, read as batches of particles in the user's units.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "formats/doubt.h"
#include "formats/provenance.h"
#include "formats/units.h"

namespace driftwell {

using TypeCounts = std::array<uint64_t, kTypes>;

// What a header says of an expanding universe. Any of it may be left over from another run: see cosmology.h.
struct Cosmology {
  std::optional<bool> is_comoving;
  bool has_comoving_tables = false;  // The attributes of the coordinates say so. Those are never left over.
  std::optional<double> redshift;
  std::optional<double> scale_factor;  // If the header has one besides its time.
  double omega_matter = 0;
  bool is_tipsy = false;  // That format has a convention in place of these fields.
};

struct SnapshotHeader {
  TypeCounts counts{};
  std::optional<TypeCounts> totals;  // Over all the files. Other codes may set only the low 32 bits, or none.
  int64_t files = 1;
  double time = 0;
  std::optional<Units> units;
  std::optional<Provenance> provenance;
  double box_size = 0;
  Units::Fixed stated_units;  // The rest of `units` are GADGET's usual ones.
  double hubble = 1;          // The units of length and mass are still to be divided by this. 0 if it was never set.
  Cosmology cosmology;
  std::array<double, kTypes> mass_table{};  // The mass of every particle of a type, or 0.
  Doubt doubt = Doubt::none;                // A pool has marked it as a step that is not sound.
  bool is_unclosed = false;                 // Its writer has not closed it, or one of its files.
  std::optional<uint64_t> last_galaxy;      // If it is recorded: see galaxy_numbers.h.
};

// Particles of one type. Nothing in it has been checked but the lengths.
struct Batch {
  static constexpr size_t kMaxParticles = size_t{1} << 18;

  uint8_t type = 0;
  std::vector<uint64_t> id;
  std::vector<double> mass;
  std::vector<double> position;   // Three for each particle.
  std::vector<double> velocity;   // Three for each particle.
  std::vector<int64_t> residual;  // Six for each particle, or none at all.

  size_t size() const { return id.size(); }
  void resize(size_t size) {
    id.resize(size);
    mass.resize(size);
    position.resize(3 * size);
    velocity.resize(3 * size);
  }
};
using BatchSink = std::function<void(const Batch&)>;

inline DataError unknown_type(uint64_t type) {
  return DataError("it has particles of type {}; only 0 to {} are known", type, kTypes - 1);
}

// All of these throw DataError, with a message that leaves out the file's name.
class SnapshotFile {
 public:
  virtual ~SnapshotFile() = default;

  const SnapshotHeader& header() const { return header_; }
  // Fills `batch`, whose type and size are set, with the particles of that type from number `first` on.
  virtual void read(uint64_t first, Batch& batch) = 0;
  // Becomes that other file and returns true, if this costs less than opening it afresh.
  virtual bool move_on_to(const std::filesystem::path& /*path*/) { return false; }

 protected:
  SnapshotHeader header_;
};

// Each returns null if the file is not of its format.
std::unique_ptr<SnapshotFile> open_gadget_hdf5(const std::filesystem::path& path);
std::unique_ptr<SnapshotFile> open_gadget_binary(const std::filesystem::path& path);
std::unique_ptr<SnapshotFile> open_tipsy(const std::filesystem::path& path);

}  // namespace driftwell
