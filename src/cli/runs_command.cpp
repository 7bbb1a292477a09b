// `driftwell runs` and `driftwell delete`: list a pool's runs, and delete one.
#include <spdlog/spdlog.h>

#include <thread>

#include "api/client.h"
#include "cli/admin/remote_pool.h"
#include "cli/admin/replaced_runs.h"
#include "cli/commands.h"
#include "cli/local/run_folder.h"
#include "cli/local/stopped_pool.h"
#include "cli/pool_source.h"
#include "cluster/catalog/run_list.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/snapshot_debts.h"
#include "cluster/catalog/snapshot_schedule.h"
#include "query/records.h"

namespace driftwell {
namespace {

struct Options {
  std::string pool;
  std::vector<std::string> names;
  bool json = false;
  bool force = false;
};

std::string number_text(const Json& value) { return value.is_null() ? "-" : value.dump(); }

std::string origin_of(const Json& run) {
  const Json& parent = run.at("parent");
  if (!parent.is_null())
    return fmt::format("step {} of {}", parent.at("step").dump(), parent.at("name").get<std::string>());
  const std::string model = run.at("model");
  return model.empty() ? "a file" : model;
}

std::string describe_recoverable(const std::string& name, const std::string& id) {
  return fmt::format(
      "The replaced run {0} can still be brought back, with `driftwell resume --run {1}`. `driftwell delete {1}` frees "
      "what is left of it.",
      name, id);
}

void print_runs(const Json& runs) {
  if (runs.empty()) return fmt::print("The pool has no run.\n");
  constexpr const char* kRow = "{:<1} {:<20} {:<10} {:>9} {:>9} {:>11} {:>5}  {}\n";
  fmt::print(kRow, "", "run", "stage", "step", "last step", "particles", "kept", "started from");
  for (const Json& run : runs) {
    fmt::print(kRow, run.at("default").get<bool>() ? "*" : "", run.at("name").get<std::string>(),
               run.at("stage").get<std::string>(), number_text(run.at("step")), number_text(run.at("last_step")),
               number_text(run.at("n")), number_text(run.at("kept_steps")), origin_of(run));
  }
  fmt::print("* is the default run, which queries mean when they name none.\n");
  for (const Json& run : runs) {
    const auto old =
        std::find_if(runs.begin(), runs.end(), [&](const Json& other) { return other.at("id") == run.at("replaces"); });
    if (old == runs.end()) continue;
    fmt::print("Run {} will be deleted once run {} has computed a step. To keep it, give `driftwell delete {}`.\n",
               old->at("name").get<std::string>(), run.at("name").get<std::string>(), run.at("id").get<std::string>());
  }
}

void list_runs(const Options& options) {
  Json list;
  read_pool(
      options.pool,
      [&](PoolClient& pool) { list = Json::parse(pool.request_patiently("GET", "/v1/runs?current=1").body); },
      [&](const RunFolder& folder) {
        const MetadataRecord record = StoppedPool(folder, {.read_only = true}).metadata_record();
        list = run_list_json(record.config, record.histories);
        for (Json& run : list["runs"]) {
          if (run["stage"] == "advancing") run["stage"] = "queued";
        }
      });
  options.json ? fmt::print("{}\n", list.dump()) : print_runs(list.at("runs"));
  if (options.json) return;
  for (const Json& run : list.value("recoverable", Json::array())) {
    fmt::print("{}\n", describe_recoverable(run.at("name"), run.at("id")));
  }
}

void stop_run(RemotePool& pool, RunId run) {
  pb::Command stop;
  stop.set_run(run);
  stop.set_set_state(pb::Run::STOPPED);
  pool.command(stop);
}

// Keeps the runs that these would replace. They are stopped already, but an order to that end says that they are
// wanted.
void withdraw_replacements(RemotePool& pool, const pb::ClusterConfig& config, const std::vector<ListedRun>& unwanted) {
  for (const ListedRun& listed : unwanted) {
    const pb::Run* run = find_run(config, listed.id);
    const pb::Run* old = run ? find_run(config, run->replaces()) : nullptr;
    if (!old || old->hidden() || is_replacement_withdrawn(config, *run)) continue;
    try {
      stop_run(pool, old->id());
      spdlog::info("run {} will not be replaced", old->name());
    } catch (const InputError& refusal) {
      spdlog::warn("the replacement of run {} could not be called off: {}", old->name(), refusal.what());
    }
  }
}

struct SnapshotProgress {
  bool is_pending = false;
  std::set<uint64_t> missing;
};

SnapshotProgress progress_of_snapshots(RemotePool& pool, RunId run) try {
  const Json listing = Json::parse(pool.request("GET", fmt::format("/v1/runs/{}/snapshots", run_id_text(run))).body);
  SnapshotProgress progress{listing.at("pending").get<bool>(), listing.value("missing_steps", std::set<uint64_t>())};
  // That list may be cut short, and a snapshot that has just been skipped comes last.
  if (const Json last = listing.value("last_missing_step", Json()); last.is_number())
    progress.missing.insert(last.get<uint64_t>());
  return progress;
} catch (const InputError&) {
  return {};  // It has been replaced or deleted meanwhile. Any other refusal also meets the deletion.
}

// The snapshots that each run was missing when the command began to wait.
using MissingSnapshots = std::map<RunId, std::set<uint64_t>>;

void begin_to_wait(RemotePool& pool, const ListedRun& run, const std::vector<ListedRun>& unwanted,
                   MissingSnapshots& missing) {
  const pb::ClusterConfig config = pool.config();
  withdraw_replacements(pool, config, unwanted);
  if (run.stage == "advancing" || run.stage == "queued") {
    stop_run(pool, run.id);
    spdlog::info("run {} is stopped", run.name);
  }
  for (const ListedRun& each : unwanted) {
    const pb::Run* known = find_run(config, each.id);
    if (known && !known->hidden() && !missing.contains(each.id) &&
        std::ranges::any_of(lineage_of(config, *known), [](const pb::Run* kin) { return has_snapshots(*kin); }))
      missing[each.id] = progress_of_snapshots(pool, each.id).missing;
  }
  spdlog::info("run {} {}, so this waits for them; --force would give them up", run.name, kSnapshotsAreDue);
}

void check_that_none_went_missing(RemotePool& pool, const ListedRun& run, const MissingSnapshots& before) {
  if (!before.contains(run.id)) return;
  std::set<uint64_t> missing = progress_of_snapshots(pool, run.id).missing;
  std::erase_if(missing, [&](uint64_t step) { return before.at(run.id).contains(step); });
  if (missing.empty()) return;
  throw Error(
      "run {} was not deleted, since at least {} of its snapshots were skipped or went missing meanwhile, "
      "among them that of step {}. "
      "`driftwell status` says why. Export the steps that you need, and then delete it again",
      run.name, missing.size(), *missing.begin());
}

// The leader deletes no run that still owes snapshots. So the run is stopped, and gets the time to write them. None of
// the `unwanted` runs, of which it is one, may replace another meanwhile, or lose a snapshot unnoticed.
std::string delete_after_its_snapshots(RemotePool& pool, const ListedRun& run, const std::vector<ListedRun>& unwanted,
                                       MissingSnapshots& missing_before) {
  for (bool is_first = true;; is_first = false) {
    check_that_none_went_missing(pool, run, missing_before);
    try {
      return delete_for_good(pool, run.id);
    } catch (const InputError& refusal) {
      if (std::string_view(refusal.what()).find(kSnapshotsAreDue) == std::string_view::npos) throw;
    }
    if (is_first) begin_to_wait(pool, run, unwanted, missing_before);
    do {
      std::this_thread::sleep_for(std::chrono::seconds(1));
    } while (progress_of_snapshots(pool, run.id).is_pending);
  }
}

// No run is deleted unless all of the names are right.
void delete_runs(const Options& options) {
  const Descriptor local_pool = RunFolder(options.pool).keep_pool_up();
  RemotePool pool(options.pool);
  const RunList runs = pool.runs();
  std::vector<pb::Run> replaced;
  std::vector<ListedRun> listed;
  for (const std::string& name : options.names) {
    if (name.empty()) throw InputError("name the run to delete");
    const std::optional<pb::Run> run = find_recoverable_run(pool, name);
    run ? replaced.push_back(*run) : listed.push_back(runs.to_discard(name));
  }
  for (const pb::Run& run : replaced) spdlog::info("{}", delete_for_good(pool, run.id(), run.replaced_by()));
  MissingSnapshots missing;
  for (const ListedRun& run : listed) {
    spdlog::info("deleting run {}: {}", run.name, describe_contents(run));
    spdlog::info("{}", options.force ? delete_for_good(pool, run.id, 0, true)
                                     : delete_after_its_snapshots(pool, run, listed, missing));
  }
  // The operator may have meant to call the replacement off, and have come a moment late.
  const pb::ClusterConfig config = pool.config_about(0);
  for (const pb::Run& old : config.runs()) {
    if (is_recoverable(old) && std::ranges::count(listed, old.replaced_by(), &ListedRun::id) > 0)
      spdlog::info("{}", describe_recoverable(old.name(), run_id_text(old.id())));
  }
}

}  // namespace

void add_runs_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& listing = *app.add_subcommand("runs", "List the runs of a pool");
  const auto take_pool = [options, &listing](const std::string& value) {
    if (listing.parsed()) options->pool = value;
  };
  listing
      .add_option_function<std::string>("--pool,--from", take_pool,
                                        "An operator's or a run's folder, or a server's URL")
      ->envname("DRIFTWELL_POOL")
      ->required();
  // Off by default, since people read the output. Turn it on for a script, which then need not parse prose. The gain
  // was not measured. No journal entry covers it.
  listing.add_flag("--json", options->json, "Print the list as one line of JSON");
  listing.callback([options] { list_runs(*options); });

  CLI::App& deleting = *app.add_subcommand("delete", "Delete a run, and those of its steps that no branch shares");
  deleting.add_option("name", options->names, "The run's name, or those of several")->required();
  add_pool_option(deleting, options->pool)->required();
  // Off by default, since it gives up snapshots that were asked for. Turn it on when they are no longer wanted: the
  // command then does not wait for them. The gain was not measured. See
  // journal/bugs/closed/delete-dropped-due-snapshots.md.
  deleting.add_flag("--force", options->force, "Do not wait for scheduled snapshots that are still due");
  deleting.callback([options] { delete_runs(*options); });
}

}  // namespace driftwell
