#include "store/wire.h"

#include <algorithm>
#include <cmath>

namespace driftwell {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);

// Of a key's byte within its word.
constexpr size_t shift_of(size_t byte) { return 8 * (kWordBytes - 1 - byte % kWordBytes); }

double finite(double value, const char* name) {
  if (!std::isfinite(value)) throw DataError("the {} is not finite", name);
  return value;
}

double positive(double value, const char* name) {
  if (finite(value, name) <= 0) throw DataError("the {} is not positive", name);
  return value;
}

template <size_t N>
std::array<double, N> finite_array(const google::protobuf::RepeatedField<double>& values, const char* name) {
  if (values.size() != N) throw DataError("the {} has {} values, not {}", name, values.size(), N);
  std::array<double, N> array;
  std::transform(values.begin(), values.end(), array.begin(), [&](double value) { return finite(value, name); });
  return array;
}

}  // namespace

pb::Physics to_wire(const Physics& physics) {
  pb::Physics wire;
  wire.mutable_softening()->Add(physics.softening.begin(), physics.softening.end());
  wire.set_dt(physics.dt);
  wire.set_g(physics.G);
  wire.set_kernel(static_cast<uint32_t>(physics.kernel));
  wire.set_accuracy(physics.accuracy);
  wire.mutable_position_origin()->Add(physics.grid.position_origin.begin(), physics.grid.position_origin.end());
  wire.set_position_unit(physics.grid.position_unit);
  wire.set_velocity_unit(physics.grid.velocity_unit);
  wire.set_mass_scale(physics.grid.mass_scale);
  wire.set_version(physics.version);
  wire.set_substeps(physics.substeps);
  if (physics.has_hole_substeps()) {
    wire.set_hole_substeps(physics.hole_substeps);
    wire.set_holes_recoil_always(physics.hole_recoil == HoleRecoil::always);
  }
  wire.set_guards_dt(physics.guards_dt);
  for (const double number : physics.external.encode()) wire.add_external(number);
  if (physics.grid_basis) wire.mutable_grid_basis()->Add(physics.grid_basis->begin(), physics.grid_basis->end());
  return wire;
}

void describe(const Conserved& conserved, pb::Commit& commit) {
  commit.set_kinetic(conserved.kinetic);
  commit.set_potential(conserved.potential);
  commit.mutable_momentum()->Add(conserved.momentum.begin(), conserved.momentum.end());
  commit.mutable_angular_momentum()->Add(conserved.angular_momentum.begin(), conserved.angular_momentum.end());
  commit.set_energy_scale(conserved.energy_scale);
  if (conserved.opening_energy) commit.set_opening_energy(*conserved.opening_energy);
  commit.set_advised_dt(conserved.advised_dt);
  commit.set_coarse_kicks(conserved.coarse_kicks);
}

Physics from_wire(const pb::Physics& wire) {
  Physics physics;
  physics.softening = finite_array<kTypes>(wire.softening(), "softening");
  if (*std::min_element(physics.softening.begin(), physics.softening.end()) < 0) {
    throw DataError("a softening length is negative");
  }
  physics.dt = finite(wire.dt(), "time step");
  physics.G = finite(wire.g(), "gravitational constant");
  if (wire.kernel() > static_cast<uint32_t>(Kernel::plummer)) throw DataError("kernel {} is unknown", wire.kernel());
  physics.kernel = static_cast<Kernel>(wire.kernel());
  physics.accuracy = positive(wire.accuracy(), "accuracy");
  physics.grid.position_origin = finite_array<3>(wire.position_origin(), "grid's origin");
  physics.grid.position_unit = positive(wire.position_unit(), "position unit");
  physics.grid.velocity_unit = positive(wire.velocity_unit(), "velocity unit");
  physics.grid.mass_scale = positive(wire.mass_scale(), "mass scale");
  physics.version = wire.version();
  if (wire.substeps() > kMaxSubsteps) throw DataError("a step cannot have {} substeps", wire.substeps());
  physics.substeps = std::max(wire.substeps(), 1U);
  if (wire.hole_substeps() > kMaxHoleSubsteps)
    throw DataError("black holes cannot have {} substeps", wire.hole_substeps());
  physics.hole_substeps = std::max(wire.hole_substeps(), 1U);
  if (physics.has_hole_substeps() && !wire.holes_recoil_always()) physics.hole_recoil = HoleRecoil::once;
  physics.guards_dt = wire.guards_dt();
  physics.external = ExternalPotentials::decode(std::vector(wire.external().begin(), wire.external().end()));
  if (!wire.grid_basis().empty())
    physics.grid_basis = finite_array<std::tuple_size_v<GridBasis>>(wire.grid_basis(), "grid's basis");
  return physics;
}

pb::Tally to_wire(const Tally& tally) {
  pb::Tally wire;
  wire.set_count(tally.count);
  wire.set_state_low(tally.state.low);
  wire.set_state_high(tally.state.high);
  wire.set_identity(tally.identity);
  return wire;
}

Tally from_wire(const pb::Tally& wire) {
  return {wire.count(), {wire.state_low(), wire.state_high()}, wire.identity()};
}

pb::Version to_wire(const Version& version) {
  pb::Version wire;
  wire.set_run(version.run);
  wire.set_step(version.step.value);
  wire.set_epoch(version.epoch.value);
  return wire;
}

Version from_wire(const pb::Version& wire) { return {wire.run(), Step{wire.step()}, Epoch{wire.epoch()}}; }

pb::SliceInfo to_wire(const SliceInfo& info) {
  pb::SliceInfo wire;
  wire.set_slice(info.slice);
  *wire.mutable_version() = to_wire(info.version);
  wire.set_from(key_to_wire(info.from));
  *wire.mutable_tally() = to_wire(info.tally);
  wire.mutable_box()->Add(info.box.low.begin(), info.box.low.end());
  wire.mutable_box()->Add(info.box.high.begin(), info.box.high.end());
  wire.set_copied_in(info.copied_in.value);
  return wire;
}

SliceInfo from_wire(const pb::SliceInfo& wire) {
  if (wire.box_size() != 6) throw DataError("a slice's box has {} bounds, not 6", wire.box_size());
  const GridBox box{{wire.box(0), wire.box(1), wire.box(2)}, {wire.box(3), wire.box(4), wire.box(5)}};
  return {wire.slice(), from_wire(wire.version()), key_from_wire(wire.from()), from_wire(wire.tally()),
          box,          Epoch{wire.copied_in()}};
}

Bytes key_to_wire(const Key& key) {
  Bytes bytes(sizeof key.words, '\0');
  for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = static_cast<char>(key.words[i / kWordBytes] >> shift_of(i));
  while (!bytes.empty() && bytes.back() == '\0') bytes.pop_back();
  return bytes;
}

Key key_from_wire(ByteView bytes) {
  Key key;
  if (bytes.size() > sizeof key.words) throw DataError("a key of {} bytes is too long", bytes.size());
  for (size_t i = 0; i < bytes.size(); ++i) {
    key.words[i / kWordBytes] |= uint64_t{static_cast<uint8_t>(bytes[i])} << shift_of(i);
  }
  return key;
}

}  // namespace driftwell
