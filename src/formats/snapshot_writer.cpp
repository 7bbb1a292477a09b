#include "formats/snapshot_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <utility>

#include "formats/box_size.h"
#include "formats/destination.h"
#include "formats/snapshot_file.h"
#include "formats/split_replacement.h"
#include "formats/type_writer.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

// Each analysis tool looks for the units in a different place, so they are written in all of those places.
void write_units(const hdf5::Handle& file, const hdf5::Handle& header, const Units& units) {
  const hdf5::Handle group = hdf5::create_group(file, "Units");
  for (const hdf5::Handle* place : {&header, &group}) {
    hdf5::write_scalar(*place, "UnitLength_in_cm", units.length_cm);
    hdf5::write_scalar(*place, "UnitMass_in_g", units.mass_g);
    hdf5::write_scalar(*place, "UnitVelocity_in_cm_per_s", units.velocity_cm_s);
  }
  hdf5::write_scalar(group, "UnitTime_in_s", units.time_s());
  // These are SWIFT's names, and it stores each as an array of one value.
  hdf5::write_attribute<double>(group, "Unit length in cgs (U_L)", {units.length_cm});
  hdf5::write_attribute<double>(group, "Unit mass in cgs (U_M)", {units.mass_g});
  hdf5::write_attribute<double>(group, "Unit time in cgs (U_t)", {units.time_s()});
  hdf5::write_attribute<double>(group, "Unit current in cgs (U_I)", {1.0});
  hdf5::write_attribute<double>(group, "Unit temperature in cgs (U_T)", {1.0});
  // yt assumes GADGET's usual units, and reads the header's only from files that bear this mark of AREPO's dialect.
  if (units != Units{}) hdf5::write_scalar<int32_t>(hdf5::create_group(file, "Config"), "VORONOI", 1);
}

// GADGET-4 reads a total of 64 bits and no high word, and SWIFT adds the high word to such a total. So a large total is
// written whole, and the high word is always 0.
void write_totals(const hdf5::Handle& header, const TypeCounts& totals) {
  if (std::ranges::max(totals) > UINT32_MAX) {
    hdf5::write_attribute(header, "NumPart_Total", std::vector<uint64_t>(totals.begin(), totals.end()));
  } else {
    hdf5::write_attribute(header, "NumPart_Total", std::vector<uint32_t>(totals.begin(), totals.end()));
  }
  hdf5::write_attribute(header, "NumPart_Total_HighWord", std::vector<uint32_t>(kTypes));
}

// Whichever part it is given, yt cuts the name at its first dot and then reads NAME.0.hdf5, NAME.1.hdf5 and so on.
void require_name_for_parts(const fs::path& path) {
  std::string stem = path.stem();
  if (path.extension() == ".hdf5" && stem.find('.') == std::string::npos) return;
  std::ranges::replace(stem, '.', '_');
  throw InputError(
      "with --particles-per-file the name must end in .hdf5 and have no other dot, or yt would read other files "
      "in place of these: write {}.hdf5 for {}",
      stem, path.filename().string());
}

void write_header(const hdf5::Handle& file, const SnapshotHeader& contents) {
  const hdf5::Handle header = hdf5::create_group(file, "Header");
  hdf5::write_attribute(header, "NumPart_ThisFile",
                        std::vector<int64_t>(contents.counts.begin(), contents.counts.end()));
  write_totals(header, *contents.totals);
  hdf5::write_attribute(header, "MassTable", std::vector<double>(kTypes));
  hdf5::write_scalar(header, "NumFilesPerSnapshot", static_cast<int32_t>(contents.files));
  hdf5::write_scalar(header, "Time", contents.time);
  hdf5::write_scalar(header, "Time_GYR", contents.time * contents.units->time_s() / kSecondsInGigayear);
  hdf5::write_scalar(header, "BoxSize", contents.box_size);
  for (const char* name : {"Redshift", "Omega0", "OmegaLambda"}) hdf5::write_scalar(header, name, 0.0);
  hdf5::write_scalar(header, "HubbleParam", 1.0);
  for (const char* name : {"Flag_Sfr", "Flag_Cooling", "Flag_StellarAge", "Flag_Metals", "Flag_Feedback"}) {
    hdf5::write_scalar<int32_t>(header, name, 0);
  }
  hdf5::write_scalar<int32_t>(header, "Flag_DoublePrecision", 1);
  write_units(file, header, *contents.units);
  write_provenance(file, *contents.provenance);
}

// The number of files of the snapshot to which this file belongs, or 0 unless Driftwell has written it.
uint64_t parts_of_own_snapshot(const fs::path& part) {
  std::error_code ignored;
  if (!fs::is_regular_file(part, ignored)) return 0;
  try {
    const std::unique_ptr<SnapshotFile> file = open_gadget_hdf5(part);
    if (file && file->header().provenance) return std::max<int64_t>(file->header().files, 0);
  } catch (const DataError& error) {
    spdlog::debug("{}: {}", part.string(), error.what());
  }
  return 0;
}

// It has the name that the user gave to the new snapshot, and would pass for that.
void remove_unsplit_snapshot(const fs::path& path) {
  std::error_code error;
  fs::remove(path, error);
  if (error) throw DataError("the older file of that name cannot be removed: {}", error.message());
  spdlog::info("the parts replace the older {}", path.string());
}

}  // namespace

fs::path part_of_snapshot(fs::path path, uint64_t number) {
  return path.replace_extension(fmt::format(".{}{}", number, path.extension().string()));
}

void require_replaceable_part(const fs::path& path, uint64_t number) {
  const fs::path part = part_of_snapshot(path, number);
  std::error_code ignored;
  if (number == 0 && fs::exists(path, ignored) && parts_of_own_snapshot(path) != 1) {
    throw InputError(
        "--particles-per-file writes {} and so on, and {}, which Driftwell has not written, would pass for the result: "
        "remove it, or choose "
        "another --out",
        part.string(), path.string());
  }
  if (number == 0 || !fs::exists(part, ignored) || number < parts_of_own_snapshot(part)) return;
  throw InputError("--particles-per-file would replace {}, which is no part of a split snapshot: choose another --out",
                   part.string());
}

// Throws DataError.
class SnapshotWriter::Files {
 public:
  Files(std::optional<fs::path> path, const SnapshotOptions& options) : path_(std::move(path)), options_(options) {
    SnapshotFields& fields = options_.fields;
    fields.residuals &= fields.coordinates && fields.velocities && fields.masses && fields.ids;
    if (!path_) options_.particles_per_file = 0;
    if (path_ && options_.particles_per_file > 0) require_name_for_parts(*path_);
    if (options_.whole) {
      for (const Vector& corner : options_.whole->corners) include(corner);
    }
    start_file();
  }

  std::string name() const { return path_ ? path_->string() : "a snapshot in memory"; }

  // In the advised box, no image of a particle is as near to another as any true particle is.
  void advise_users_of_yt() const {
    const double count = std::accumulate(totals_.begin(), totals_.end(), 0.0);
    const auto mean = [&](const Vector& sum) { return Vector{sum[0] / count, sum[1] / count, sum[2] / count}; };
    if (count == 0 || !yt_needs_a_box(low_, high_, header(0).box_size, mean(sum_), mean(sum_of_squares_))) return;
    spdlog::info(
        "to read this file with yt, import driftwell.yt_frontend, or give yt.load bounding_box=[[-{0:.2g}, {0:.2g}]] * "
        "3",
        3 * std::max(-std::ranges::min(low_), std::ranges::max(high_)));
  }

  void append(const Particles& particles, std::span<const Force> forces) {
    DW_CHECK(forces.size() == particles.size() || !(options_.fields.acceleration || options_.fields.potential));
    if (options_.fields.residuals) digest_ += tally(particles).state;
    if (particles.size() > 0) {
      const Grid& grid = options_.physics.grid;
      const GridBox box = bounds(particles);
      for (const GridVector& corner : {box.low, box.high}) {
        include({grid.position(0, corner[0]), grid.position(1, corner[1]), grid.position(2, corner[2])});
      }
    }
    for (size_t i = 0; i < particles.size(); ++i) {
      if (in_file_ == options_.particles_per_file && in_file_ > 0) {
        finish_groups();
        file_.close();
        start_file();
      }
      const uint8_t type = particles.type[i];
      if (!groups_[type]) groups_[type].emplace(file_, type, options_);
      groups_[type]->add(particles, forces, i);
      ++counts_.back()[type];
      ++totals_[type];
      ++in_file_;
      for (int axis = 0; axis < 3; ++axis) {
        const double x = options_.physics.grid.position(axis, particles.position[axis][i]);
        sum_[axis] += x;
        sum_of_squares_[axis] += x * x;
      }
    }
  }

  Bytes finish() {
    finish_groups();
    describe(file_, counts_.size() - 1);
    if (!path_) return hdf5::file_image(file_);
    file_.close();
    for (size_t number = 0; number + 1 < drafts_.size(); ++number) {
      hdf5::Handle file = hdf5::open_file(drafts_[number]->path(), true);
      describe(file, number);
      file.close();
    }
    for (const auto& draft : drafts_) {
      if (options_.durable) draft->sync();
    }
    replace_parts(names_to_replace(), drafts_, options_.durable);
    if (options_.particles_per_file > 0 && parts_of_own_snapshot(*path_) == 1) remove_unsplit_snapshot(*path_);
    return {};
  }

 private:
  // Those of the new files, and then those that only earlier snapshots of that name have.
  std::vector<fs::path> names_to_replace() const {
    if (options_.particles_per_file == 0) return {*path_};
    std::vector<fs::path> parts;
    const fs::path first = part_of_snapshot(*path_, 0);
    for (uint64_t number = 0;; ++number) {
      fs::path part = part_of_snapshot(*path_, number);
      if (number >= drafts_.size() && number >= parts_of_own_snapshot(part_to_read(first, part))) return parts;
      parts.push_back(std::move(part));
    }
  }

  void include(const Vector& point) {
    for (int axis = 0; axis < 3; ++axis) {
      low_[axis] = std::min(low_[axis], point[axis]);
      high_[axis] = std::max(high_[axis], point[axis]);
    }
  }

  void start_file() {
    if (path_) {
      const bool is_split = options_.particles_per_file > 0;
      if (is_split) require_replaceable_part(*path_, drafts_.size());
      drafts_.push_back(std::make_unique<Draft>(is_split ? part_of_snapshot(*path_, drafts_.size()) : *path_));
    }
    file_ = path_ ? hdf5::create_file(drafts_.back()->path()) : hdf5::create_file_in_memory();
    counts_.emplace_back();
    in_file_ = 0;
  }

  void finish_groups() {
    for (auto& group : groups_) {
      if (group) group->finish();
      group.reset();
    }
  }

  void describe(const hdf5::Handle& file, size_t number) const {
    const SnapshotHeader contents = header(number);
    write_header(file, contents);
    // yt decides from one file how to treat the gas of them all.
    if (contents.counts[0] == 0 && (*contents.totals)[0] > 0) TypeWriter(file, 0, options_).finish_empty();
    if (options_.last_galaxy) write_last_galaxy(file, *options_.last_galaxy);
    if (!options_.doubt.empty()) write_doubt(file, options_.doubt);
  }

  SnapshotHeader header(size_t number) const {
    const SnapshotWhole whole =
        options_.whole.value_or(SnapshotWhole{static_cast<int64_t>(counts_.size()), totals_, digest_});
    return {counts_[number],
            whole.totals,
            whole.files,
            options_.time,
            options_.units,
            Provenance{options_.physics, options_.step.value, whole.digest},
            box_size_of_snapshot(low_, high_, options_.box_size)};
  }

  std::optional<fs::path> path_;
  SnapshotOptions options_;
  std::vector<std::unique_ptr<Draft>> drafts_;
  std::vector<TypeCounts> counts_;  // Of each file.
  TypeCounts totals_{};
  Digest digest_;
  Vector sum_{}, sum_of_squares_{};                                                   // Of the coordinates.
  Vector low_{INFINITY, INFINITY, INFINITY}, high_{-INFINITY, -INFINITY, -INFINITY};  // Of the whole snapshot.

  // The file being written.
  hdf5::Handle file_;
  std::array<std::optional<TypeWriter>, kTypes> groups_;
  uint64_t in_file_ = 0;
};

SnapshotWriter::SnapshotWriter(const fs::path& path, const SnapshotOptions& options) try
    : files_(std::make_unique<Files>(path, options)) {
} catch (const DataError& error) {
  throw InputError("cannot write {}: {}", path.string(), error.what());
}

SnapshotWriter::SnapshotWriter(const SnapshotOptions& options)
    : files_(std::make_unique<Files>(std::nullopt, options)) {}

SnapshotWriter::~SnapshotWriter() = default;

void SnapshotWriter::append(const Particles& particles, std::span<const Force> forces) try {
  files_->append(particles, forces);
} catch (const DataError& error) {
  throw DiskError("cannot write {}: {}", files_->name(), error.what());
}

Bytes SnapshotWriter::finish() try { return files_->finish(); } catch (const DataError& error) {
  throw DiskError("cannot write {}: {}", files_->name(), error.what());
}

void SnapshotWriter::advise_users_of_yt() const { files_->advise_users_of_yt(); }

}  // namespace driftwell
