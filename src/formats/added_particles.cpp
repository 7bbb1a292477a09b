#include "formats/added_particles.h"

#include <algorithm>
#include <numeric>

#include "formats/inspection.h"
#include "formats/unit_choice.h"

namespace driftwell {
namespace {

constexpr const char* kWayToAnotherGrid = "export the step, join the two files, and submit the result with --ic";

void check_header(const std::string& file, const SnapshotHeader& header, const Physics& physics,
                  const PhysicsChoices& choices, uint64_t most_particles) {
  const uint64_t count = std::reduce(header.counts.begin(), header.counts.end());
  if (count == 0 || count > most_particles)
    throw InputError("{}: it has {} particles, and from 1 to {} can be added at a time", file, count, most_particles);
  if (physics.softening[0] == 0) require_no_gas(file, header, choices);
  if ((header.box || header.cosmology.has_comoving_tables) && !choices.cosmological_as_isolated) {
    throw InputError("{}: its coordinates are comoving; make them physical, and pass --cosmological-as-isolated", file);
  }
  if (header.doubt != Doubt::none) {
    throw InputError("{}: it is marked as a step that is not sound, and a branch cannot carry that mark", file);
  }
}

}  // namespace

AddedParticles read_added_particles(const std::string& file, const Physics& physics, const PhysicsChoices& choices,
                                    uint64_t most_particles) {
  const SnapshotReader reader(file, choices.masses_from);
  check_header(file, reader.header(), physics, choices, most_particles);
  Inspection found = inspect(reader, file, choices, physics);
  AddedParticles added{.file = file, .header = reader.header(), .notes = std::move(found.notes)};
  uint64_t seen = 0;
  reader.ParticleSource::read([&](const Batch& batch) {
    seen += fingerprint(batch);
    const std::optional<Particles> part = put_on_grid(batch, physics.grid, false);
    if (!part) {
      throw InputError("{}: a particle of type {} is too far or too fast for the run's grid; check its units, or {}",
                       file, batch.type, kWayToAnotherGrid);
    }
    added.particles.append(*part);
  });
  if (seen != found.fingerprint) throw InputError("{}: it changed while it was being read", file);
  // More mass does to the speeds what a larger G does.
  const double mass = std::accumulate(added.particles.mass.begin(), added.particles.mass.end(), 0.0);
  if (mass > kGridKeptWithinFactor * physics.grid.mass_scale) {
    throw InputError("{}: its mass of {:g} is too large for the run's grid, which allows {:g}; check its units, or {}",
                     file, mass, kGridKeptWithinFactor * physics.grid.mass_scale, kWayToAnotherGrid);
  }
  return added;
}

void require_units(const AddedParticles& added, const Units& units, const PhysicsChoices& choices) {
  const Units own = units_beside_a_run(units_in(added.header), units, choices);
  if (is_same_unit(own.length_cm, units.length_cm) && is_same_unit(own.mass_g, units.mass_g) &&
      is_same_unit(own.velocity_cm_s, units.velocity_cm_s)) {
    return;
  }
  const bool has_hubble = added.header.hubble != 0 && added.header.hubble != 1;
  throw InputError("{}: its units are {}, but the run's are {}; convert it first{}", added.file, own.describe(),
                   units.describe(),
                   has_hubble ? ", or give --unit-length and --unit-mass if its HubbleParam is only left over" : "");
}

Physics with_types(Physics physics, const TypeCounts& counts, const PhysicsChoices& choices,
                   std::vector<std::string>& notes) {
  const double smallest = smallest_softening(physics);
  for (int type = 0; type < kTypes; ++type) {
    double& softening = physics.softening[type];
    const bool is_present = counts[type] > 0;
    if (is_present == (softening > 0)) continue;
    softening = !is_present ? 0 : choices.softening ? (*choices.softening)[type] : smallest;
    if (physics.grid_basis) (*physics.grid_basis)[physics.grid_basis->size() - kTypes + type] = softening;
    if (!is_present) continue;
    const double least = smallest / kGridKeptWithinFactor;
    if (!choices.softening) {
      notes.push_back(fmt::format("type {} is new, and gets the run's smallest softening, {:g}", type, softening));
    } else if (!(softening >= least)) {
      throw InputError("--softening is {} for the new type {}, and the run's grid needs at least {:.2g}", softening,
                       type, least);
    }
  }
  return physics;
}

}  // namespace driftwell
