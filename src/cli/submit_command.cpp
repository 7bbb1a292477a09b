// `driftwell submit`: starts a run on a live pool, from a model, from a file, or from a step that the pool has kept.
#include <spdlog/spdlog.h>
#include <toml++/toml.h>

#include <thread>

#include "api/client.h"
#include "cli/admin/branch.h"
#include "cli/admin/remote_pool.h"
#include "cli/admin/replaced_runs.h"
#include "cli/admin/upload.h"
#include "cli/commands.h"
#include "cli/flags.h"
#include "cli/new_run.h"
#include "cli/physics_options.h"
#include "cli/run_end.h"
#include "cli/run_options.h"
#include "cli/scratch_folder.h"
#include "cli/step_export.h"
#include "cli/suite.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/standing.h"
#include "cluster/retention/admission.h"
#include "cluster/retention/storage_params.h"
#include "formats/unit_choice.h"
#include "query/records.h"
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
  std::optional<double> share;
  std::vector<std::string> variations;
  std::string suite;
  bool replace = false;
  std::string other_run;  // To branch from, or to replace.
  bool json = false;
  bool print_units = false;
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

// Each key is the name of a flag. Flags that were given win, also over a key that says the opposite.
void apply_settings(const std::string& file, CLI::App& command) try {
  const toml::table settings = toml::parse_file(file);
  const std::vector<const CLI::Option*> given =
      std::as_const(command).get_options([](const CLI::Option* option) { return option->count() > 0; });
  const auto was_given = [&](const CLI::Option* option) { return std::ranges::count(given, option) > 0; };
  for (const auto& entry : settings) {
    std::string flag = fmt::format("--{}", entry.first.str());
    std::replace(flag.begin(), flag.end(), '_', '-');
    CLI::Option* const option = command.get_option_no_throw(flag);
    if (!option || flag == "--help") throw InputError("there is no setting '{}'", entry.first.str());
    if (was_given(option) || std::ranges::any_of(option->get_excludes(), was_given)) continue;
    if (option->count() > 0) throw InputError("'{}' is set twice", entry.first.str());
    for (const CLI::Option* opposite : option->get_excludes()) {
      const bool both_hold = opposite->count() > 0 && opposite->as<bool>() && entry.second.value_or(true);
      if (both_hold) throw InputError("{} contradicts {}", flag, opposite->get_name());
    }
    if (entry.second.is_array() && option->get_items_expected_max() > 1) {  // A flag that may be repeated.
      for (const toml::node& item : *entry.second.as_array()) option->add_result(as_argument(item));
      if (option->count() == 0 && flag == "--external") option->add_result("none");  // Its default may have some.
      if (option->count() == 0) continue;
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

pb::Run with_end(pb::Run run, const Options& options) {
  if (options.run.until) run.set_last_step(step_at_time(run, *options.run.until));
  return run;
}

struct AddedRun {
  RunId id = 0;
  std::vector<std::string> notes;  // About its input.
};

// Every run waits for its second machine, but with more copies it would go on with fewer than were asked for.
void check_machines_for_copies(RemotePool& pool, const pb::Run& settings) {
  if (settings.copies() <= 2) return;
  std::set<std::string> machines;
  for (const pb::ClusterConfig config = pool.config_about(0); const pb::MemberEntry& member : config.members()) {
    if (!member.server().is_guest()) machines.insert(member.server().machine());
  }
  if (machines.size() < settings.copies()) {
    throw InputError(
        "{} copies need as many machines, and the pool's permanent members have {}: lower --copies, or first add "
        "servers",
        settings.copies(), machines.size());
  }
}

// Puts the particles on the servers, unless they come from a model.
pb::Run start_from(RemotePool& pool, const InitialConditions& ic, pb::Run run, const Options& options) {
  pool.choose_id(run);
  print_notes(ic);
  if (ic.model) return run;
  const ScratchFolder scratch(options.scratch);
  *run.mutable_initial() = to_wire(upload(pool, ic, run, scratch.path() / "slices"));
  return run;
}

pb::Run branch_from(RemotePool& pool, RunId parent_id, RunId makes_room, const Options& options) {
  const Step step{*options.branch};
  const pb::ClusterConfig config = pool.config();
  const pb::Run* parent = find_run(config, parent_id);
  if (!parent) throw InputError("the run to branch from has been deleted");
  pb::Run settings = branch_settings(*parent, step);
  options.run.apply(settings);
  settings.set_share(options.share.value_or(0));
  check_machines_for_copies(pool, settings);
  settings.clear_suite();
  settings.clear_submitter();
  settings.set_replaces(makes_room);
  const auto with_its_end = [&](const pb::Run& run) {
    return options.run.steps || options.run.until ? with_end(run, options) : with_end_of(*parent, run);
  };
  if (const pb::Standing standing = standing_of(config, *parent, step); !is_sound(standing)) {
    spdlog::warn("the branch inherits this: {}", standing.why());
  }
  const pb::Run& source = run_with_step(config, *parent, step);
  PhysicsOptions physics = options.physics;
  physics.choices = with_physics_of(*parent, source, physics.choices);
  if (auto run = branch_in_place(source, physics.choices, settings)) {
    pool.choose_id(*run);
    return with_its_end(*run);
  }

  spdlog::warn("step {} has to pass through this machine, since the new physics needs another grid", step.value);
  const ScratchFolder scratch(options.scratch);
  physics.ic = scratch.path() / "branch.hdf5";
  RunRoutes routes(run_id_text(parent_id));
  const pb::Commit commit = export_live({.out = physics.ic, .step = step.value}, routes, pool.client());
  *settings.mutable_parent_tally() = commit.tally();
  const InitialConditions ic = physics.resolve();
  return start_from(pool, ic, with_its_end(describe_run(ic, settings)), options);
}

// A leader fills in the first step of a branch that is copied in place, so the submission says what that must be.
std::string digest_to_branch_from(RemotePool& pool, const pb::Run& branch) {
  if (const auto digest = recorded_digest(pool, branch.parent(), {branch.first_step()})) return *digest;
  // A parent that has committed nothing has no record, but it shares its own parent's steps.
  const pb::ClusterConfig config = pool.config();
  const pb::Run* parent = find_run(config, branch.parent());
  if (parent && branch.first_step() < parent->first_step()) return "";
  return "none";  // An honest leader refuses the branch, and says why.
}

// A step that was shown a moment ago may have left the disks. A query has the pool recompute it, if it is still owed.
bool bring_back_first_step(RemotePool& pool, const pb::Run& branch) {
  const std::string target = fmt::format("/v1/runs/{}/steps/{}", run_id_text(branch.parent()), branch.first_step());
  const HttpClient client = pool.client().with_timeout(2 * kLongestWaitForCopies);
  try {
    request_patiently(client, "GET", target);
    return true;
  } catch (const HttpError& error) {
    spdlog::debug("the step has not come back: {}", error.what());
    return false;
  }
}

// Whoever has seen a refused replacement could use it later, so it is made void.
std::string send(RemotePool& pool, const pb::Command& submission) try {
  constexpr int kAttempts = 3;  // The step stays for only a few seconds.
  for (int attempt = 1;; ++attempt) {
    try {
      return pool.command(submission);
    } catch (const InputError& refusal) {
      const bool is_gone = std::string_view(refusal.what()).find("is no longer kept") != std::string_view::npos;
      if (!is_gone || attempt == kAttempts || !bring_back_first_step(pool, submission.submit().run())) throw;
    }
  }
} catch (const InputError&) {
  if (!submission.submit().replace()) throw;
  pb::Command deletion;
  deletion.set_delete_run(true);
  deletion.set_run(submission.submit().run().id());
  try {
    const pb::ClusterConfig config = pool.config();
    if (!find_run(config, deletion.run())) pool.command(deletion);
  } catch (const Error& error) {
    spdlog::warn("the refused order could not be withdrawn; `pause` or `resume` of the old run does that too: {}",
                 error.what());
  }
  throw;
}

// The leader checks this too, but only after an upload that may take an hour.
void check_name_is_free(const RunList& runs, const Options& options, const ListedRun* replaced) {
  for (const ListedRun& run : runs.all()) {
    if (run.name == options.run.name && &run != replaced) {
      throw InputError("the pool has a run named {} already: choose another --name, or replace that run", run.name);
    }
  }
}

// The pool counts the room of the runs that `makes_room` has replaced as free.
AddedRun add_run(RemotePool& pool, const RunList& runs, const ListedRun* replaced, RunId makes_room,
                 const Options& options) {
  pb::Command command;
  pb::Run& run = *command.mutable_submit()->mutable_run();
  std::vector<std::string> notes;
  if (options.branch) {
    const ListedRun& parent = runs.to_read(options.other_run);
    run = branch_from(pool, parent.id, makes_room, options);
  } else {
    pb::Run settings = options.run.new_run();
    settings.set_share(options.share.value_or(0));
    settings.set_suite(options.suite);
    settings.set_replaces(makes_room);
    check_machines_for_copies(pool, settings);
    const InitialConditions ic = options.physics.resolve();
    run = start_from(pool, ic, with_end(describe_run(ic, settings), options), options);
    notes = ic.notes;
  }
  if (run.parent() != 0 && !run.has_initial())
    command.mutable_submit()->set_first_digest(digest_to_branch_from(pool, run));
  if (replaced) {
    spdlog::info("run {} will be replaced: {}. Its ID is {}", replaced->name, describe_contents(*replaced),
                 run_id_text(replaced->id));
    command.set_run(replaced->id);
    command.mutable_submit()->set_replace(true);
    command.mutable_submit()->set_is_reversible(true);
  }
  spdlog::info("{}", send(pool, command));
  return {run.id(), notes};
}

// The runs that `old` has replaced go once it has been replaced itself, unless the new run cannot do without their
// room.
AddedRun replace_run(RemotePool& pool, const RunList& runs, const ListedRun& old, const Options& options) {
  const std::vector<RunId> superseded = runs_superseded_by(pool, old);
  std::optional<AddedRun> run;
  try {
    run = add_run(pool, runs, &old, 0, options);
  } catch (const InputError& refusal) {
    if (superseded.empty() || std::string_view(refusal.what()).find(kOfDiskSpace) == std::string_view::npos) throw;
    spdlog::warn("the new run needs the room of the run that {} has replaced, which then cannot come back", old.name);
  }
  const bool may_delete = !run || (!superseded.empty() && await_replacement(pool, old.id, run->id));
  if (!run) run = add_run(pool, runs, &old, old.id, options);
  if (may_delete) delete_superseded_runs(pool, superseded, old.id);
  return *run;
}

void print_added(const AddedRun& run, const std::string& name) {
  Json line{{"id", run_id_text(run.id)}, {"name", name}};
  if (!run.notes.empty()) line["notes"] = run.notes;
  fmt::print("{}\n", line.dump(-1, ' ', false, Json::error_handler_t::replace));
  std::fflush(stdout);
}

// Whatever this machine can find wrong with one of the runs is found before any is added.
void submit_suite(RemotePool& pool, const RunList& runs, Options options) {
  options.suite = options.run.name.value_or(name_of_model(options.physics.ic));
  if (!options.run.name && !pool.submitter().empty()) options.suite = pool.submitter() + "-" + options.suite;
  const std::vector<Variant> variants = variants_of({options.physics.ic, options.suite}, options.variations);
  const auto turn_to = [&](const Variant& variant) {
    options.physics.ic = variant.ic;
    options.run.name = variant.name;
  };
  for (const Variant& variant : variants) {
    turn_to(variant);
    check_name_is_free(runs, options, nullptr);
    with_end(describe_run(options.physics.resolve(), {}), options);
  }
  for (size_t added = 0; added < variants.size(); ++added) {
    turn_to(variants[added]);
    try {
      const AddedRun run = add_run(pool, runs, nullptr, 0, options);
      if (options.json) print_added(run, variants[added].name);
    } catch (const InputError& refusal) {
      if (added == 0) throw;
      throw InputError("the first {} of {} runs are added, but not {} and those after it: {}", added, variants.size(),
                       variants[added].name, refusal.what());
    }
  }
}

void submit(const Options& options) {
  if (options.print_units)
    return fmt::print("{}\n", units_json(units_of_input(options.physics.ic, options.physics.choices)).dump());
  if (options.pool.empty()) throw InputError("--pool is required");
  if (options.branch && !options.physics.ic.empty()) throw InputError("give either --ic or --branch");
  if (!options.other_run.empty() && !options.branch && !options.replace) {
    throw InputError("--run names the run to branch from or to replace; the new run is named with --name");
  }
  if (options.share && !(*options.share > 0 && *options.share <= 1))
    throw InputError("--share is a fraction of the pool, above 0 and at most 1, such as 0.25");
  if (options.run.until && options.run.steps) throw InputError("give either --steps or --until");
  if (!options.variations.empty() && (options.branch || options.replace))
    throw InputError("--vary makes new runs from a model, so it cannot go with --branch or --replace");
  RemotePool pool(options.pool);
  pool.key();
  const RunList runs = pool.runs();
  const std::jthread certifying([pool] { pool.certify_newcomers(); });
  if (!options.variations.empty()) return submit_suite(pool, runs, options);
  const bool replaces = options.replace && !(runs.at_stage("").empty() && options.other_run.empty());
  const ListedRun* replaced = replaces ? &runs.to_discard(options.other_run) : nullptr;
  check_name_is_free(runs, options, replaced);
  const AddedRun run =
      replaced ? replace_run(pool, runs, *replaced, options) : add_run(pool, runs, nullptr, 0, options);

  const RunList after = pool.runs();
  if (const ListedRun* ahead = after.ahead_of(run.id); ahead && (!replaced || ahead->id != replaced->id)) {
    spdlog::info("it waits for its turn while the pool works on run {}", ahead->name);
  }
  if (options.json) {
    const auto added = std::ranges::find(after.all(), run.id, &ListedRun::id);
    print_added(run, added != after.all().end() ? added->name : options.run.name.value_or(""));
  }
}

}  // namespace

void add_submit_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("submit", "Add a run to a live pool");
  command.add_option("settings", options->settings_file, "A TOML file whose keys are the names of these flags");
  // The variable is read by hand, since CLI11 would count it as a flag, and so let it win over the settings file.
  const CLI::Option* const pool =
      command.add_option("--pool", options->pool, "The operator's folder, or a server's URL (default: DRIFTWELL_POOL)");
  options->physics.add_to(command);
  options->run.add_to(command);
  command.add_option("--vary", options->variations, "One run for each value of a model's key. May be repeated")
      ->type_name("KEY=A,B,C")
      ->allow_extra_args(false);
  command.add_option("--branch", options->branch, "Start from this kept, pinned or replayed step, and not from --ic")
      ->check(whole_number(0, INT64_MAX));
  // Off by default, since it slows the run that has the pool. Turn it on for a run that should not wait for that one to
  // end. See journal/decisions/runs-side-by-side.md.
  command.add_option("--share", options->share,
                     "Advance at once, beside the other runs, on about this fraction of the pool");
  // Off by default, since it deletes a run. Turn it on to correct a run: the new one can take its name, and its room is
  // freed. The gain was not measured. See journal/decisions/deleting-and-replacing-runs.md.
  command.add_flag("--replace", options->replace, "Stop a run, and delete it once the new one has computed a step");
  add_run_option(command, options->other_run,
                 "The run to branch from (default: the default run) or to replace (default: the only one)");
  // Off by default, since people read the output. Turn it on for a script, which then need not parse prose. The gain
  // was not measured. No journal entry covers it.
  command.add_flag("--json", options->json, "Print each new run's ID and name as one line of JSON");
  // Off by default, since it adds no run. Turn it on in a script that must convert its settings to the run's units, as
  // the Python package does. There is no gain to measure. See journal/bugs/closed/python-relabelled-a-files-units.md.
  command.add_flag("--print-units", options->print_units, "Only print the units that the run would have, as JSON")
      ->needs("--ic");
  command.add_option("--scratch", options->scratch, "A folder with room for the particles of a file (default: .)");
  command.callback([options, &command, pool] {
    if (!options->settings_file.empty()) apply_settings(options->settings_file, command);
    if (const char* usual = std::getenv("DRIFTWELL_POOL"); usual && pool->count() == 0) options->pool = usual;
    submit(*options);
  });
}

}  // namespace driftwell
