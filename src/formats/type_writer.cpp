#include "formats/type_writer.h"

#include <algorithm>
#include <limits>

#include "dynamics/external_field.h"
#include "dynamics/grid_choice.h"
#include "dynamics/leapfrog.h"
#include "dynamics/motion.h"
#include "formats/provenance.h"
#include "gravity/rules.h"

namespace driftwell {
namespace {

int64_t residual(int64_t exact, std::optional<int64_t> rounded) {
  return static_cast<int64_t>(static_cast<uint64_t>(exact) - static_cast<uint64_t>(rounded.value_or(0)));
}

}  // namespace

TypeWriter::TypeWriter(const hdf5::Handle& file, int type, const SnapshotOptions& options)
    : options_(options),
      potential_unit_(options.fields.potential ? force_units(options.physics).potential : 0),
      needs_density_(type == 0 && options.units != Units{}),
      needs_smoothing_length_(type == 0 && options.fields.smoothing_length),
      group_(hdf5::create_group(file, fmt::format("PartType{}", type))) {}

void TypeWriter::add(const Particles& particles, std::span<const Force> forces, size_t index) {
  if (buffered_ == options_.buffered_particles) flush(false);
  ++buffered_;
  const SnapshotFields& fields = options_.fields;
  const Grid& grid = options_.physics.grid;
  std::array<int64_t, kResidualColumns> residuals{};
  for (int axis = 0; axis < 3; ++axis) {
    const int64_t position = particles.position[axis][index];
    const int64_t velocity = particles.velocity[axis][index];
    if (fields.coordinates) coordinates_.push_back(grid.position(axis, position));
    if (fields.velocities) velocities_.push_back(grid.velocity(velocity));
    if (!fields.residuals) continue;
    residuals[axis] = residual(position, position_on_grid(grid, axis, coordinates_.back()));
    residuals[3 + axis] = residual(velocity, velocity_on_grid(grid, velocities_.back()));
  }
  if (residuals != decltype(residuals){}) {
    residuals_.resize(kResidualColumns * (buffered_ - 1));
    residuals_.insert(residuals_.end(), residuals.begin(), residuals.end());
  }
  if (fields.masses) masses_.push_back(particles.mass[index]);
  if (fields.ids) ids_.push_back(particles.id[index]);
  if (!fields.acceleration && !fields.potential) return;

  const ExternalForce external = external_force(options_.physics, particles, index);
  if (fields.acceleration) {
    require_finite(forces[index], particles.id[index]);
    for (const double component :
         Motion(options_.physics).applied(forces[index], external.acceleration, options_.run_size)) {
      accelerations_.push_back(component);
    }
  }
  if (fields.potential) potentials_.push_back(forces[index].potential * potential_unit_ + external.potential);
}

template <class T>
void TypeWriter::write(const char* name, size_t columns, std::vector<T>& values, bool last) {
  if (values.empty()) return;
  values.resize(buffered_ * columns);
  if (!tables_.contains(name)) {
    const bool can_grow = written_ > 0 || !last;  // A small group is stored plainly, with no half-empty chunks.
    tables_.emplace(name, hdf5::Table::create<T>(group_, name, written_ + buffered_, columns, can_grow));
  }
  tables_.at(name).write<T>(written_, values);
  values.clear();
}

void TypeWriter::flush(bool last) {
  write("Coordinates", 3, coordinates_, last);
  write("Velocities", 3, velocities_, last);
  // yt opens a file with AREPO's mark only if its gas has a density. Ours are point masses, with no volume.
  std::vector<double> densities(needs_density_ ? masses_.size() : 0, std::numeric_limits<double>::infinity());
  write("Density", 1, densities, last);
  std::vector<double> lengths(needs_smoothing_length_ ? buffered_ : 0,
                              fmm::kSplineReach * options_.physics.softening[0]);
  write("SmoothingLength", 1, lengths, last);
  write("Masses", 1, masses_, last);
  write("ParticleIDs", 1, ids_, last);
  write("Acceleration", 3, accelerations_, last);
  write("Potential", 1, potentials_, last);
  write(kResidualsDataset, kResidualColumns, residuals_, last);
  written_ += std::exchange(buffered_, 0);
}

void TypeWriter::finish_empty() {
  const SnapshotFields& fields = options_.fields;
  const auto add = [&](bool is_wanted, const char* name, size_t columns) {
    if (is_wanted) hdf5::Table::create<double>(group_, name, 0, columns, false).close();
  };
  add(fields.coordinates, "Coordinates", 3);
  add(fields.velocities, "Velocities", 3);
  add(fields.masses && needs_density_, "Density", 1);
  add(fields.masses, "Masses", 1);
  add(fields.acceleration, "Acceleration", 3);
  add(fields.potential, "Potential", 1);
  if (fields.ids) hdf5::Table::create<uint64_t>(group_, "ParticleIDs", 0, 1, false).close();
  finish();
}

void TypeWriter::finish() {
  flush(true);
  for (auto& [name, table] : tables_) {
    table.grow_to(written_);
    table.close();
  }
  group_.close();
}

}  // namespace driftwell
