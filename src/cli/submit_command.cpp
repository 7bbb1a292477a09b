// `driftwell submit`: starts a run on a live pool, from a model, from a file, or from a step that the pool has kept.
#include <spdlog/spdlog.h>
#include <toml++/toml.h>

#include "cli/admin/branch.h"
#include "cli/admin/remote_pool.h"
#include "cli/admin/upload.h"
#include "cli/commands.h"
#include "cli/flags.h"
#include "cli/new_run.h"
#include "cli/physics_options.h"
#include "cli/run_options.h"
#include "cli/scratch_folder.h"
#include "cli/step_export.h"
#include "cluster/state/runs.h"
#include "platform/http/http_pool.h"
#include "store/wire.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string settings_file;
  std::string pool;
  PhysicsOptions physics;
  RunOptions run;
  std::optional<uint64_t> branch;
  bool replace = false;
  fs::path scratch = ".";
};

// As it would be written after a flag.
std::string as_argument(const toml::node& value) {
  if (const auto* const text = value.as_string()) return text->get();
  if (const auto* const number = value.as_integer()) return std::to_string(number->get());
  if (const auto* const number = value.as_floating_point()) return fmt::format("{}", number->get());
  if (const auto* const flag = value.as_boolean()) return flag->get() ? "true" : "false";
  if (!value.is_array()) throw InputError("line {}: give text, a number or a list", value.source().begin.line);
  std::vector<std::string> items;
  for (const toml::node& item : *value.as_array()) items.push_back(as_argument(item));
  return fmt::format("{}", fmt::join(items, ","));
}

// Each key is the name of a flag. Flags that were given win.
void apply_settings(const std::string& file, CLI::App& command) try {
  const toml::table settings = toml::parse_file(file);
  for (const auto& entry : settings) {
    std::string flag = fmt::format("--{}", entry.first.str());
    std::replace(flag.begin(), flag.end(), '_', '-');
    CLI::Option* const option = command.get_option_no_throw(flag);
    if (!option || flag == "--help") throw InputError("there is no setting '{}'", entry.first.str());
    if (option->count() > 0) continue;
    if (entry.second.is_array() && option->get_items_expected_max() > 1) {  // A flag that may be repeated.
      for (const toml::node& item : *entry.second.as_array()) option->add_result(as_argument(item));
    } else {
      option->add_result(as_argument(entry.second));
    }
    option->run_callback();
  }
} catch (const toml::parse_error& error) {
  throw InputError("{}, line {}: {}", file, error.source().begin.line, error.description());
} catch (const InputError& error) {
  throw InputError("{}: {}", file, error.what());
}

// Puts the particles on the servers, unless they come from a model or from a step that the pool has.
pb::Run prepare(RemotePool& pool, const pb::ClusterConfig& config, Options options) {
  pb::Run settings = options.run.new_run();
  if (options.branch) {
    const Step step{*options.branch};
    const pb::Run* parent = find_run(config, fetch_history(pool.client(), step, 0).run().id());
    if (!parent) throw InputError("the pool has no run to branch from");
    settings = branch_settings(*parent, step);
    options.run.apply(settings);
    if (auto run = branch_in_place(run_with_step(config, *parent, step), options.physics.choices, settings))
      return *run;
    spdlog::warn("step {} has to pass through this machine, since the new physics needs another grid", step.value);
  }
  std::optional<ScratchFolder> scratch;
  if (!is_model(options.physics.ic)) scratch.emplace(options.scratch);
  if (options.branch) {
    options.physics.ic = scratch->path() / "branch.hdf5";
    export_live({.out = options.physics.ic, .step = options.branch}, pool.client());
  }
  const InitialConditions ic = options.physics.resolve();
  pb::Run run = describe_run(ic, settings);
  if (!ic.model) *run.mutable_initial() = to_wire(upload(pool, ic, run, scratch->path() / "slices"));
  return run;
}

void submit(const Options& options) {
  if (options.pool.empty()) throw InputError("--pool is required");
  if (options.branch && !options.physics.ic.empty()) throw InputError("give either --ic or --branch");
  RemotePool pool(options.pool);
  const pb::ClusterConfig config = pool.config();
  pb::Command command;
  command.mutable_submit()->set_replace(options.replace);
  *command.mutable_submit()->mutable_run() = prepare(pool, config, options);
  spdlog::info("{}", pool.command(command));
}

}  // namespace

void add_submit_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("submit", "Start a run on a live pool");
  command.add_option("settings", options->settings_file, "A TOML file whose keys are the names of these flags");
  add_pool_option(command, options->pool);
  options->physics.add_to(command);
  options->run.add_to(command);
  command.add_option("--branch", options->branch, "Start from this kept step of the pool's run, and not from --ic")
      ->check(whole_number(0, INT64_MAX));
  command.add_flag("--replace", options->replace,
                   "Stop the pool's run, and delete it once the new one has committed a step");
  command.add_option("--scratch", options->scratch, "A folder with room for the particles of a file (default: .)");
  command.callback([options, &command] {
    if (!options->settings_file.empty()) apply_settings(options->settings_file, command);
    submit(*options);
  });
}

}  // namespace driftwell
