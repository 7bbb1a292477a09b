// The subcommands of `driftwell`. Each adds its flags, and a callback that does its work. A callback reports failure by
// throwing: InputError gives status 2, CLI::RuntimeError its own status and no message, and anything else status 1.
#pragma once

#include <CLI/CLI.hpp>

namespace driftwell {

void add_run_command(CLI::App& app);
void add_evolve_command(CLI::App& app);
void add_export_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_query_command(CLI::App& app);
void add_server_command(CLI::App& app);
void add_doctor_command(CLI::App& app);
void add_found_command(CLI::App& app);
void add_invite_command(CLI::App& app);
void add_submit_command(CLI::App& app);
void add_runs_commands(CLI::App& app);
void add_record_commands(CLI::App& app);
void add_recheck_command(CLI::App& app);
void add_control_commands(CLI::App& app);
void add_access_commands(CLI::App& app);
void add_watch_command(CLI::App& app);

}  // namespace driftwell
