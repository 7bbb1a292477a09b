#include "formats/box_snapshot.h"

#include <algorithm>

#include "formats/snapshot_file.h"

namespace driftwell {
namespace {

std::array<double, kTypes> common_masses(const Particles& particles) {
  std::array<std::optional<double>, kTypes> common;
  for (size_t i = 0; i < particles.size(); ++i) {
    std::optional<double>& mass = common[particles.type[i]];
    mass = mass.value_or(particles.mass[i]) == particles.mass[i] ? particles.mass[i] : 0;
  }
  std::array<double, kTypes> table{};
  std::ranges::transform(common, table.begin(), [](std::optional<double> mass) { return mass.value_or(0); });
  return table;
}

}  // namespace

void write_box_snapshot(const std::filesystem::path& path, const BoxState& state, const Units& units,
                        const Particles& particles, std::span<const Force> forces, uint64_t particles_per_file) {
  Physics physics = state.physics.gravity_at(state.scale_factor()).physics;
  physics.grid.velocity_unit = gadget_velocity_unit(state);
  SnapshotWriter writer(
      path, {.physics = physics,
             .units = units,
             .time = state.scale_factor(),
             .fields = {.acceleration = !forces.empty(),
                        .potential = !forces.empty(),
                        .residuals = false,  // Doubles hold all of a box's integers.
                        .smoothing_length = yt_needs_smoothing_lengths(path)},
             .particles_per_file = particles_per_file,
             .box = std::make_shared<BoxHeader>(BoxHeader{{state, tally(particles).state}, common_masses(particles)})});
  for (size_t begin = 0; begin < particles.size(); begin += Batch::kMaxParticles) {
    const size_t count = std::min(Batch::kMaxParticles, particles.size() - begin);
    Particles chunk;
    const auto copy = [&](auto& to, const auto& from) { to.assign(&from[begin], &from[begin] + count); };
    Particles::for_columns(copy, chunk, particles);
    for (std::vector<int64_t>& column : chunk.position) {
      for (int64_t& position : column) position += Grid::kPositionCentre;  // That is where a Grid has its origin.
    }
    writer.append(chunk, forces.empty() ? forces : forces.subspan(begin, count));
  }
  writer.finish();
}

}  // namespace driftwell
