// `driftwell evolve`: the steps of a run in one process, with nothing stored but the last.
#include <tbb/global_control.h>
#include <tbb/info.h>
#include <tbb/task_arena.h>

#include "cli/commands.h"
#include "cli/flags.h"
#include "cli/physics_options.h"
#include "cli/step_printer.h"
#include "dynamics/serial_run.h"
#include "formats/snapshot_writer.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Clock = StepPrinter::Clock;

struct EvolveOptions {
  PhysicsOptions physics;
  uint64_t steps = 0;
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
    (*commit.mutable_costs()->mutable_seconds())[phase] = seconds;
    commit.set_interval_s(commit.interval_s() + seconds);
  };
  run.drift();
  lap("drift");
  run.compute_forces();
  lap("forces");
  const SliceStepper::Finished finished = run.kick_and_drift();
  lap("kick");

  commit.set_step(step);
  *commit.mutable_tally() = to_wire(finished.tally);
  describe(finished.diagnostics.result(physics), commit);
  commit.mutable_costs()->set_slowest_busy_s(commit.interval_s());
  return commit;
}

void evolve(const EvolveOptions& options) {
  const Clock::time_point started = Clock::now();
  const InitialConditions initial = options.physics.resolve();
  const Physics& physics = initial.physics;
  const SnapshotOptions snapshot{.physics = physics,
                                 .units = initial.units,
                                 .step = Step{options.steps},
                                 .time = initial.start_time + static_cast<double>(options.steps) * physics.dt,
                                 .fields = {.acceleration = options.forces, .potential = options.forces},
                                 .particles_per_file = options.particles_per_file};
  const bool writes = options.out != "/dev/null";
  if (writes)
    const SnapshotWriter trial(options.out, snapshot);  // A bad path is refused before the work, not after it.

  SerialRun run(physics, load(initial));
  StepPrinter printer({options.json, initial.start_time, physics.dt, options.steps, started});
  pb::Commit first;
  *first.mutable_tally() = to_wire(tally(run.particles()));
  printer.print(first);
  for (uint64_t step = 1; step <= options.steps; ++step) {
    try {
      printer.print(take_step(run, physics, step));
    } catch (const OffGridError& error) {
      throw Error("stopped at step {}, and wrote no file: {}", step - 1, error.what());
    }
  }

  if (!writes) return;
  const std::span<const Force> forces = options.forces ? run.compute_forces() : std::span<const Force>();
  SnapshotWriter writer(options.out, snapshot);
  writer.append(run.particles(), forces);
  writer.finish();
}

}  // namespace

void add_evolve_command(CLI::App& app) {
  const auto options = std::make_shared<EvolveOptions>();
  CLI::App& command = *app.add_subcommand("evolve", "Compute steps in one process, and write the last as a snapshot");
  options->physics.add_to(command)->required();
  command.add_option("--steps", options->steps, "The step to stop at; the initial conditions are step 0")
      ->required()
      ->check(whole_number(0, INT64_MAX));
  command.add_option("--out", options->out, "The GADGET HDF5 file to write, or /dev/null")
      ->type_name("FILE")
      ->required()
      ->check(hdf5_file_name());
  command.add_option("--particles-per-file", options->particles_per_file, "Split it as name.0.hdf5, name.1.hdf5, ...")
      ->check(whole_number(1, INT64_MAX));
  command.add_option("--threads", options->threads, "Compute threads (default: one for each core)")
      ->check(whole_number(1, kMaxThreads));
  command.add_flag("--forces", options->forces, "Add Acceleration and Potential to the snapshot");
  command.add_flag("--json", options->json, "Print a line of JSON for each step");
  command.callback([options] {
    const tbb::global_control limit(tbb::global_control::max_allowed_parallelism, options->threads);
    tbb::task_arena(options->threads).execute([&] { evolve(*options); });
  });
}

}  // namespace driftwell
