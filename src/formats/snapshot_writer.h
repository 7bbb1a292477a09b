// Writes a GADGET HDF5 snapshot from chunks of particles that come in any order, with bounded memory.
// Debian's HDF5 takes one lock for the whole process, so several threads may each use a writer of their own.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>

#include "base/ids.h"
#include "formats/units.h"
#include "gravity/force_pass.h"
#include "world/digest.h"

namespace driftwell {

struct SnapshotFields {
  bool coordinates = true;
  bool velocities = true;
  bool masses = true;
  bool ids = true;
  bool acceleration = false;
  bool potential = false;
  // Whatever float64 cannot hold, so that a run from this snapshot has the same bits. Needs the first four.
  bool residuals = true;
  bool smoothing_length = false;  // Of gas. It is the reach of its softening.
};

// For a snapshot whose files have separate writers: what each header says of them all.
struct SnapshotWhole {
  int64_t files = 0;
  std::array<uint64_t, kTypes> totals{};
  Digest digest;
  // Points whose bounds are those of all the particles.
  std::vector<std::array<double, 3>> corners;
};

struct SnapshotOptions {
  Physics physics;
  Units units;
  double box_size = 0;                  // The run's: see box_size.h.
  std::optional<uint64_t> last_galaxy;  // The run's: see galaxy_numbers.h.
  Step step;
  double time = 0;
  SnapshotFields fields;
  uint64_t run_size = 0;  // All particles of the run. Accelerations need it, since they are rounded as its kicks are.
  // If not 0, "name.hdf5" is written as "name.0.hdf5", "name.1.hdf5" and so on, each with this many particles at most.
  uint64_t particles_per_file = 0;
  std::optional<SnapshotWhole> whole;
  bool durable = true;                  // If false, `finish` does not wait for the disk.
  std::string doubt;                    // Why the step is not sound, or nothing.
  size_t buffered_particles = 1 << 16;  // Of each type. Each takes up to 150 bytes.
};

// yt computes the smoothing lengths that a file lacks, but fails to store them unless its name ends in ".hdf5".
inline bool yt_needs_smoothing_lengths(const std::filesystem::path& path) { return path.extension() != ".hdf5"; }

// For "name.hdf5" and 2, this is "name.2.hdf5".
std::filesystem::path part_of_snapshot(std::filesystem::path path, uint64_t number);
// Throws InputError if that part would replace a file that was not named. The first part is what `path` names, and the
// other parts of an earlier snapshot go with it. So does a snapshot in one file at `path`, if Driftwell has written it.
void require_replaceable_part(const std::filesystem::path& path, uint64_t number);

// Nothing appears under its final name before `finish`, and a writer that is destroyed earlier leaves nothing behind.
// Throws InputError if the path cannot be created or does not suit a split snapshot, and DiskError after that.
class SnapshotWriter {
 public:
  SnapshotWriter(const std::filesystem::path& path, const SnapshotOptions& options);
  // One file, built in memory.
  explicit SnapshotWriter(const SnapshotOptions& options);
  ~SnapshotWriter();

  // `forces` has one for each particle if the fields need them. They are the particles' own gravity, and the writer
  // adds any external potentials.
  void append(const Particles& particles, std::span<const Force> forces = {});

  // Syncs the files and gives them their names. Returns the file's bytes if it was built in memory.
  Bytes finish();

  // Prints a box for yt, if it needs one. No header can tell it that space is open: see box_size.h.
  void advise_users_of_yt() const;

 private:
  class Files;
  std::unique_ptr<Files> files_;
};

}  // namespace driftwell
