// What a built-in model is made of. Model turns a recipe into blocks of particles.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "dynamics/component.h"
#include "world/external_potential.h"

namespace driftwell {

// The gravitational constant in kiloparsecs, 1e10 solar masses and km/s, as GADGET has it.
constexpr double kGadgetG = 43007.1;

constexpr double kMaxModelParticles = 1e12;  // Their numbers fit below the galaxy's label in an ID.

// GADGET's particle types.
constexpr uint8_t kHaloType = 1;
constexpr uint8_t kDiscType = 2;
constexpr uint8_t kBulgeType = 3;
constexpr uint8_t kCompanionType = 4;  // For a component that is too fine to share its usual type's softening.

// A galaxy of an encounter whose particles come from elsewhere.
struct ImportedGalaxy {
  Profile profile;
  bool has_halo = true;
};
using ImportedGalaxies = std::map<uint64_t, ImportedGalaxy>;  // By their numbers.

struct Recipe {
  struct Part {
    Profile profile;
    Placement placement;
    uint8_t type = 0;
    uint64_t count = 0;
    uint64_t galaxy = 0;       // The label in the particles' IDs (galaxy_ids.h). A galaxy's parts follow one another.
    bool is_left_out = false;  // It has no particles, but keeps its IDs, so that those of other parts do not change.
    bool is_held = false;      // It is in equilibrium with the external potentials.
  };

  double softening_of(uint8_t type) const { return own_softenings[type] > 0 ? own_softenings[type] : softening; }

  std::vector<Part> parts;
  double size = 0;  // As in InputExtent.
  double softening = 0;
  std::array<double, kTypes> own_softenings{};  // 0 for a type that has that one.
  // The default time step, for a run whose smallest softening is this. The flag says that its other lengths are not the
  // model's.
  std::function<double(double softening, uint32_t hole_substeps, bool has_other_lengths)> time_step;
  // The benchmark's step, scaled to this model. Before release 0.6 it was the default of the spheres too.
  std::optional<double> benchmark_step;
  bool is_benchmark = false;
  ExternalPotentials external;  // Those for which it was made.
  DriftCure drift_cure = DriftCure::none;
  // Does the checks that are too slow to repeat whenever the model's text is read. Throws InputError. May be empty.
  std::function<void()> check;
  std::vector<std::string> notes;          // For the user who starts the run.
  std::map<uint64_t, Placement> imported;  // Where those galaxies are to be, unless they are left out.
};

}  // namespace driftwell
