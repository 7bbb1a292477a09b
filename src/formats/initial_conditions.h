// Step 0 of a simulation, from a built-in model or from any supported file, checked and placed on its grid.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "dynamics/model.h"
#include "formats/doubt.h"
#include "formats/mass_source.h"
#include "formats/units.h"
#include "world/curve.h"
#include "world/physics.h"

namespace driftwell {

// What the user asked for. Models and Driftwell's own snapshots supply whatever is left out.
struct PhysicsChoices {
  std::optional<std::array<double, kTypes>> softening;
  std::optional<double> dt;
  std::optional<bool> backward;  // Sets the sign of the time step, whether that was given or is the input's own.
  std::optional<uint32_t> substeps;
  std::optional<uint32_t> hole_substeps;
  std::optional<HoleRecoil> hole_recoil;
  std::optional<double> G;
  std::optional<Kernel> kernel;
  std::optional<double> accuracy;
  std::optional<uint32_t> version;
  std::optional<ExternalPotentials> external;  // These replace the input's own, and may be empty.
  std::optional<double> unit_length_cm;
  std::optional<double> unit_mass_g;
  std::optional<double> unit_velocity_cm_s;
  bool gas_as_collisionless = false;
  bool cosmological_as_isolated = false;
  bool accept_zero_rows = false;
  bool accept_unclosed = false;
  MassSource masses_from = MassSource::both;
  bool ignore_units = false;  // For a caller that only computes steps from a file, since no step depends on them.
  bool new_grid = false;      // Choose the grid again, even where an export's own would be kept.
  // The grid that a run is known to have had. The first program with physics version 6 did not look for weak kicks, so
  // a file that gets this grid without that check keeps it.
  std::optional<Grid> recorded_grid;

  bool operator==(const PhysicsChoices&) const = default;
};

struct InitialConditions {
  using Sink = std::function<void(Particles chunk)>;
  static constexpr size_t kChunkSize = size_t{1} << 18;

  Physics physics;  // With its grid.
  double start_time = 0;
  Units units;
  double box_size = 0;       // See box_size.h.
  uint64_t last_galaxy = 0;  // See galaxy_numbers.h.
  uint64_t count = 0;
  Doubt doubt = Doubt::none;
  std::vector<std::string> notes;  // To be shown to the user once all the input has been accepted.

  // Null for a file.
  std::shared_ptr<const Model> model;
  // For a file: the keys of up to 65,536 particles drawn evenly from all, rising. Their quantiles are good first cuts.
  std::vector<Key> sample;

  // Gives every particle once, in chunks of about kChunkSize at most. May be called again. Throws InputError if a file
  // has changed since it was opened.
  std::function<void(const Sink&)> read;
};

// Gives all of a model's particles, as InitialConditions::read does.
void read_model(const Model& model, const Physics& physics, const InitialConditions::Sink& sink);

// Reads a file through, with bounded memory, and throws InputError for whatever is wrong with it or with the choices.
InitialConditions open_initial_conditions(const std::string& ic, const PhysicsChoices& choices);

// The same for the text of a model as a run has stored it, which may be of an older version (dynamics/model.h).
// It leaves the units out, since the run has stored those too.
InitialConditions open_stored_model(const std::string& text, const PhysicsChoices& choices);

// `step` with the choices applied, as if it had been exported and opened again. Nothing if they call for another grid,
// so that its particles would change. Throws InputError.
std::optional<InitialConditions> continue_on_grid(InitialConditions step, const PhysicsChoices& choices);

}  // namespace driftwell
