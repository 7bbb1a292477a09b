#include "cli/commands.h"

namespace driftwell {

void add_evolve_command(CLI::App& app) { app.add_subcommand("evolve", "Compute steps in one process"); }

}  // namespace driftwell
