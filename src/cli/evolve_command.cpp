// `driftwell evolve`: the steps of a run in one process, with nothing stored but the snapshots asked for.
#include <tbb/global_control.h>
#include <tbb/info.h>
#include <tbb/task_arena.h>

#include <cmath>
#include <filesystem>

#include "cli/commands.h"
#include "cli/flags.h"
#include "cli/physics_options.h"
#include "cli/step_printer.h"
#include "cluster/catalog/accuracy_marks.h"
#include "dynamics/serial_run.h"
#include "formats/snapshot_writer.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Clock = StepPrinter::Clock;

constexpr const char* kNoOutput = "/dev/null";
// An end time this close to a step's time means that step, so that rounding in the division does not add another.
constexpr double kEndToleranceInSteps = 1e-6;

struct EvolveOptions {
  PhysicsOptions physics;
  std::optional<uint64_t> steps;
  std::optional<double> end_time;
  uint64_t snapshot_every = 0;
  std::string out;
  uint64_t particles_per_file = 0;
  int threads = tbb::info::default_concurrency();
  bool forces = false;
  bool json = false;
};

Particles load(const InitialConditions& initial) {
  Particles particles;
  try {
    particles.reserve(initial.count);
  } catch (const std::bad_alloc&) {
    throw InputError("{} particles do not fit in this machine's memory", initial.count);
  }
  initial.read([&](const Particles& chunk) { particles.append(chunk); });
  return particles;
}

pb::Commit take_step(SerialRun& run, const Physics& physics, uint64_t step) {
  pb::Commit commit;
  Clock::time_point mark = Clock::now();
  const auto lap = [&](const char* phase) {
    const Clock::time_point began = std::exchange(mark, Clock::now());
    const double seconds = std::chrono::duration<double>(mark - began).count();
    (*commit.mutable_costs()->mutable_seconds())[phase] += seconds;
    commit.set_interval_s(commit.interval_s() + seconds);
  };
  SliceStepper::Finished finished;
  Diagnostics diagnostics;
  for (uint32_t substep = 0; substep < physics.substeps; ++substep) {
    run.drift();
    lap("drift");
    run.compute_forces();
    lap("forces");
    finished = run.kick_and_drift();
    diagnostics.add_substep(physics, finished.diagnostics);
    lap("kick");
  }

  commit.set_step(step);
  *commit.mutable_tally() = to_wire(finished.tally);
  describe(diagnostics.result(physics), commit);
  commit.mutable_costs()->set_slowest_busy_s(commit.interval_s());
  return commit;
}

// The step given by --steps, or the first step that reaches the time given by --until.
uint64_t choose_last_step(const EvolveOptions& options, const InitialConditions& initial) {
  if (options.steps) return *options.steps;
  const double steps = (*options.end_time - initial.start_time) / initial.physics.time_since_start(1);
  if (!(std::abs(steps) < 0x1p62)) throw InputError("--until {} is not a time that can be reached", *options.end_time);
  if (steps < -kEndToleranceInSteps) {
    const bool forward = initial.physics.dt > 0;
    throw InputError("--until {} is {} the initial conditions' time, {}; add {} to go there", *options.end_time,
                     forward ? "before" : "after", initial.start_time, forward ? "--backward" : "--forward");
  }
  return static_cast<uint64_t>(std::max(0.0, std::ceil(steps - kEndToleranceInSteps)));
}

SnapshotOptions describe_snapshot(const EvolveOptions& options, const InitialConditions& initial, uint64_t step) {
  return {.physics = initial.physics,
          .units = initial.units,
          .box_size = initial.box_size,
          .last_galaxy = initial.last_galaxy,
          .step = Step{step},
          .time = initial.start_time + initial.physics.time_since_start(step),
          .fields = {.acceleration = options.forces,
                     .potential = options.forces,
                     .smoothing_length = yt_needs_smoothing_lengths(options.out)},
          .run_size = initial.count,
          .particles_per_file = options.particles_per_file,
          .doubt = mark_of_results(initial.doubt)};
}

// For "dir/name.hdf5" and step 50, this is "dir/name_000050.hdf5".
std::filesystem::path numbered(std::filesystem::path path, uint64_t step) {
  return path.replace_filename(fmt::format("{}_{:06}{}", path.stem().string(), step, path.extension().string()));
}

// The user has named only --out. The numbered files are usually those of the run that this one continues.
void require_free_series(const EvolveOptions& options, uint64_t last_step) {
  namespace fs = std::filesystem;
  const fs::path out = options.out;
  const std::string stem = out.stem().string() + "_";
  std::error_code unreadable;
  for (const auto& entry : fs::directory_iterator(fs::absolute(out).parent_path(), unreadable)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(stem)) continue;
    char* after_step = nullptr;
    const uint64_t step = std::strtoull(name.c_str() + stem.size(), &after_step, 10);
    if (step > last_step || step % options.snapshot_every != 0) continue;
    fs::path written = numbered(out, step);
    if (options.particles_per_file > 0 && *after_step == '.') {
      written = part_of_snapshot(written, std::strtoull(after_step + 1, nullptr, 10));
    }
    if (name != written.filename()) continue;
    throw InputError("--snapshot-every would replace {}: choose another --out, or remove the earlier series",
                     written.string());
  }
}

void write_snapshot(SerialRun& run, const std::filesystem::path& path, const SnapshotOptions& snapshot) {
  std::optional<SerialRun> with_holes_in_tree;
  if (snapshot.fields.acceleration && snapshot.physics.has_hole_substeps()) {
    with_holes_in_tree.emplace(snapshot.physics.without_hole_substeps(), run.particles());
  }
  SerialRun& source = with_holes_in_tree ? *with_holes_in_tree : run;
  std::span<const Force> forces;
  if (snapshot.fields.acceleration) {
    forces = source.compute_forces();
    warn_of_doubtful_forces(source.doubtful_forces(), snapshot.step.value);
  }
  SnapshotWriter writer(path, snapshot);
  writer.append(source.particles(), forces);
  writer.finish();
  writer.advise_users_of_yt();
}

// Saves the step before the one that was too coarse, which the same step with time reversed gives exactly. The file is
// not --out, where it could pass for the last step. Returns how to go on.
std::string pause_before(const pb::Commit& coarse, Particles particles, const EvolveOptions& options,
                         const InitialConditions& initial) {
  const double dt = initial.physics.dt;
  const std::string flags =
      fmt::format("--dt {:.2g}, or with --dt {} to accept the error", std::copysign(coarse.advised_dt(), dt), dt);
  if (options.out == kNoOutput) return "Start again with " + flags;
  const uint64_t step = coarse.step() - 1;
  Physics reversed = initial.physics;
  reversed.dt = -dt;
  SerialRun back(reversed, std::move(particles));
  take_step(back, reversed, step);
  std::filesystem::path path = options.out;
  path = numbered(path.replace_filename(path.stem().string() + "_paused" + path.extension().string()), step);
  const SnapshotOptions snapshot = describe_snapshot(options, initial, step);
  write_snapshot(back, path, snapshot);
  if (options.particles_per_file > 0) path = part_of_snapshot(path, 0);
  return fmt::format("Step {} is saved: go on with --ic {} {}", step, path.string(), flags);
}

void evolve(const EvolveOptions& options) {
  const Clock::time_point started = Clock::now();
  if (!options.steps && !options.end_time) throw InputError("--steps or --until is required");
  const bool writes = options.out != kNoOutput;
  if (!writes && options.snapshot_every > 0) throw InputError("--snapshot-every needs a file's name for --out");

  const InitialConditions initial = options.physics.resolve();
  const Physics& physics = initial.physics;
  const uint64_t last_step = choose_last_step(options, initial);
  const SnapshotOptions last_snapshot = describe_snapshot(options, initial, last_step);
  if (writes) {
    const SnapshotWriter trial(options.out, last_snapshot);  // A bad path is refused before the work, not after it.
    const uint64_t each = options.particles_per_file;
    for (uint64_t part = 1; each > 0 && part * each < initial.count; ++part)
      require_replaceable_part(options.out, part);
  }
  if (options.snapshot_every > 0) require_free_series(options, last_step);

  SerialRun run(physics, load(initial));
  print_notes(initial);
  StepPrinter printer({options.json, initial.start_time, physics.dt, last_step, started, physics.substeps});
  pb::Commit commit;
  *commit.mutable_tally() = to_wire(tally(run.particles()));
  for (uint64_t step = 0; step <= last_step; ++step) {
    try {
      if (step > 0) commit = take_step(run, physics, step);
    } catch (const OffGridError& error) {
      throw Error("stopped at step {}, and wrote no file of that step: {}", step - 1, error.what());
    }
    printer.print(commit);
    if (physics.guards_dt && step < last_step && is_too_coarse(physics.dt, commit)) {
      throw Error(
          "paused, because the default time step is too coarse: at step {} it was {:.1f} times the advised one. {}",
          step, dt_over_advised(physics.dt, commit), pause_before(commit, run.particles(), options, initial));
    }
    if (options.snapshot_every > 0 && step % options.snapshot_every == 0) {
      write_snapshot(run, numbered(options.out, step), describe_snapshot(options, initial, step));
    }
  }
  if (writes) write_snapshot(run, options.out, last_snapshot);
}

}  // namespace

void add_evolve_command(CLI::App& app) {
  const auto options = std::make_shared<EvolveOptions>();
  CLI::App& command = *app.add_subcommand("evolve", "Compute steps in one process, and write the last as a snapshot");
  options->physics.add_to(command)->required();
  CLI::Option* steps =
      command.add_option("--steps", options->steps, "The step to stop at; the initial conditions are step 0")
          ->check(whole_number(0, INT64_MAX));
  command.add_option("--until", options->end_time, "Stop at the first step that reaches this time, in the run's units")
      ->type_name("TIME")
      ->excludes(steps);
  // Off by default, since each snapshot is a whole file. Turn it on for a time series, or to be able to go on after a
  // crash. The gain was not measured. See journal/bugs/closed/series-overwrote-snapshots.md.
  command.add_option("--snapshot-every", options->snapshot_every, "Also write every K-th step, as NAME_000100.hdf5")
      ->type_name("K")
      ->check(whole_number(1, INT64_MAX));
  command.add_option("--out", options->out, "The GADGET HDF5 file to write, or /dev/null")
      ->type_name("FILE")
      ->required()
      ->check(hdf5_file_name());
  command.add_option("--particles-per-file", options->particles_per_file, "Split it as name.0.hdf5, name.1.hdf5, ...")
      ->check(whole_number(1, INT64_MAX));
  command.add_option("--threads", options->threads, "Compute threads (default: one for each core)")
      ->check(whole_number(1, kMaxThreads));
  // Off by default, since it takes one more force calculation and a larger file. Turn it on to check the accuracy of
  // the forces, or to study potentials. The gain was not measured. See journal/bugs/closed/gravity-rounded-away.md.
  command.add_flag("--forces", options->forces, "Add Acceleration and Potential to the snapshot");
  // Off by default, since people read the output. Turn it on for a script, which then need not parse prose. The gain
  // was not measured. No journal entry covers it.
  command.add_flag("--json", options->json, "Print a line of JSON for each step");
  command.callback([options] {
    const tbb::global_control limit(tbb::global_control::max_allowed_parallelism, options->threads);
    tbb::task_arena(options->threads).execute([&] { evolve(*options); });
  });
}

}  // namespace driftwell
