#include "formats/initial_conditions.h"

#include <spdlog/spdlog.h>
#include <tbb/parallel_for.h>

#include <algorithm>
#include <atomic>
#include <cmath>

#include "base/key_values.h"
#include "dynamics/black_holes.h"
#include "dynamics/external_field.h"
#include "formats/box_size.h"
#include "formats/cosmology.h"
#include "formats/duplicate_finder.h"
#include "formats/encounter_file.h"
#include "formats/encounter_with_files.h"
#include "formats/exported_part.h"
#include "formats/galaxy_numbers.h"
#include "formats/snapshot_reader.h"
#include "formats/survey.h"
#include "formats/unit_choice.h"
#include "formats/weak_kicks.h"
#include "formats/zero_rows.h"
#include "world/chunks.h"

namespace driftwell {
namespace {

constexpr double kFinestAccuracy = 1e-5;  // Forces are summed in single precision.
constexpr double kCoarsestAccuracy = 0.1;
// An export keeps its grid while its physics stays within this factor of the GridBasis that the grid was chosen for.
constexpr double kGridKeptWithinFactor = 16;
// Older versions keep the grids that they had, so that their runs can be repeated and verified.
constexpr uint32_t kFirstVersionThatResolvesHeaps = 6;
constexpr uint32_t kFirstVersionThatResolvesWeakKicks = 6;
constexpr uint32_t kFirstVersionThatResolvesCancelledKicks = 9;
constexpr uint32_t kFirstVersionWithTheEncountersStep = 11;
constexpr uint32_t kFirstVersionThatSamplesCancelledKicks = 11;
// A larger input is not loaded to choose its grid.
constexpr uint64_t kMostParticlesForTrialForces = 1 << 18;

using TypeSet = std::array<bool, kTypes>;

TypeSet softened_types(const Physics& physics) {
  TypeSet types{};
  for (int type = 0; type < kTypes; ++type) types[type] = physics.softening[type] > 0;
  return types;
}

double smallest_softening(const Physics& physics) {
  double smallest = INFINITY;
  for (const double softening : physics.softening) {
    if (softening > 0) smallest = std::min(smallest, softening);
  }
  return smallest;
}

void check_hole_substeps(const Physics& physics) {
  if (physics.hole_substeps < 1 || physics.hole_substeps > kMaxHoleSubsteps) {
    throw InputError("--hole-substeps must be from 1 to {}, not {}", kMaxHoleSubsteps, physics.hole_substeps);
  }
  if (!physics.has_hole_substeps()) return;
  if (physics.softening[kBlackHoleType] == 0) {
    throw InputError("--hole-substeps needs black holes, and the input has no particle of type 5");
  }
  if (physics.version < kFirstVersionWithHoleSubsteps) {
    throw InputError("--hole-substeps needs --physics-version {} or later", kFirstVersionWithHoleSubsteps);
  }
}

// All but the grid.
Physics settle_physics(const PhysicsChoices& choices, const std::optional<Physics>& defaults, const TypeSet& present) {
  const char* missing = !choices.softening ? "--softening" : !choices.dt ? "--dt" : !choices.G ? "--G" : nullptr;
  if (missing && !defaults) throw InputError("{} is required: a file needs --softening, --dt and --G", missing);
  const Physics given = defaults.value_or(Physics{});
  Physics physics{.softening = choices.softening.value_or(given.softening),
                  .dt = choices.dt.value_or(given.dt),
                  .G = positive("--G", choices.G.value_or(given.G)),
                  .kernel = choices.kernel.value_or(given.kernel),
                  .accuracy = choices.accuracy.value_or(given.accuracy),
                  .external = choices.external.value_or(given.external),
                  .version = choices.version.value_or(given.version),
                  .substeps = choices.substeps.value_or(given.substeps),
                  .hole_substeps = choices.hole_substeps.value_or(present[kBlackHoleType] ? given.hole_substeps : 1),
                  .guards_dt = given.guards_dt && !choices.dt};
  if (!choices.version && (given.version < kOldestPhysicsVersion || given.version > kPhysicsVersion)) {
    throw InputError(
        "the input has physics version {}, which this program lacks: --physics-version {} continues it with other bits",
        given.version, kPhysicsVersion);
  }
  require_physics_version(physics.version);
  for (int type = 0; type < kTypes; ++type) {
    double& softening = physics.softening[type];
    if (!std::isfinite(softening) || softening < 0 || (present[type] && softening == 0)) {
      throw InputError("--softening must be positive and finite, and is {} for type {}", softening, type);
    }
    if (!present[type]) softening = 0;
  }
  if (physics.dt == 0 || !std::isfinite(physics.dt))
    throw InputError("--dt must be finite and not 0, and is {}", physics.dt);
  if (physics.substeps < 1 || physics.substeps > kMaxSubsteps) {
    throw InputError("--substeps must be from 1 to {}, not {}", kMaxSubsteps, physics.substeps);
  }
  check_hole_substeps(physics);
  if (physics.has_hole_substeps()) {
    physics.hole_recoil = choices.hole_recoil.value_or(given.hole_recoil);
  } else if (choices.hole_recoil == HoleRecoil::once) {
    throw InputError("--hole-recoil once needs --hole-substeps");
  }
  if (choices.backward) {
    if (!*choices.backward && choices.dt && *choices.dt < 0) throw InputError("--forward contradicts a negative --dt");
    physics.dt = std::copysign(physics.dt, *choices.backward ? -1 : 1);
  }
  if (!(physics.accuracy >= kFinestAccuracy && physics.accuracy <= kCoarsestAccuracy)) {
    throw InputError("--accuracy must be from {} to {}, not {}", kFinestAccuracy, kCoarsestAccuracy, physics.accuracy);
  }
  return physics;
}

void note_kept_version(const PhysicsChoices& choices, InitialConditions& initial) {
  if (choices.version || initial.physics.version == kPhysicsVersion) return;
  initial.notes.push_back(
      fmt::format("the input's physics version, {}, is kept; --physics-version {} gives the newest forces",
                  initial.physics.version, kPhysicsVersion));
}

// Nothing if a value is off the grid. With `restore` it undoes what SnapshotWriter did, and always gives particles.
std::optional<Particles> put_on_grid(const Batch& batch, const Grid& grid, bool restore) {
  Particles particles{.id = batch.id, .type = std::vector<uint8_t>(batch.size(), batch.type), .mass = batch.mass};
  particles.resize(batch.size());
  std::atomic<bool> fits = true;
  const auto settle = [&](std::optional<int64_t> rounded, size_t i, size_t column) {
    if (!rounded) fits = false;
    const uint64_t residual = restore && !batch.residual.empty() ? batch.residual[kResidualColumns * i + column] : 0;
    return static_cast<int64_t>(static_cast<uint64_t>(rounded.value_or(0)) + residual);
  };
  for_chunks(batch.size(), [&](Chunk chunk) {
    for (size_t i = chunk.begin; i < chunk.end; ++i) {
      for (int axis = 0; axis < 3; ++axis) {
        particles.position[axis][i] = settle(position_on_grid(grid, axis, batch.position[3 * i + axis]), i, axis);
        particles.velocity[axis][i] = settle(velocity_on_grid(grid, batch.velocity[3 * i + axis]), i, 3 + axis);
      }
    }
  });
  return fits || restore ? std::optional(std::move(particles)) : std::nullopt;
}

GridBasis basis_of(const Physics& physics) {
  GridBasis basis{std::abs(physics.dt), physics.G, external_fall_speed(physics)};
  std::ranges::copy(physics.softening, basis.end() - kTypes);
  return basis;
}

// Gives `physics` the grid of `before`, and returns true, if that grid suits it.
bool keep_grid(const Physics& before, const PhysicsChoices& choices, Physics& physics) {
  const auto near = [](double x, double y) { return x <= y * kGridKeptWithinFactor && y <= x * kGridKeptWithinFactor; };
  const GridBasis chosen_for = before.grid_basis.value_or(basis_of(before));
  if (choices.new_grid || !std::ranges::equal(chosen_for, basis_of(physics), near)) return false;
  const double unit = before.grid.position_unit;  // It may have been chosen to resolve a heap, with no margin.
  const bool gets_unresolved = smallest_softening(physics) < unit && unit <= smallest_softening(before);
  if (gets_unresolved && physics.version >= kFirstVersionThatResolvesHeaps) return false;
  physics.grid = before.grid;
  if (chosen_for != basis_of(physics)) physics.grid_basis = chosen_for;
  return true;
}

// Changes with any value in the batch.
uint64_t fingerprint(const Batch& batch) {
  const auto of = [](const auto& values) {
    return checksum({reinterpret_cast<const char*>(values.data()), values.size() * sizeof(values[0])});
  };
  return batch.type + of(batch.id) + 3 * of(batch.mass) + 5 * of(batch.position) + 7 * of(batch.velocity) +
         9 * of(batch.residual);
}

// What a first pass over a file finds.
struct Inspection {
  Survey survey;
  GalaxyCensus galaxies;
  uint64_t fingerprint = 0;
  bool unedited_export = false;
  std::vector<std::string> notes;
};

Inspection inspect(const ParticleSource& reader, const std::string& ic, const PhysicsChoices& choices,
                   const Physics& physics) {
  const std::optional<Provenance>& provenance = reader.header().provenance;
  Inspection found;
  DuplicateFinder duplicates;
  Tally restored;
  ZeroRowFinder zero_rows(reader.header().counts, physics);
  std::optional<std::string> unwritten;
  TypeSet remarked{};
  const auto add = [&](const Batch& batch) {
    found.survey.add(batch);
    found.fingerprint += fingerprint(batch);
    duplicates.add(batch.id);
    found.galaxies.add(batch.id);
    zero_rows.add(batch);
    if (provenance) restored += tally(*put_on_grid(batch, provenance->physics.grid, true));
  };
  reader.read(add, [&](const std::filesystem::path& file) {
    if (const auto rows = zero_rows.find(); rows && !unwritten) unwritten = fmt::format("{}: {}", file.string(), *rows);
    for (int type = 0; type < kTypes; ++type) {
      const std::optional<std::string> remark = zero_rows.remark(type);
      if (!remark || std::exchange(remarked[type], true)) continue;
      found.notes.push_back(
          fmt::format("{}: {}; if that is not meant, the table was only half written", file.string(), *remark));
    }
  });
  found.unedited_export = provenance && restored.state == provenance->digest;
  if (reader.header().is_unclosed && !found.unedited_export && !choices.accept_unclosed) {
    throw InputError(
        "{}: its writer has not closed {}, so values may be missing: wait for that program, or write the file again; "
        "pass --accept-unclosed if it is whole",
        ic, reader.header().files > 1 ? "all of its files" : "it");
  }
  if (const auto id = duplicates.find()) throw InputError("{}: duplicate particle ID {}: IDs must be unique", ic, *id);
  if (found.unedited_export || choices.accept_zero_rows) {
    found.notes.clear();
  } else if (unwritten) {
    throw InputError("{}, as in a table that was only half written; pass --accept-zero-rows if they are meant",
                     *unwritten);
  }
  return found;
}

void require_isolated(const std::string& ic, const SnapshotHeader& header, const InputExtent& extent, Survey& survey,
                      InitialConditions& initial) {
  if (const auto sign = sign_of_cosmology(header, initial.units, initial.physics, extent, survey.specimens())) {
    throw InputError(
        "{}: it is a cosmological snapshot ({}), and Driftwell has no expansion and no periodic box; pass "
        "--cosmological-as-isolated once you have made its coordinates and velocities physical",
        ic, *sign);
  }
  if (!may_be_cut_from_a_box(header, initial.units, extent)) return;
  initial.notes.push_back(fmt::format(
      "{} has the header of a cosmological snapshot, but its particles do not show that it is one, so it is "
      "taken as isolated; if it was cut from a box, add the Hubble flow to its velocities first",
      ic));
}

// The smallest softening that is finer than the grid, if two particles with such softenings share a point of the grid
// and either has mass. Points are compared by their checksums.
std::optional<double> unresolved_heap(const ParticleSource& reader, const Physics& physics) {
  if (smallest_softening(physics) >= physics.grid.position_unit) return std::nullopt;
  DuplicateFinder points;
  std::vector<uint64_t> massless;
  reader.read([&](const Batch& batch) {
    if (physics.softening[batch.type] >= physics.grid.position_unit) return;
    for (size_t i = 0; i < batch.size(); ++i) {
      GridVector position{};
      for (int axis = 0; axis < 3; ++axis)
        position[axis] = position_on_grid(physics.grid, axis, batch.position[3 * i + axis]).value_or(0);
      const uint64_t point = checksum({reinterpret_cast<const char*>(position.data()), sizeof position});
      batch.mass[i] > 0 ? points.add({&point, 1}) : massless.push_back(point);
    }
  });
  std::ranges::sort(massless);
  massless.erase(std::unique(massless.begin(), massless.end()), massless.end());
  points.add(massless);
  return points.find() ? std::optional(smallest_softening(physics)) : std::nullopt;
}

// Point masses usually get a grid that is coarser than their softening, for the sake of its range. But the potential of
// particles on one point depends on the softening alone, and no kernel is narrower than one unit of the grid.
Grid choose_grid_for_file(const ParticleSource& reader, const InputExtent& extent, Physics physics) {
  Grid& grid = physics.grid = choose_grid(extent, physics);
  if (physics.version < kFirstVersionThatResolvesHeaps) return grid;
  const std::optional<double> softening = unresolved_heap(reader, physics);
  if (!softening) return grid;
  grid.position_unit = std::ldexp(1.0, std::ilogb(*softening));
  for (int axis = 0; axis < 3; ++axis) {
    if (position_on_grid(grid, axis, extent.low[axis]) && position_on_grid(grid, axis, extent.high[axis])) continue;
    throw InputError(
        "some particles lie on one point, and no 64-bit grid can hold the input and resolve their softening of {:g}: "
        "use a wider --softening, or merge them",
        *softening);
  }
  return grid;
}

Particles load(const ParticleSource& reader, const Grid& grid, const std::string& ic) {
  Particles particles;
  reader.read([&](const Batch& batch) {
    const std::optional<Particles> part = put_on_grid(batch, grid, false);
    if (!part) throw InputError("{}: it changed while it was being read", ic);
    particles.append(*part);
  });
  return particles;
}

std::vector<Key> sample_keys(Survey& survey, const Grid& grid) {
  std::vector<Key> keys;
  for (const Survey::Specimen& specimen : survey.specimens()) {
    GridVector position{};
    for (int axis = 0; axis < 3; ++axis)
      position[axis] = position_on_grid(grid, axis, specimen.position[axis]).value_or(0);
    keys.push_back(key_of(position, specimen.id));
  }
  std::sort(keys.begin(), keys.end());
  return keys;
}

// A source that is one galaxy of an encounter gets its number there, whatever its IDs say.
InitialConditions open_source(const std::shared_ptr<const ParticleSource>& source, const std::string& ic,
                              const PhysicsChoices& choices, bool is_a_galaxy = false) {
  const ParticleSource& reader = *source;
  const SnapshotHeader& header = reader.header();
  const std::optional<Physics> exported = header.provenance ? std::optional(header.provenance->physics) : std::nullopt;
  const bool gas_accepted_before = exported && exported->softening[0] > 0;
  if (header.counts[0] > 0 && !choices.gas_as_collisionless && !gas_accepted_before) {
    throw InputError(
        "{}: it has {} gas particles, and Driftwell has gravity only; pass --gas-as-collisionless to take them so", ic,
        header.counts[0]);
  }
  TypeSet present{};
  for (int type = 0; type < kTypes; ++type) present[type] = header.counts[type] > 0;
  InitialConditions initial{.physics = settle_physics(choices, exported, present), .start_time = header.time};
  if (initial.physics.has_hole_substeps() && header.counts[kBlackHoleType] > kMaxBlackHoles) {
    throw InputError("{}: {}, and it has {}", ic, too_many_black_holes(), header.counts[kBlackHoleType]);
  }
  note_kept_version(choices, initial);
  if (!choices.ignore_units) {
    initial.units = settle_units(units_in(header), choices, initial.physics.G, initial.notes);
  }

  Inspection found = inspect(reader, ic, choices, initial.physics);
  initial.notes.insert(initial.notes.end(), found.notes.begin(), found.notes.end());
  InputExtent extent = found.survey.extent();
  if (!choices.cosmological_as_isolated) require_isolated(ic, header, extent, found.survey, initial);
  initial.box_size = box_size_of_input(extent, header.box_size, found.survey.specimens());
  const bool restore = found.unedited_export && keep_grid(*exported, choices, initial.physics);
  if (!restore) initial.physics.grid = choose_grid_for_file(reader, extent, initial.physics);
  // A run that has thrown particles far out must be able to go on. Its steps warn of the kicks that they lose.
  if (!found.unedited_export && initial.physics.version >= kFirstVersionThatResolvesWeakKicks &&
      initial.physics.grid != choices.recorded_grid) {
    if (const auto kick = unresolved_weak_kick(reader, found.survey.specimens(), extent, initial.physics)) {
      extent.weak_kick = *kick;
      initial.physics.grid = choose_grid_for_file(reader, extent, initial.physics);
    }
  }
  const bool is_large = extent.count > kMostParticlesForTrialForces;
  if (!restore && initial.physics.version >=
                      (is_large ? kFirstVersionThatSamplesCancelledKicks : kFirstVersionThatResolvesCancelledKicks)) {
    const std::optional<double> kick =
        is_large ? unresolved_cancelled_kick(reader, found.survey.specimens(), initial.physics)
                 : unresolved_cancelled_kick(load(reader, initial.physics.grid, ic), initial.physics);
    if (kick) {
      extent.cancelled_kick = *kick;
      initial.physics.grid = choose_grid_for_file(reader, extent, initial.physics);
    }
  }
  const Grid grid = initial.physics.grid;
  if (smallest_softening(initial.physics) < grid.position_unit) {
    initial.notes.push_back(
        fmt::format("the softening is finer than the position grid, so particles on one point get the potential of a "
                    "distance of {:.2g}",
                    grid.position_unit));
  }
  initial.doubt = header.doubt;
  if (header.doubt != Doubt::none) {
    initial.notes.push_back(
        fmt::format("{} is marked as a step that is not sound, as its attribute Driftwell/Doubt explains. What you "
                    "compute from it is no more sound, and is marked too",
                    ic));
  }
  if (exported && header.provenance->digest == Digest{}) {
    spdlog::info("{} holds a selection from a step, and is taken as it reads", ic);
  } else if (exported && !found.unedited_export) {
    spdlog::info("{} was edited after its export, and is taken as it now reads", ic);
  }
  initial.count = extent.count;
  if (!is_a_galaxy) initial.last_galaxy = found.galaxies.last_galaxy(ic, header, initial.notes);
  initial.sample = sample_keys(found.survey, grid);
  initial.read = [source, ic, grid, restore, expected = found.fingerprint](const InitialConditions::Sink& sink) {
    const InputError changed("{}: it changed while it was being read", ic);
    uint64_t seen = 0;
    source->read([&](const Batch& batch) {
      seen += fingerprint(batch);
      std::optional<Particles> particles = put_on_grid(batch, grid, restore);
      if (!particles) throw InputError(changed);
      sink(std::move(*particles));
    });
    if (seen != expected) throw InputError(changed);
  };
  return initial;
}

InitialConditions open_file(const std::string& ic, const PhysicsChoices& choices) {
  return open_source(std::make_shared<SnapshotReader>(ic, choices.masses_from), ic, choices);
}

// For a part of an input whose black holes are all in its other parts.
PhysicsChoices without_hole_substeps(PhysicsChoices choices) {
  choices.hole_substeps.reset();
  choices.hole_recoil.reset();
  return choices;
}

// The default step of a control run is that of its encounter, so it goes by the galaxies that are left out too.
Physics physics_for_default_step(const Model& model, const PhysicsChoices& choices, const Physics& own) {
  if (own.version < kFirstVersionWithTheEncountersStep) return own;
  Physics whole = model.defaults();
  whole.softening = model.softening_of_whole();
  TypeSet types = softened_types(whole);
  for (int type = 0; type < kTypes; ++type)
    types[type] = types[type] && choices.softening.value_or(whole.softening)[type] > 0;
  return settle_physics(choices, whole, types);
}

// Before this version, a galaxy's file was rounded to a grid that suited the file's own version and potentials.
constexpr uint32_t kFirstVersionWithOnePhysicsForFiles = 13;

// Each file is checked as if it were the whole input. The particles of all the galaxies then count as one file.
InitialConditions open_encounter_with_files(const std::string& ic, const ModelInUnits& model, PhysicsChoices choices) {
  if (!choices.softening || !choices.dt)
    throw InputError("an encounter with a galaxy from a file needs --softening and --dt");
  const Physics of_text = physics_named_in(model.text);
  choices.G = choices.G.value_or(of_text.G);
  const bool has_chosen_potentials = choices.external || KeyValues("model", model.text).has("external");
  if (!choices.external && !of_text.external.empty()) choices.external = of_text.external;
  if (const uint32_t version = choices.version.value_or(kPhysicsVersion);
      version >= kFirstVersionWithOnePhysicsForFiles) {
    choices.version = version;
    choices.external = choices.external.value_or(ExternalPotentials());
  }
  std::vector<std::string> notes = model.notes;
  const auto open_galaxy = [&](const std::string& file) {
    const auto converted = std::make_shared<ConvertedSnapshot>(file, model, choices, notes);
    const auto& provenance = converted->header().provenance;
    if (!has_chosen_potentials && provenance && !provenance->physics.external.empty()) {
      notes.push_back(fmt::format(
          "{} comes from a run in external potentials, and this encounter has none without --external", file));
    }
    const bool has_holes = converted->header().counts[kBlackHoleType] > 0;
    InitialConditions galaxy =
        open_source(converted, file, has_holes ? choices : without_hole_substeps(choices), /*is_a_galaxy=*/true);
    notes.insert(notes.end(), galaxy.notes.begin(), galaxy.notes.end());
    return galaxy;
  };
  const auto encounter = std::make_shared<EncounterWithFiles>(model.text, model.units,
                                                              choices.version.value_or(kPhysicsVersion), open_galaxy);
  if (encounter->has_black_holes() && encounter->header().counts[kBlackHoleType] == 0) {
    choices = without_hole_substeps(choices);
  }
  choices.gas_as_collisionless = true;
  InitialConditions initial = open_source(encounter, ic, choices);
  notes.insert(notes.end(), encounter->notes().begin(), encounter->notes().end());
  initial.notes.insert(initial.notes.begin(), notes.begin(), notes.end());
  return initial;
}

}  // namespace

void read_model(const Model& model, const Physics& physics, const InitialConditions::Sink& sink) {
  const size_t block_size = model.count() / model.blocks() + 1;
  const size_t blocks_a_task = std::max<size_t>(1, kChunkParticles / block_size);
  const size_t tasks = std::max<size_t>(1, InitialConditions::kChunkSize / (blocks_a_task * block_size));
  for (size_t first = 0; first < model.blocks(); first += tasks * blocks_a_task) {
    std::vector<Particles> parts(tasks);
    tbb::parallel_for(size_t{0}, tasks, [&](size_t task) {
      const size_t begin = first + task * blocks_a_task;
      parts[task].reserve(blocks_a_task * block_size);
      for (size_t block = begin; block < std::min(model.blocks(), begin + blocks_a_task); ++block) {
        model.generate(physics, block, parts[task]);
      }
    });
    Particles chunk;
    chunk.reserve(tasks * blocks_a_task * block_size);
    for (const Particles& part : parts) chunk.append(part);
    sink(std::move(chunk));
  }
}

InitialConditions open_stored_model(const std::string& text, const PhysicsChoices& choices) {
  const std::shared_ptr<const Model> model = Model::parse(text, choices.G);
  const TypeSet present = softened_types(model->defaults());
  const bool leaves_holes_out = model->softening_of_whole()[kBlackHoleType] > 0 && !present[kBlackHoleType];
  Physics physics =
      settle_physics(leaves_holes_out ? without_hole_substeps(choices) : choices, model->defaults(), present);
  if (!choices.dt) {
    const Physics whole = physics_for_default_step(*model, choices, physics);
    const ModelDefaults defaults = defaults_for(choices.version);
    const auto is_kept = [](double own, double given) { return own == 0 || own == given; };
    const bool is_since_0_8 = defaults == ModelDefaults::current || defaults == ModelDefaults::of_0_8;
    const bool is_since_0_7 = is_since_0_8 || defaults == ModelDefaults::of_0_7;
    const bool has_other_lengths =
        is_since_0_7 && !std::ranges::equal(model->softening_of_whole(), whole.softening, is_kept);
    double dt = model->time_step(smallest_softening(whole), defaults, whole.hole_substeps, has_other_lengths);
    if (is_since_0_7 && !model->is_benchmark()) dt = std::min(dt, model->external_time_step(whole));
    if (is_since_0_8 && !model->is_benchmark()) dt = model->tried_time_step(whole, dt);
    physics.dt = std::copysign(dt, physics.dt);
    physics.guards_dt = !model->is_benchmark() && defaults != ModelDefaults::before_0_6;
  }
  physics.grid = choose_grid(model->extent(), physics);
  InitialConditions initial{.physics = physics,
                            .box_size = box_size_of_input(model->extent()),
                            .last_galaxy = model->last_galaxy(),
                            .count = model->count(),
                            .notes = model->notes(),
                            .model = model,
                            .read = [model, physics](const auto& sink) { read_model(*model, physics, sink); }};
  model->check();
  return initial;
}

InitialConditions open_initial_conditions(const std::string& ic, const PhysicsChoices& choices) {
  const auto open_model = [&](const std::string& text) {
    const ModelInUnits model =
        settle_model_units(with_surroundings(with_newest_version(text, defaults_for(choices.version)),
                                             choices.external.value_or(ExternalPotentials()), !choices.softening),
                           choices);
    if (EncounterWithFiles::is_named_by(model.text)) return open_encounter_with_files(ic, model, choices);
    InitialConditions initial = open_stored_model(model.text, choices);
    initial.units = model.units;
    if (!has_physical_defaults(text) && !initial.physics.external.empty()) {
      initial.notes.emplace_back(
          "this model's velocities take no account of --external; `galaxy` is in equilibrium with it");
    }
    initial.notes.insert(initial.notes.end(), model.notes.begin(), model.notes.end());
    return initial;
  };
  if (const std::optional<std::string> encounter = read_encounter_file(ic)) return open_model(*encounter);
  std::error_code ignored;
  if (is_model(ic) && std::filesystem::exists(ic, ignored) && !std::filesystem::is_directory(ic, ignored)) {
    throw InputError("{0} is both a file and a built-in model: write ./{0} for the file, or {1} for the model", ic,
                     ic.find(':') == std::string::npos ? ic + ":" : "move the file away");
  }
  const bool meant_as_model =
      ic.find(':') != std::string::npos && ic.find('/') > ic.find(':') && !std::filesystem::exists(ic, ignored);
  return is_model(ic) || meant_as_model ? open_model(ic) : open_file(ic, choices);
}

std::optional<InitialConditions> continue_on_grid(InitialConditions step, const PhysicsChoices& choices) {
  const Physics before = step.physics;
  step.physics = settle_physics(choices, before, softened_types(before));
  note_kept_version(choices, step);
  step.units =
      settle_units({step.units, {.length = true, .mass = true, .velocity = true}}, choices, step.physics.G, step.notes);
  return keep_grid(before, choices, step.physics) ? std::optional(std::move(step)) : std::nullopt;
}

ExportedPart read_exported_part(const std::filesystem::path& path) {
  const std::unique_ptr<SnapshotFile> file = open_gadget_hdf5(path);
  if (!file || !file->header().provenance || !file->header().totals || !file->header().units) {
    throw DataError("it is not a snapshot that Driftwell wrote");
  }
  ExportedPart part{file->header()};
  Batch batch;
  for (uint64_t first = 0; read_next_batch(*file, first, batch);) {
    part.tally += tally(*put_on_grid(batch, part.header.provenance->physics.grid, true));
  }
  return part;
}

}  // namespace driftwell
