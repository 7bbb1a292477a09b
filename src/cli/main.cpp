// The `driftwell` program: parses the command line, runs one subcommand, and turns a failure into one line and a
// status.
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <climits>
#include <locale>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/flags.h"
#include "platform/machine.h"
#include "world/physics.h"

namespace driftwell {
namespace {

constexpr int kFailed = 1;
constexpr int kBadInput = 2;

int fail(int status, std::string_view message) {
  fmt::print(stderr, "driftwell: {}\n", message);
  return status;
}

// libstdc++ fills this cache without a lock whenever a regular expression is compiled, so do it before any thread runs.
void fill_character_cache() {
  const auto& characters = std::use_facet<std::ctype<char>>(std::locale());
  for (int code = 0; code <= UCHAR_MAX; ++code) characters.narrow(static_cast<char>(code), '\0');
}

int run_program(int argc, char** argv) {
  fix_size_of_stacks();
  fill_character_cache();
  // Standard output is kept for results.
  spdlog::set_default_logger(spdlog::stderr_color_mt("driftwell"));
  spdlog::set_pattern("%H:%M:%S %^%l%$ %v");

  CLI::App app("Driftwell runs one gravity simulation on many servers.", "driftwell");
  app.set_version_flag("--version", fmt::format("driftwell {} (physics {}, and back to {})", DRIFTWELL_VERSION,
                                                kPhysicsVersion, kOldestPhysicsVersion));
  app.require_subcommand(0, 1);
  add_run_command(app);
  add_evolve_command(app);
  add_export_command(app);
  add_status_command(app);
  add_query_command(app);
  add_server_command(app);
  add_doctor_command(app);
  add_found_command(app);
  add_invite_command(app);
  add_submit_command(app);
  add_runs_commands(app);
  add_record_commands(app);
  add_recheck_command(app);
  add_control_commands(app);
  add_access_commands(app);
  add_watch_command(app);
  for (CLI::App* command : app.get_subcommands({})) {
    command->group("Commands for operators");
    refuse_empty_numbers(*command);
  }
  for (const char* name : {"run", "evolve", "export", "status", "query", "submit", "runs", "delete", "record", "verify",
                           "pause", "resume", "stop"})
    app.get_subcommand(name)->group("Commands for researchers");

  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::Error& error) {
    return fail(kBadInput, fmt::format("{} (see --help)", error.what()));
  }
  return app.get_subcommands().empty() ? fail(kBadInput, "a command is required (see --help)") : 0;
}

}  // namespace
}  // namespace driftwell

int main(int argc, char** argv) {
  try {
    const int status = driftwell::run_program(argc, argv);
    const bool output_lost = std::fflush(stdout) != 0 || std::ferror(stdout) != 0;
    return status == 0 && output_lost ? driftwell::fail(driftwell::kFailed, "cannot write to standard output") : status;
  } catch (const driftwell::InputError& error) {
    return driftwell::fail(driftwell::kBadInput, error.what());
  } catch (const std::exception& error) {
    return driftwell::fail(driftwell::kFailed, error.what());
  }
}
