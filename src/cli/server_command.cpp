// `driftwell server`: one member of a pool.
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/server_options.h"
#include "platform/log_format.h"

namespace driftwell {
namespace {

constexpr size_t kLogFileBytes = 16 << 20;
constexpr size_t kOldLogFiles = 2;

struct Options {
  ServerOptions server;
  std::string log_file;
  std::string log_level = "info";
};

void set_up_log(const Options& options) {
  try {
    if (!options.log_file.empty()) {
      spdlog::set_default_logger(spdlog::rotating_logger_mt("server", options.log_file, kLogFileBytes, kOldLogFiles));
    }
  } catch (const spdlog::spdlog_ex& error) {
    throw InputError("{}", error.what());
  }
  spdlog::set_formatter(make_server_log_format());
  spdlog::set_level(spdlog::level::from_str(options.log_level));
  spdlog::flush_on(spdlog::level::debug);
}

}  // namespace

void add_server_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("server", "Serve as one member of a pool");
  options->server.add_to(command);
  command.add_option("--log-file", options->log_file, "Log to this file, which is rotated, and not to stderr");
  command.add_option("--log-level", options->log_level, "How much to log (default: info)")
      ->envname("DRIFTWELL_LOG_LEVEL")
      ->check(CLI::IsMember({"trace", "debug", "info", "warning", "error"}));
  command.callback([options] {
    const ServerConfig config = options->server.resolve();
    set_up_log(*options);
    serve(config);
  });
}

}  // namespace driftwell
