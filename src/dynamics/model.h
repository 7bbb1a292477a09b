// Built-in initial conditions. Each particle comes from a counter-based generator, so any server can make any of
// them. They come in blocks that are compact in space, so that each server can make just those that lie near it.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "dynamics/external_step.h"
#include "dynamics/recipe.h"
#include "world/physics.h"

namespace driftwell {

// Whether `ic` names a model, such as "merger:n=2e6,seed=1", and not a file.
bool is_model(const std::string& ic);

// The models' defaults differ between releases. Whoever asks for an older physics version wants the bits of an older
// program, and so gets that program's defaults too.
enum class ModelDefaults : uint8_t { current, of_0_8, of_0_7, of_0_6, before_0_6 };
ModelDefaults defaults_for(std::optional<uint32_t> asked_physics_version);

// Whether the model's defaults are those of a real galaxy. Its keys `unit_length` and `unit_mass` then convert them.
bool has_physical_defaults(const std::string& ic);

// No more types of particle than this come from `ic`, which may be any text. Unlike Model::parse, this is cheap.
size_t most_types_in(const std::string& ic);

// Adds "key=value" to a model's text.
std::string with_entry(const std::string& ic, const std::string& entry);

// A model's text that names no version means the first version, because that is how older runs have stored it. This
// adds the newest version to such a text, as a user means it for a new run. Throws InputError.
std::string with_newest_version(const std::string& ic, ModelDefaults defaults = ModelDefaults::current);

// Adds to a new run's text what the model must know of the run's physics: its external potentials, and whether the
// softenings are the model's own. The text's own keys win, and older versions need neither. Throws InputError.
std::string with_surroundings(const std::string& ic, const ExternalPotentials& external, bool has_own_softenings);

// The G and the external potentials of a `galaxy` or an `encounter`. Unlike Model::parse, this needs none of its files.
Physics physics_named_in(const std::string& ic);

// Whether a stored model's text is that of the benchmark, and `dt` its default step, which is too long for science.
bool is_benchmarks_step(const std::string& ic, double dt);

class Model {
 public:
  // Velocities are in equilibrium for the model's parameter G, which defaults to this `G` and then to GADGET's.
  // This takes milliseconds. Throws InputError.
  static std::unique_ptr<Model> parse(const std::string& ic, std::optional<double> G = std::nullopt,
                                      const ImportedGalaxies& imported = {});

  // Throws InputError if the model has no equilibrium, as `generate` then would too. Call it before a run is submitted.
  // It takes a few tenths of a second for each galaxy, and `generate` reuses the work.
  void check() const;

  // Text from which `parse` alone makes this same model.
  const std::string& name() const { return name_; }
  // What the user should know before the run starts, such as the orbit to expect.
  const std::vector<std::string>& notes() const { return notes_; }
  // Where the imported galaxies go. The rest of this class leaves them out.
  const std::map<uint64_t, Placement>& imported() const { return imported_; }
  uint64_t count() const { return extent_.count; }
  const std::array<uint64_t, kTypes>& type_counts() const { return type_counts_; }
  // The highest number of a galaxy in its IDs (galaxy_ids.h), or 0 if they carry none.
  uint64_t last_galaxy() const { return last_galaxy_; }
  const InputExtent& extent() const { return extent_; }
  // The softening, dt, G and external potentials that suit the model. Has no grid.
  const Physics& defaults() const { return defaults_; }
  // The default softenings with the galaxies that `alone` leaves out. 0 for a type that none of them has.
  const std::array<double, kTypes>& softening_of_whole() const { return softening_of_whole_; }
  // The default dt for a run whose smallest softening is this, if it has no external potentials. The flag is
  // that of Recipe::time_step.
  double time_step(double softening, ModelDefaults defaults, uint32_t hole_substeps = 1,
                   bool has_other_lengths = false) const;
  // The longest dt that the run's external potentials allow. Infinite if there are none.
  double external_time_step(const Physics& physics) const;
  // That step, shortened until trial orbits in those potentials keep their energy.
  double tried_time_step(const Physics& physics, double step) const;
  // With those defaults, and the grid that goes with them.
  Physics physics(ModelDefaults defaults = ModelDefaults::current) const;
  // Its particles and its time step never change, even where that step is too coarse.
  bool is_benchmark() const { return is_benchmark_; }

  // Every particle is in exactly one block. There are at most about 300,000, of near-equal size.
  size_t blocks() const { return first_blocks_.back(); }
  // A point within the block. Cheap.
  GridVector landmark(const Grid& grid, size_t block) const;
  // Appends the block's particles. May be called from several threads.
  void generate(const Physics& physics, size_t block, Particles& out) const;

 private:
  void assemble(Recipe recipe, uint64_t seed);
  size_t component_of(size_t block) const;

  std::string name_;
  std::vector<std::string> notes_;
  std::map<uint64_t, Placement> imported_;
  std::array<uint64_t, kTypes> type_counts_{};
  uint64_t last_galaxy_ = 0;
  InputExtent extent_;
  Physics defaults_;
  std::array<double, kTypes> softening_of_whole_{};
  double smallest_softening_ = INFINITY;
  decltype(Recipe::time_step) time_step_;
  std::vector<ExtendedBody> bodies_;  // With those that are left out.
  std::optional<double> benchmark_step_;
  bool is_benchmark_ = false;
  std::function<void()> check_;
  std::vector<Component> components_;
  std::vector<size_t> first_blocks_{0};  // One for each component, and then the total.
};

}  // namespace driftwell
