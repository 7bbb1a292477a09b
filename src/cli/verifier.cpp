#include "cli/verifier.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <map>

#include "cli/scratch_folder.h"
#include "dynamics/serial_run.h"
#include "formats/encounter_file.h"
#include "formats/initial_conditions.h"
#include "formats/provenance.h"
#include "formats/snapshot_writer.h"
#include "platform/files.h"
#include "platform/proto_json.h"
#include "query/digests/run_record.h"
#include "query/records.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr std::chrono::seconds kProgressEvery(10);

// Steps with one physics. A branch begins another.
struct Stretch {
  uint64_t first_step = 0;
  double time = 0;  // Of that step.
  std::string model;
  Physics physics;
  Units units;
  std::string digest_on_old_grid;  // Empty unless the grid changes here.

  bool is_time_of(uint64_t step, double other) const {
    const double since = physics.time_since_start(step - first_step);
    // The pool counts from an earlier step, and so rounds differently.
    return std::abs(time + since - other) <= 1e-6 * std::abs(physics.dt) + 1e-12 * (std::abs(time) + std::abs(since));
  }
};

struct Record {
  std::string name;
  uint64_t count = 0;
  Units units;
  std::vector<Stretch> stretches;
  std::map<uint64_t, std::string> digests;
};

void check_sequence(const Stretch& before, const Stretch& next) {
  if (next.first_step < before.first_step || !before.is_time_of(next.first_step, next.time)) {
    throw DataError("the stretch from step {} does not follow from the one before", next.first_step);
  }
  if (next.digest_on_old_grid.empty() && next.physics.grid != before.physics.grid) {
    throw DataError("the grid changes at step {}, with no digest on the old grid", next.first_step);
  }
}

// No digest depends on the units, but they fix the value of G.
void check_units(const Units& units, const Physics& physics) {
  if (physics.version < kFirstVersionWithTrueUnits || units.agree_with(physics.G)) return;
  throw DataError("the run has G = {:g}, but in the record's units it would be {:g}", physics.G, units.G());
}

Units read_units(const Json& units) { return {units.at("length_cm"), units.at("mass_g"), units.at("velocity_cm_s")}; }

Record read_record(const std::string& path) try {
  const Json json = Json::parse(read_file(path));
  if (json.at("format") != kRecordFormat) throw InputError("{} is a record of another format", path);
  Record record{.name = json.at("name"), .count = json.at("n"), .units = read_units(json.at("units"))};
  for (const Json& stretch : json.at("stretches")) {
    const auto physics = from_json<pb::Physics>(stretch.at("physics").dump());
    require_physics_version(physics.version());
    if (stretch.contains("units")) check_units(read_units(stretch.at("units")), from_wire(physics));
    record.stretches.push_back({.first_step = stretch.at("first_step"),
                                .time = stretch.at("time"),
                                .model = stretch.at("model").is_null() ? "" : stretch.at("model"),
                                .physics = from_wire(physics),
                                .units = stretch.contains("units") ? read_units(stretch.at("units")) : record.units,
                                .digest_on_old_grid = stretch.value("digest_on_old_grid", "")});
  }
  for (const Json& entry : json.at("digests")) {
    if (entry.at(1).is_null()) continue;
    const std::string digest = entry.at(1);
    if (record.digests.emplace(entry.at(0), digest).first->second != digest) {
      throw DataError("it has two digests for step {}", entry.at(0).dump());
    }
  }
  for (const char* field : kDoubtFields) {
    if (json.contains(field)) spdlog::warn("the record says: {}", json.at(field).at("why").get<std::string>());
  }
  if (record.stretches.empty() || record.digests.empty()) throw InputError("{} lists no step", path);
  if (record.digests.begin()->first < record.stretches.front().first_step)
    throw DataError("it lists a step before its first");
  for (size_t i = 1; i < record.stretches.size(); ++i) check_sequence(record.stretches[i - 1], record.stretches[i]);
  return record;
} catch (const Json::exception& error) {
  throw InputError("{} is not a record from `driftwell record`: {}", path, error.what());
} catch (const DataError& error) {
  throw InputError("{} is damaged: {}", path, error.what());
}

// The stretch whose physics leads from this step to the next.
const Stretch& stretch_at(const Record& record, uint64_t step) {
  const auto has_begun = [&](const Stretch& stretch) { return stretch.first_step <= step; };
  return *std::find_if(record.stretches.rbegin(), record.stretches.rend(), has_begun);
}

// With these, an input is put on the grid that the pool chose for it. The digests tell whether it is the
// true one, so it is not refused for anything that a flag or an earlier release would have accepted.
PhysicsChoices choices_of(const Physics& physics, bool new_grid = false, MassSource masses = MassSource::particles) {
  return {.softening = physics.softening,
          .dt = physics.dt,
          .substeps = physics.substeps,
          .hole_substeps = physics.hole_substeps,
          .hole_recoil = physics.hole_recoil,
          .G = physics.G,
          .kernel = physics.kernel,
          .accuracy = physics.accuracy,
          .version = physics.version,
          .external = physics.external,
          .gas_as_collisionless = true,
          .cosmological_as_isolated = true,
          .accept_zero_rows = true,
          .accept_unclosed = true,
          .masses_from = masses,
          .ignore_units = true,
          .new_grid = new_grid,
          .recorded_grid = physics.grid};
}

// The ways in which a run may have opened its input. An export is restored exactly with the physics of its own stretch.
// But the run may also have begun from an export with --new-grid, or from a file with --masses-from header. And the
// particles of an encounter depend on the flags for units and softenings, of which only the result is on record.
std::vector<PhysicsChoices> ways_to_open(const Stretch& stretch, bool is_first, bool is_file) {
  std::vector ways{choices_of(stretch.physics)};
  if (!is_first) return ways;
  ways.push_back(choices_of(stretch.physics, true));
  ways.push_back(choices_of(stretch.physics, true, MassSource::header));
  if (is_file) return ways;
  ways.push_back(ways.front());
  ways.back().softening.reset();
  for (PhysicsChoices way : std::vector(ways)) {
    way.unit_velocity_cm_s = stretch.units.velocity_cm_s;
    ways.push_back(way);
    way.unit_length_cm = stretch.units.length_cm;
    way.unit_mass_g = stretch.units.mass_g;
    ways.push_back(way);
  }
  return ways;
}

Particles load(const InitialConditions& initial) {
  Particles particles;
  particles.reserve(initial.count);
  initial.read([&](const Particles& chunk) { particles.append(chunk); });
  return particles;
}

struct State {
  uint64_t step = 0;
  size_t stretch = 0;  // The particles are on this stretch's grid.
  Particles particles;
};

// A digest covers the integers and not the grid, so the same digest on another grid is another state.
Particles load_on_grid_of(const Stretch& stretch, const InitialConditions& initial) {
  if (initial.physics.grid != stretch.physics.grid) {
    throw DataError("step {} differs: it gets another grid here than in the record", stretch.first_step);
  }
  return load(initial);
}

// Where in this stretch the record has that state, which is on the stretch's grid. Its last step is also the first of
// the next stretch, and is listed with that one.
std::optional<State> find_state(const Record& record, size_t index, const std::string& digest, double time) {
  const Stretch& stretch = record.stretches[index];
  for (const auto& [step, listed] : record.digests) {
    if (listed == digest && &stretch_at(record, step) == &stretch && stretch.is_time_of(step, time))
      return State{step, index};
  }
  for (size_t later = index + 1; later < record.stretches.size(); ++later) {
    const Stretch& next = record.stretches[later];
    if (next.first_step != record.stretches[index + 1].first_step || !next.is_time_of(next.first_step, time)) break;
    if (next.digest_on_old_grid == digest) return State{next.first_step, index};
    if (!next.digest_on_old_grid.empty()) break;
    const auto listed = record.digests.find(next.first_step);
    if (listed != record.digests.end() && listed->second == digest && &stretch_at(record, next.first_step) == &next)
      return State{next.first_step, later};
  }
  return std::nullopt;
}

State start_from_model(const Stretch& first) {
  if (first.model.empty()) {
    throw InputError("this run did not start from a built-in model: give its input, or an export, with --ic");
  }
  if (first.first_step != 0 || first.time != 0)
    throw DataError("the record's model does not begin at step 0 and time 0");
  return {.particles = load_on_grid_of(first, open_stored_model(first.model, choices_of(first.physics)))};
}

State start_from_file(const Record& record, const std::string& file) {
  // The record may not list the run's first step. The digests of later steps then tell whether this is the true input.
  const Stretch& first = record.stretches.front();
  std::optional<State> unlisted_input;
  std::optional<InputError> refusal;
  bool was_read = false;
  const bool is_file = !is_model(file) && !read_encounter_file(file);
  for (size_t index = 0; index < record.stretches.size(); ++index) {
    const Physics& physics = record.stretches[index].physics;
    for (const PhysicsChoices& way : ways_to_open(record.stretches[index], index == 0, is_file)) {
      try {
        const InitialConditions initial = open_initial_conditions(file, way);
        was_read = true;
        if (initial.physics.grid != physics.grid) continue;
        Particles particles = load(initial);
        if (const auto found = find_state(record, index, tally(particles).state.hex(), initial.start_time)) {
          return {found->step, found->stretch, std::move(particles)};
        }
        if (index == 0 && !unlisted_input && first.first_step < record.digests.begin()->first &&
            first.is_time_of(first.first_step, initial.start_time)) {
          unlisted_input = State{first.first_step, 0, std::move(particles)};
        }
      } catch (const InputError& error) {
        if (!refusal) refusal = error;  // It may suit the physics of another stretch.
      }
    }
  }
  if (unlisted_input) return std::move(*unlisted_input);
  if (!was_read) throw InputError(*refusal);
  throw InputError("{} is none of the steps that the record lists; a record made with --every 1 lists them all", file);
}

class Verifier {
 public:
  Verifier(const Record& record, const VerifyOptions& options, State start)
      : record_(record), options_(options), state_(std::move(start)), agreed_(state_.step) {}

  // Returns the number of digests that were compared.
  uint64_t go_to(uint64_t goal) {
    change_grids_here();
    compare(tally(state_.particles));
    while (state_.step < goal) go_forward(goal);
    while (state_.step > goal) go_backward(goal);
    return compared_;
  }

 private:
  // Both go as far as one physics lasts.
  void go_forward(uint64_t goal) {
    for (const Stretch& stretch : record_.stretches) {
      if (stretch.first_step > state_.step) goal = std::min(goal, stretch.first_step);
    }
    take_steps(stretch_at(record_, state_.step).physics, goal);
    change_grids_here();
    compare(tally(state_.particles));
  }

  void go_backward(uint64_t goal) {
    const Stretch& stretch = stretch_at(record_, state_.step - 1);
    const auto changes_grid_here = [&](const Stretch& next) {
      return next.first_step == state_.step && !next.digest_on_old_grid.empty();
    };
    if (std::ranges::any_of(record_.stretches, changes_grid_here)) {
      throw InputError("the grid changed at step {}, which cannot be undone: check the steps before it going forward",
                       state_.step);
    }
    Physics physics = stretch.physics;
    physics.dt = -physics.dt;
    take_steps(physics, std::max(goal, stretch.first_step));
    compare(tally(state_.particles));
  }

  // Compares all but the last.
  void take_steps(const Physics& physics, uint64_t goal) {
    SerialRun run(physics, std::move(state_.particles));
    while (state_.step != goal) {
      Tally reached;
      for (uint32_t substep = 0; substep < physics.substeps; ++substep) {
        run.drift();
        run.compute_forces();
        reached = run.kick_and_drift().tally;
      }
      state_.step = goal > state_.step ? state_.step + 1 : state_.step - 1;
      if (state_.step != goal) compare(reached);
    }
    state_.particles = run.particles();
  }

  // The pool changes a grid by exporting the step and reading it again, so this does the same.
  void change_grids_here() {
    for (size_t i = state_.stretch + 1; i < record_.stretches.size(); ++i) {
      const Stretch& stretch = record_.stretches[i];
      if (stretch.first_step != state_.step || stretch.digest_on_old_grid.empty()) continue;
      require_equal(tally(state_.particles).state.hex(), stretch.digest_on_old_grid);
      const ScratchFolder scratch(options_.scratch);
      const std::filesystem::path file = scratch.path() / "step.hdf5";
      SnapshotWriter writer(file, {.physics = record_.stretches[i - 1].physics, .step = {state_.step}});
      writer.append(state_.particles);
      writer.finish();
      state_.particles =
          load_on_grid_of(stretch, open_initial_conditions(file, choices_of(stretch.physics, /*new_grid=*/true)));
      state_.stretch = i;
    }
  }

  void compare(const Tally& computed) {
    const auto listed = record_.digests.find(state_.step);
    if (listed != record_.digests.end()) {
      require_equal(computed.state.hex(), listed->second);
      agreed_ = state_.step;
      ++compared_;
    }
    if (const auto now = std::chrono::steady_clock::now(); now - reported_ > kProgressEvery) {
      reported_ = now;
      spdlog::info("at step {}; {} digests agree so far", state_.step, compared_);
    }
  }

  void require_equal(const std::string& computed, const std::string& listed) const {
    if (computed == listed) return;
    throw DataError("step {} differs: it has the digest {} here, and {} in the record{}", state_.step, computed, listed,
                    compared_ > 0 ? fmt::format(". Step {} still agreed", agreed_) : "");
  }

  const Record& record_;
  const VerifyOptions& options_;
  State state_;
  uint64_t agreed_;
  uint64_t compared_ = 0;
  std::chrono::steady_clock::time_point reported_ = std::chrono::steady_clock::now();
};

}  // namespace

std::string verify_record(const VerifyOptions& options) {
  const Record record = read_record(options.record);
  check_units(record.units, record.stretches.back().physics);
  const uint64_t goal = options.to.value_or(record.digests.rbegin()->first);
  if (!record.digests.contains(goal)) throw InputError("the record lists no digest for step {}", goal);
  State start = options.ic.empty() ? start_from_model(record.stretches.front()) : start_from_file(record, options.ic);
  if (start.particles.size() != record.count) {
    throw DataError("the run has {} particles here, and {} in the record", start.particles.size(), record.count);
  }
  const uint64_t first = start.step;
  const uint64_t compared = Verifier(record, options, std::move(start)).go_to(goal);
  return fmt::format("Run {} is verified from step {} to step {}: all {} digests agree.", record.name, first, goal,
                     compared);
}

}  // namespace driftwell
