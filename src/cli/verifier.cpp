#include "cli/verifier.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <map>

#include "cli/scratch_folder.h"
#include "dynamics/serial_run.h"
#include "formats/initial_conditions.h"
#include "formats/snapshot_writer.h"
#include "platform/files.h"
#include "platform/proto_json.h"
#include "query/digests/run_record.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr std::chrono::seconds kProgressEvery(10);

// Steps with one physics. A branch begins another.
struct Stretch {
  uint64_t first_step = 0;
  std::string model;
  Physics physics;
  std::string digest_on_old_grid;  // Empty unless the grid changes here.
};

struct Record {
  std::string name;
  std::vector<Stretch> stretches;
  std::map<uint64_t, std::string> digests;
};

Record read_record(const std::string& path) try {
  const Json json = Json::parse(read_file(path));
  if (json.at("format") != kRecordFormat) throw InputError("{} is a record of another format", path);
  Record record{.name = json.at("name")};
  for (const Json& stretch : json.at("stretches")) {
    const auto physics = from_json<pb::Physics>(stretch.at("physics").dump());
    require_physics_version(physics.version());
    record.stretches.push_back({.first_step = stretch.at("first_step"),
                                .model = stretch.at("model").is_null() ? "" : stretch.at("model"),
                                .physics = from_wire(physics),
                                .digest_on_old_grid = stretch.value("digest_on_old_grid", "")});
  }
  for (const Json& entry : json.at("digests")) {
    if (!entry.at(1).is_null()) record.digests[entry.at(0)] = entry.at(1);
  }
  if (record.stretches.empty() || record.digests.empty()) throw InputError("{} lists no step", path);
  if (record.digests.begin()->first < record.stretches.front().first_step)
    throw DataError("it lists a step before its first");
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

// With these, an input is put on the grid that the pool chose for it.
PhysicsChoices choices_of(const Physics& physics) {
  return {.softening = physics.softening,
          .dt = physics.dt,
          .substeps = physics.substeps,
          .G = physics.G,
          .kernel = physics.kernel,
          .accuracy = physics.accuracy,
          .version = physics.version,
          .external = physics.external,
          .gas_as_collisionless = true};
}

Particles load(const InitialConditions& initial) {
  Particles particles;
  particles.reserve(initial.count);
  initial.read([&](const Particles& chunk) { particles.append(chunk); });
  return particles;
}

struct State {
  uint64_t step = 0;
  Particles particles;
};

State find_start(const Record& record, const std::string& given) {
  const Stretch& first = record.stretches.front();
  if (given.empty() && first.model.empty()) {
    throw InputError("this run did not start from a built-in model: give its input, or an export, with --ic");
  }
  if (given.empty()) return {0, load(open_stored_model(first.model, choices_of(first.physics)))};

  // An export is restored exactly when it is opened with the physics of its own stretch.
  for (const Stretch& stretch : record.stretches) {
    Particles particles = load(open_initial_conditions(given, choices_of(stretch.physics)));
    const std::string digest = tally(particles).state.hex();
    for (const auto& [step, listed] : record.digests) {
      if (listed == digest) return {step, std::move(particles)};
    }
  }
  throw InputError("{} is none of the steps that the record lists; a record made with --every 1 lists them all", given);
}

class Verifier {
 public:
  Verifier(const Record& record, const VerifyOptions& options, State start)
      : record_(record), options_(options), state_(std::move(start)), agreed_(state_.step) {}

  // Returns the number of digests that were compared.
  uint64_t go_to(uint64_t goal) {
    if (state_.step == record_.stretches.front().first_step) change_grids_here();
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
    if (!(stretch.physics.grid == stretch_at(record_, state_.step).physics.grid)) {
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
    for (size_t i = 1; i < record_.stretches.size(); ++i) {
      const Stretch& stretch = record_.stretches[i];
      if (stretch.first_step != state_.step || stretch.digest_on_old_grid.empty()) continue;
      const std::string digest = tally(state_.particles).state.hex();
      if (record_.digests.contains(state_.step) && digest == record_.digests.at(state_.step)) return;
      require_equal(digest, stretch.digest_on_old_grid);
      const ScratchFolder scratch(options_.scratch);
      const std::filesystem::path file = scratch.path() / "step.hdf5";
      SnapshotWriter writer(file, {.physics = record_.stretches[i - 1].physics, .step = {state_.step}});
      writer.append(state_.particles);
      writer.finish();
      state_.particles = load(open_initial_conditions(file, choices_of(stretch.physics)));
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
  const uint64_t goal = options.to.value_or(record.digests.rbegin()->first);
  if (!record.digests.contains(goal)) throw InputError("the record lists no digest for step {}", goal);
  State start = find_start(record, options.ic);
  const uint64_t first = start.step;
  const uint64_t compared = Verifier(record, options, std::move(start)).go_to(goal);
  return fmt::format("Run {} is verified from step {} to step {}: all {} digests agree.", record.name, first, goal,
                     compared);
}

}  // namespace driftwell
