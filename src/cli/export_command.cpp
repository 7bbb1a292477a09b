// `driftwell export`: writes a committed step from a live pool, or from the folder of a stopped run.
#include <malloc.h>

#include "cli/commands.h"
#include "cli/flags.h"
#include "cli/pool_source.h"
#include "cli/run_choice.h"
#include "cli/step_export.h"

namespace driftwell {
namespace {

// Larger blocks go back to the system when freed. Without that, the batches of --forces fragment the heap to three
// times what they need.
constexpr int kLargeBlockBytes = 1 << 20;

struct Options : ExportOptions {
  std::string from;
  std::string run;
};

}  // namespace

void add_export_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("export", "Write a committed step as a GADGET HDF5 snapshot");
  command
      .add_option("--from,--pool", options->from, "A run's folder, or a pool's URL with its token in DRIFTWELL_TOKEN")
      ->envname("DRIFTWELL_POOL")
      ->required();
  command.add_option("--out", options->out, "The GADGET HDF5 file to write")->required()->check(hdf5_file_name());
  add_run_option(command, options->run, "The run (default: the operator's last one that has committed a step)");
  command.add_option("--step", options->step, "The step (default: the newest)")->check(whole_number(0, INT64_MAX));
  // Off by default, since the forces are not stored and must be computed: for 8 million particles that export took 19
  // to 40 s of CPU. Turn it on to check their accuracy, or to study potentials. The gain was not measured. See
  // journal/decisions/local-runs.md.
  command.add_flag("--forces", options->forces, "Add accelerations and potentials");
  command.add_option("--force-batch", options->force_batch, "Particles in memory at a time, for --forces")
      ->capture_default_str()
      ->check(whole_number(1, INT32_MAX));
  command.add_option("--particles-per-file", options->particles_per_file, "Write several files, of at most this size")
      ->check(whole_number(1, INT64_MAX));
  // Off by default, since the file may travel on to someone who sees no warning. Turn it on to study the fault.
  // There is no gain to measure. See journal/decisions/rechecks.md.
  command.add_flag("--allow-wrong", options->allow_wrong, "Write the step even if a recheck has found it wrong");
  command.callback([options] {
    if (options->forces) ::mallopt(M_MMAP_THRESHOLD, kLargeBlockBytes);
    RunRoutes run(options->run);
    read_pool(
        options->from, [&](PoolClient& pool) { export_live(*options, run, pool.server()); },
        [&](const RunFolder& folder) { export_stopped(*options, run.run(), folder); });
  });
}

}  // namespace driftwell
