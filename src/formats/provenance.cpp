#include "formats/provenance.h"

#include <algorithm>
#include <cmath>

#include "dynamics/galaxy_ids.h"

namespace driftwell {
namespace {

constexpr const char* kGroup = "Driftwell";
constexpr const char* kExternalAttribute = "ExternalPotentials";  // Absent if there are none.
constexpr const char* kDoubtAttribute = "Doubt";
constexpr const char* kGridBasisAttribute = "GridBasis";
constexpr const char* kLastGalaxyAttribute = "LastGalaxy";

// Calls `visit(name, values)` for each group of doubles in the physics.
template <class Visit>
void for_each_number(Physics& physics, const Visit& visit) {
  visit("Softening", std::span<double>(physics.softening));
  visit("TimeStep", std::span(&physics.dt, 1));
  visit("G", std::span(&physics.G, 1));
  visit("Accuracy", std::span(&physics.accuracy, 1));
  visit("PositionOrigin", std::span<double>(physics.grid.position_origin));
  visit("PositionUnit", std::span(&physics.grid.position_unit, 1));
  visit("VelocityUnit", std::span(&physics.grid.velocity_unit, 1));
  visit("MassScale", std::span(&physics.grid.mass_scale, 1));
}

}  // namespace

void write_provenance(const hdf5::Handle& file, const Provenance& provenance) {
  const hdf5::Handle group = hdf5::create_group(file, kGroup);
  Physics physics = provenance.physics;
  for_each_number(physics, [&](const char* name, std::span<double> values) {
    if (values.size() == 1) return hdf5::write_scalar(group, name, values[0]);
    hdf5::write_attribute(group, name, std::vector(values.begin(), values.end()));
  });
  hdf5::write_scalar<uint32_t>(group, "PlummerKernel", physics.kernel == Kernel::plummer);
  if (!physics.external.empty()) hdf5::write_attribute(group, kExternalAttribute, physics.external.encode());
  if (const auto& basis = physics.grid_basis) {
    hdf5::write_attribute(group, kGridBasisAttribute, std::vector(basis->begin(), basis->end()));
  }
  hdf5::write_scalar(group, "Substeps", physics.substeps);
  if (physics.has_hole_substeps()) {
    hdf5::write_scalar(group, "HoleSubsteps", physics.hole_substeps);
    hdf5::write_scalar<uint32_t>(group, "HolesRecoilAlways", physics.hole_recoil == HoleRecoil::always);
  }
  if (physics.guards_dt) hdf5::write_scalar<uint32_t>(group, "GuardsTimeStep", 1);
  hdf5::write_scalar(group, "PhysicsVersion", physics.version);
  hdf5::write_scalar(group, "Step", provenance.step);
  hdf5::write_attribute<uint64_t>(group, "Digest", {provenance.digest.high, provenance.digest.low});
}

void write_doubt(const hdf5::Handle& file, const std::string& doubt) {
  const hdf5::Handle group = hdf5::open_child(file, kGroup);
  if (doubt.empty()) return hdf5::remove_attribute(group, kDoubtAttribute);
  hdf5::write_text(group, kDoubtAttribute, doubt);
}

void mark_snapshot(const std::filesystem::path& path, const std::string& mark) {
  hdf5::Handle file = hdf5::open_file(path, true);
  write_doubt(file, mark);
  file.close();
}

bool has_mark(const std::filesystem::path& path) {
  const hdf5::Handle file = hdf5::open_file(path, false);
  return hdf5::has_child(file, kGroup) && hdf5::has_attribute(hdf5::open_child(file, kGroup), kDoubtAttribute);
}

Doubt read_doubt(const hdf5::Handle& file) {
  if (!hdf5::has_child(file, kGroup)) return Doubt::none;
  const hdf5::Handle group = hdf5::open_child(file, kGroup);
  if (!hdf5::has_attribute(group, kDoubtAttribute)) return Doubt::none;
  const std::string mark = hdf5::read_text(group, kDoubtAttribute);
  for (const Doubt doubt : {Doubt::unconfirmed, Doubt::wrong}) {
    if (mark.starts_with(name_of(doubt))) return doubt;
  }
  return mark.starts_with("false_energies") ? Doubt::none : Doubt::in_doubt;
}

void write_last_galaxy(const hdf5::Handle& file, uint64_t last_galaxy) {
  hdf5::write_scalar(hdf5::open_child(file, kGroup), kLastGalaxyAttribute, last_galaxy);
}

std::optional<uint64_t> read_last_galaxy(const hdf5::Handle& file) {
  if (!hdf5::has_child(file, kGroup)) return std::nullopt;
  const auto read = hdf5::read_attribute<uint64_t>(hdf5::open_child(file, kGroup), kLastGalaxyAttribute);
  return read.size() == 1 && read[0] <= kHighestGalaxyNumber ? std::optional(read[0]) : std::nullopt;
}

bool has_units_from_before_they_were_checked(const hdf5::Handle& file) {
  if (!hdf5::has_child(file, kGroup)) return false;
  const auto version = hdf5::read_attribute<uint32_t>(hdf5::open_child(file, kGroup), "PhysicsVersion");
  return version.empty() || version[0] < kFirstVersionWithTrueUnits;
}

std::optional<Provenance> read_provenance(const hdf5::Handle& file) {
  if (!hdf5::has_child(file, kGroup)) return std::nullopt;
  const hdf5::Handle group = hdf5::open_child(file, kGroup);
  Physics physics;
  bool sound = true;
  for_each_number(physics, [&](const char* name, std::span<double> values) {
    const auto read = hdf5::read_attribute<double>(group, name);
    sound &= read.size() == values.size() &&
             std::all_of(read.begin(), read.end(), [](double x) { return std::isfinite(x); });
    if (sound) std::copy(read.begin(), read.end(), values.begin());
  });
  const auto plummer = hdf5::read_attribute<uint32_t>(group, "PlummerKernel");
  const auto step = hdf5::read_attribute<uint64_t>(group, "Step");
  const auto digest = hdf5::read_attribute<uint64_t>(group, "Digest");
  const Grid& grid = physics.grid;
  sound &= grid.position_unit > 0 && grid.velocity_unit > 0 && grid.mass_scale > 0;
  if (!sound || plummer.size() != 1 || step.size() != 1 || digest.size() != 2) return std::nullopt;
  physics.kernel = plummer[0] != 0 ? Kernel::plummer : Kernel::spline;
  physics.external = ExternalPotentials::decode(hdf5::read_attribute<double>(group, kExternalAttribute));
  const auto substeps = hdf5::read_attribute<uint32_t>(group, "Substeps");  // Older files have none.
  if (substeps.size() == 1) physics.substeps = substeps[0];
  const auto hole_substeps = hdf5::read_attribute<uint32_t>(group, "HoleSubsteps");
  if (hole_substeps.size() == 1) physics.hole_substeps = hole_substeps[0];
  if (physics.has_hole_substeps() && hdf5::read_attribute<uint32_t>(group, "HolesRecoilAlways") != std::vector{1U})
    physics.hole_recoil = HoleRecoil::once;
  physics.guards_dt = hdf5::read_attribute<uint32_t>(group, "GuardsTimeStep") == std::vector<uint32_t>{1};
  const auto version = hdf5::read_attribute<uint32_t>(group, "PhysicsVersion");
  if (version.size() == 1) physics.version = version[0];
  const auto basis = hdf5::read_attribute<double>(group, kGridBasisAttribute);
  if (basis.size() == std::tuple_size_v<GridBasis>) std::ranges::copy(basis, physics.grid_basis.emplace().begin());
  return Provenance{physics, step[0], {.low = digest[1], .high = digest[0]}};
}

}  // namespace driftwell
