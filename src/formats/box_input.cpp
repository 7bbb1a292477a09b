#include "formats/box_input.h"

#include <cmath>

#include "dynamics/reproducible_sum.h"
#include "formats/inspection.h"
#include "gravity/rules.h"

namespace driftwell {
namespace {

constexpr uint32_t kFirstVersionWithBoxes = 12;
constexpr double kFinestAccuracy = 1e-5, kCoarsestAccuracy = 0.1;
constexpr double kShortestStepScale = 0.01, kLongestStepScale = 2;

template <class Work>
auto blaming(const std::string& ic, const Work& work) {
  try {
    return work();
  } catch (const InputError& error) {
    throw InputError("{}: {}", ic, error.what());
  }
}

void refuse_isolated_choices(const PhysicsChoices& choices) {
  const auto refuse = [](bool is_given, const char* flag, const char* reason) {
    if (is_given) throw InputError("a box takes no {}: {}", flag, reason);
  };
  refuse(choices.dt.has_value(), "--dt", "its steps are chosen from its forces, and --step-scale shortens them");
  refuse(choices.substeps.has_value(), "--substeps", "only the wanted redshifts are written anyway");
  refuse(choices.hole_substeps || choices.hole_recoil, "--hole-substeps", "type 5 is a boundary particle there");
  refuse(choices.G.has_value(), "--G", "it follows from the units, which --unit-length and --unit-mass can give");
  refuse(choices.kernel == Kernel::plummer, "--kernel plummer", "that never becomes Newton's law, as the images need");
  refuse(choices.external && !choices.external->empty(), "--external", "such a potential does not repeat or expand");
  refuse(choices.new_grid, "--new-grid", "its grid always spans the box");
  refuse(choices.cosmological_as_isolated, "--cosmological-as-isolated", "that is for a part cut out of one");
}

// `length_factor` turns the file's lengths into the run's.
void settle_softening(const SnapshotHeader& header, const PhysicsChoices& choices, const BoxChoices& box_choices,
                      double length_factor, BoxPhysics& physics) {
  if (!choices.softening && !header.box) throw InputError("--softening is required, in the file's unit of length");
  for (int type = 0; type < kTypes; ++type) {
    double &comoving = physics.softening[type], &physical = physics.physical_softening[type];
    if (choices.softening) comoving = (*choices.softening)[type] * length_factor;
    if (box_choices.physical_softening) physical = (*box_choices.physical_softening)[type] * length_factor;
    if (!(physical >= 0 && std::isfinite(physical)))
      throw InputError("--physical-softening must be finite and not negative, and is {} for type {}", physical, type);
    if (!(comoving >= 0 && std::isfinite(comoving)) || (header.counts[type] > 0 && comoving == 0))
      throw InputError("--softening must be positive and finite, and is {} for type {}", comoving, type);
    if (header.counts[type] == 0) comoving = physical = 0;
    if (fmm::kSplineReach * comoving > kWidestSplineInBox * physics.side) {
      throw InputError("the softening of type {} reaches over half of the box of {:g}: give it in the file's unit",
                       type, header.box_size);
    }
  }
  physics.bits = std::max(physics.bits, bits_for(physics));
  if (physics.bits > BoxPhysics::kMostBits)
    throw InputError("the softening is too fine for a box of {:g}: give it in the file's unit", header.box_size);
}

void settle_numerics(const PhysicsChoices& choices, const BoxChoices& box_choices, BoxPhysics& physics) {
  physics.accuracy = choices.accuracy.value_or(physics.accuracy);
  physics.step_scale = box_choices.step_scale.value_or(physics.step_scale);
  physics.version = choices.version.value_or(physics.version);
  if (!(physics.accuracy >= kFinestAccuracy && physics.accuracy <= kCoarsestAccuracy))
    throw InputError("--accuracy must be from {} to {}, not {}", kFinestAccuracy, kCoarsestAccuracy, physics.accuracy);
  if (!(physics.step_scale >= kShortestStepScale && physics.step_scale <= kLongestStepScale)) {
    throw InputError("--step-scale must be from {} to {}, not {}", kShortestStepScale, kLongestStepScale,
                     physics.step_scale);
  }
  require_physics_version(physics.version);
  if (physics.version < kFirstVersionWithBoxes)
    throw InputError("a box needs --physics-version {} or later", kFirstVersionWithBoxes);
}

void require_box(const SnapshotHeader& header) {
  if (header.provenance || header.cosmology.is_comoving == false)
    throw InputError("its header says that it is of an isolated system, so leave out the options of a box");
  if (!(header.box_size > 0 && std::isfinite(header.box_size))) throw InputError("its header has no BoxSize");
  if (!header.cosmology.is_cube) throw InputError("the sides of its box differ, and only a cube can be periodic");
}

// Generators may leave particles a little outside, which then wrap round.
void require_particles_in_box(const InputExtent& extent, double side) {
  double longest = 0;
  for (int axis = 0; axis < 3; ++axis) {
    longest = std::max(longest, extent.high[axis] - extent.low[axis]);
    if (extent.low[axis] >= -side && extent.high[axis] <= 2 * side && longest <= 1.5 * side) continue;
    throw InputError("its coordinates run from {:g} to {:g}, which does not fit its BoxSize of {:g}", extent.low[axis],
                     extent.high[axis], side);
  }
  if (extent.count >= 512 && longest < side / 500)
    throw InputError("its particles span only {:g} of its BoxSize of {:g}, so their units differ", longest, side);
}

// Each unit is that of the grid, in the file's numbers.
struct Conversion {
  double position_unit;
  double velocity_unit;
  double mass_factor;
  int bits;
};

Particles load(const ParticleSource& reader, const std::string& ic, const Conversion& conversion, Inspection& found) {
  Particles particles;
  try {
    particles.reserve(found.survey.extent().count);
  } catch (const std::bad_alloc&) {
    throw InputError("{}: its particles do not fit in this machine's memory", ic);
  }
  uint64_t seen = 0;
  reader.read([&](const Batch& batch) {
    seen += fingerprint(batch);
    for (size_t i = 0; i < batch.size(); ++i) {
      Particle particle{.id = batch.id[i], .type = batch.type, .mass = batch.mass[i] * conversion.mass_factor};
      for (int axis = 0; axis < 3; ++axis) {
        const double momentum = batch.velocity[3 * i + axis] / conversion.velocity_unit;
        if (!(std::abs(momentum) < BoxPhysics::kMomentumLimit))
          throw InputError("{}: particle {} would cross the box hundreds of times as it expands", ic, particle.id);
        particle.velocity[axis] = std::llround(momentum);
        particle.position[axis] = std::llround(batch.position[3 * i + axis] / conversion.position_unit) &
                                  ((int64_t{1} << conversion.bits) - 1);
      }
      particles.push_back(particle);
    }
  });
  if (seen != found.fingerprint) throw InputError("{}: it changed while it was being read", ic);
  return particles;
}

// Of the masses as the run will have them, so that its own snapshots give the same sum.
double total_mass(const ParticleSource& reader, double mass_factor) {
  ReproducibleSum sum;
  reader.read([&](const Batch& batch) {
    if (std::ranges::max(batch.mass) > 1e100) throw InputError("a particle's mass is over 1e100");
    std::vector<double> masses = batch.mass;
    for (double& mass : masses) mass *= mass_factor;
    sum += ReproducibleSum::of(masses);
  });
  return sum.value();
}

// Takes over the schedule and the balance, if `input` is what the record describes.
void continue_from(const BoxRecord& record, const std::string& ic, BoxInput& input) {
  BoxPhysics kept = input.state.physics;
  kept.displacement_over_a = record.state.physics.displacement_over_a;
  kept.schedule = record.state.physics.schedule;
  kept.next_stride = record.state.physics.next_stride;
  if (kept != record.state.physics || input.state.scale_factor() != record.state.scale_factor()) {
    input.notes.push_back(fmt::format("the physics is not that of {}, so the steps are counted and planned anew", ic));
  } else if (tally(input.particles).state != record.digest) {
    input.notes.push_back(fmt::format("{} was edited after it was written, and is taken as it now reads", ic));
  } else {
    input.state = record.state;
    input.is_continued = true;
  }
}

}  // namespace

BoxInput open_box(const std::string& ic, const PhysicsChoices& choices, const BoxChoices& box_choices) {
  refuse_isolated_choices(choices);
  const SnapshotReader reader(ic, choices.masses_from);
  const SnapshotHeader& header = reader.header();
  if (!box_choices.cosmology && !header.box)
    throw InputError("--cosmology is required: from-file, or a list such as omega_m=0.308,h=0.678");
  BoxInput input;
  const BoxEpoch epoch = blaming(ic, [&] {
    require_box(header);
    input.convention = settle_convention(header, box_choices.convention);
    return settle_epoch(header, input.convention, box_choices.cosmology.value_or("from-file"), input.notes);
  });
  const bool gas_accepted_before = header.box && header.box->state.physics.softening[0] > 0;
  if (!gas_accepted_before) require_no_gas(ic, header, choices);
  const bool is_swifts = input.convention == BoxConvention::swift;
  const double to_h = is_swifts ? epoch.universe.h : 1;

  BoxPhysics& physics = input.state.physics;
  if (header.box) physics = header.box->state.physics;
  physics.universe = epoch.universe;
  physics.side = header.box_size * to_h;
  physics.schedule = Schedule(epoch.scale_factor);
  physics.next_stride = 0;
  settle_softening(header, choices, box_choices, to_h, physics);
  settle_numerics(choices, box_choices, physics);

  Inspection found = inspect(reader, ic, choices, {.softening = physics.softening});
  input.notes.insert(input.notes.end(), found.notes.begin(), found.notes.end());
  physics.mass = total_mass(reader, to_h);
  input.units = blaming(ic, [&] {
    if (found.survey.extent().count >= UINT32_MAX) throw InputError("one process takes fewer than 2^32 particles");
    require_particles_in_box(found.survey.extent(), header.box_size);
    return settle_box_units(header, choices, physics.universe, physics.side, physics.mass);
  });
  physics.hubble = hubble_rate_in(input.units);
  const double velocity_unit =
      is_swifts ? physics.momentum_unit() / epoch.scale_factor : gadget_velocity_unit(input.state);
  input.particles = load(reader, ic, {physics.position_unit() / to_h, velocity_unit, to_h, physics.bits}, found);

  const double kpc = input.units.length_cm / Units{}.length_cm;
  input.notes.push_back(fmt::format("{} is read in {}'s convention, as a box of {:g} Mpc/h{}", ic,
                                    is_swifts ? "SWIFT" : "GADGET", physics.side * kpc / 1000,
                                    is_swifts ? ". Snapshots have GADGET's, with lengths and masses over h" : ""));
  if (header.box) continue_from(*header.box, ic, input);
  return input;
}

std::optional<std::string> misfit_of_velocities(const BoxInput& input, double speed) {
  constexpr double kMostFactor = 2, kTolerance = 0.25;
  if (speed > 1 / kMostFactor && speed < kMostFactor) return std::nullopt;
  const double root = std::sqrt(input.state.scale_factor());
  const bool is_swifts = input.convention == BoxConvention::swift;
  const bool fits_other = std::abs(speed / (is_swifts ? 1 / root : root) - 1) < kTolerance;
  return fmt::format("in {}'s convention its velocities are {:.3g} times those of the growing mode, as if they had {}",
                     is_swifts ? "SWIFT" : "GADGET", speed,
                     !fits_other ? "another unit or power of a"
                     : is_swifts ? "GADGET's"
                                 : "SWIFT's");
}

}  // namespace driftwell
