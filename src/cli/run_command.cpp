// `driftwell run`: a whole pool on this machine, from initial conditions or from where a stopped run left off.
#include <spdlog/spdlog.h>
#include <tbb/info.h>

#include <atomic>
#include <csignal>

#include "balance/params.h"
#include "cli/admin/pool_folder.h"
#include "cli/admin/replaced_runs.h"
#include "cli/commands.h"
#include "cli/flags.h"
#include "cli/local/enrolment.h"
#include "cli/local/local_pool.h"
#include "cli/local/other_runs_log.h"
#include "cli/local/proxy.h"
#include "cli/local/run_watch.h"
#include "cli/local/stopped_pool.h"
#include "cli/new_run.h"
#include "cli/physics_options.h"
#include "cli/run_choice.h"
#include "cli/run_end.h"
#include "cli/run_options.h"
#include "cluster/catalog/accuracy_marks.h"
#include "cluster/catalog/run_list.h"
#include "cluster/consensus/quorum.h"
#include "cluster/retention/hold_restoration.h"
#include "cluster/retention/retention_policy.h"
#include "cluster/retention/submission.h"
#include "platform/machine.h"
#include "platform/trust/authority.h"
#include "query/answers/snapshots.h"
#include "query/records.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kDefaultServers = 3;
constexpr size_t kDefaultLabs = 3;
constexpr size_t kMaxServers = 4000;  // As many as there are ports for.

struct Options {
  PhysicsOptions physics;
  RunOptions run;
  std::string dir;
  std::string resumed_run;
  std::optional<size_t> servers;
  std::optional<size_t> labs;
  std::optional<size_t> threads;
  std::optional<std::string> listen;
  bool stay = false;
  uint32_t linger_s = 0;
  bool json = false;
  bool no_tls = false;
  bool print_link = false;
  StepPrinter::Clock::time_point started = StepPrinter::Clock::now();
};

// A pool whose servers are ready to start, and the run that this command follows.
struct Started {
  MetadataRecord record;
  RunId run = 0;
  bool is_brought_back = false;
};

std::atomic<bool> interrupted = false;

// Losing the terminal or the reader of the output ends the run as tidily as an operator would.
void catch_signals() {
  for (const int signal : {SIGINT, SIGTERM, SIGPIPE}) std::signal(signal, [](int) { interrupted = true; });
  if (std::signal(SIGHUP, [](int) { interrupted = true; }) == SIG_IGN) std::signal(SIGHUP, SIG_IGN);  // Under nohup.
}

void check_folder(const Options& options, const RunFolder& folder) {
  const std::string dir = folder.root().string();
  if (!options.physics.ic.empty()) {
    if (folder.holds_run()) throw InputError("{} already holds a run: leave out --ic to resume it", dir);
  } else if (!folder.holds_run()) {
    throw InputError("{} holds no run to resume: give --ic to start one", dir);
  } else if (options.physics.choices != PhysicsChoices{}) {
    throw InputError("a run keeps its physics: to change it, export a step and start a new run from that");
  }
}

// A resumed run keeps its shape unless told otherwise.
PoolShape choose_shape(const Options& options, const std::vector<LocalServer>& before) {
  std::set<std::string> labs_before;
  for (const LocalServer& server : before) labs_before.insert(server.lab);
  const bool same = before.size() >= 2 && options.servers.value_or(before.size()) == before.size();

  PoolShape shape{.servers = same ? before.size() : options.servers.value_or(kDefaultServers), .tls = !options.no_tls};
  shape.labs = options.labs.value_or(same ? labs_before.size() : std::min(kDefaultLabs, shape.servers));
  if (shape.labs > shape.servers) throw InputError("--labs {} is more than the {} servers", shape.labs, shape.servers);
  shape.threads = options.threads.value_or(std::max<size_t>(1, tbb::info::default_concurrency() / shape.servers));
  if (options.listen) {
    const Address address = Address::parse(*options.listen);
    if (!address.loopback()) shape.public_host = address.host;
  }
  return shape;
}

void check_copies(const pb::Run& run, size_t servers) {
  if (run.copies() > servers)
    throw InputError("{} servers cannot hold {} copies: lower --copies", servers, run.copies());
}

// The other runs go on too, and their kept steps are gathered on the servers that stay.
void check_copies_of_other_runs(const pb::ClusterConfig& config, size_t servers) {
  if (servers >= count_voting(config)) return;
  for (const pb::Run* run : visible_runs(config)) {
    if (run->copies() <= servers) continue;
    throw InputError(
        "{} servers cannot hold the {} copies of run {}: keep more servers, or first resume that run with fewer "
        "--copies",
        servers, run->copies(), run->name());
  }
}

// The servers pose as separate machines, so the pool cannot tell that they share this one's memory.
void check_memory(uint64_t particles, size_t servers) {
  constexpr double kMiB = 1 << 20;
  const auto needed = static_cast<double>(particles) * balance::kMemoryBytesOwned;
  const auto offered = static_cast<double>(servers * memory_for_particles(available_memory_bytes() / servers));
  if (needed <= offered) return;
  throw InputError(
      "{} particles need at least {:.0f} MiB of memory, and {} servers on this machine have {:.0f} MiB for particles",
      particles, needed / kMiB, servers, offered / kMiB);
}

Started found(const RunFolder& folder, const LocalPool& pool, const InitialConditions& ic, const pb::Run& settings) {
  folder.begin_founding();
  try {
    MetadataRecord metadata_record = found_pool(folder, pool.members(), ic, settings, [] {
      if (interrupted) throw Error("interrupted while loading the initial conditions");
    });
    folder.finish_founding();
    const RunId run = metadata_record.run().id();
    return {std::move(metadata_record), run};
  } catch (...) {
    folder.discard();
    throw;
  }
}

// The run that will be deleted once this one has computed a step, or null.
const pb::Run* run_to_be_replaced(const MetadataRecord& metadata_record, const pb::Run& run) {
  const pb::Run* old = find_run(metadata_record.config, run.replaces());
  const bool is_pending = old && !old->hidden() && !is_replacement_withdrawn(metadata_record.config, run) &&
                          !has_advanced(run, history_of(metadata_record.histories, run.id()));
  return is_pending ? old : nullptr;
}

// The operator may start the pool just to call a replacement off.
void pause_replacements(MetadataRecord& metadata_record) {
  for (pb::Run& run : *metadata_record.config.mutable_runs()) {
    const pb::Run* old = run_to_be_replaced(metadata_record, run);
    if (!old || run.state() != pb::Run::RUNNING || (run.has_last_step() && run.last_step() <= run.first_step()))
      continue;
    run.set_state(pb::Run::PAUSED);
    spdlog::warn("run {} is paused, since its next step would delete run {}; `driftwell resume --run {}` lets it go on",
                 run.name(), old->name(), run_id_text(run.id()));
  }
}

bool is_asked_to_go_on(const Options& options) {
  return options.run.steps || options.run.until || !options.resumed_run.empty();
}

void prepare_to_resume(MetadataRecord& metadata_record, pb::Run& run, const Options& all_options, size_t servers,
                       bool only_starts) {
  const RunOptions& options = all_options.run;
  const History& history = history_of(metadata_record.histories, run.id());
  const pb::Run* namesake = options.name ? find_run(metadata_record.config, *options.name) : nullptr;
  if (namesake && namesake != &run) throw InputError("the pool has a run named {} already", *options.name);
  const pb::Run before = run;
  options.apply(run);
  // Only a run that has reached its last step goes on without one.
  const bool keeps_its_end =
      only_starts || (!options.steps && before.last_step() > newest_or_first(before, history).value);
  if (keeps_its_end && before.has_last_step()) run.set_last_step(before.last_step());
  if (snapshot_period(run) != snapshot_period(before)) {
    begin_new_snapshot_period(metadata_record.config, history, before, run);
  }
  const Step next = std::max(history.end(), Step{run.first_step()});
  if (run.keep_every() != before.keep_every()) {
    begin_new_schedule(*metadata_record.config.mutable_retention(), before, run, next);
  }
  check_copies(run, servers);
  check_copies_of_other_runs(metadata_record.config, servers);
  if (!history.empty()) check_memory(history.newest().tally().count(), servers);
  if (const uint64_t newest = newest_or_first(run, history).value; options.steps && *options.steps < newest) {
    const std::string end =
        options.until ? fmt::format("--until {}", *options.until) : fmt::format("--steps {}", *options.steps);
    throw InputError("{} is in the past: step {} is committed", end, newest);
  }
  require_physics_version(run.physics().version());
  if (only_starts) return pause_replacements(metadata_record);

  if (const pb::Run* old = run_to_be_replaced(metadata_record, run)) {
    const bool would_go_on =
        before.state() == pb::Run::RUNNING && (!before.has_last_step() || before.last_step() > before.first_step());
    if (!is_asked_to_go_on(all_options) && !would_go_on) {
      throw InputError(
          "resuming run {} would delete run {}, which it is to replace. Give `--run {}` if that is meant, or --stay to "
          "start the pool and leave its runs as they are",
          run.name(), old->name(), run_id_text(run.id()));
    }
    spdlog::warn("run {} will be deleted once run {} has computed a step", old->name(), run.name());
  }
  set_ordered_state(run, pb::Run::RUNNING);
  run.clear_failure();
  for (pb::Run& other : *metadata_record.config.mutable_runs()) {
    if (other.replaces() == run.id()) other.clear_replaces();  // As after `driftwell resume`.
  }
}

// Returns whether `id` names a replaced run, which is then back. This command follows a run, so it cannot start a pool
// that has only replaced ones for `driftwell resume` to work on.
bool bring_back_if_replaced(const RunFolder& folder, MetadataRecord& record, const std::string& id) {
  pb::ClusterConfig& config = record.config;
  std::string advice;
  for (pb::Run& run : *config.mutable_runs()) {
    if (!is_recoverable(run)) continue;
    if (run_id_text(run.id()) == id) {
      if (const std::string why = clash_of_names(config, run, ""); !why.empty()) throw InputError("{}", why);
      tell_of_recovery(config, run);
      const DiskOutlook disks{.usable_bytes = std::filesystem::space(folder.root()).available};
      config.mutable_retention()->clear_losses();  // They were found without this run.
      recover_run(config, {config, record.histories, Timing(), config.retention().clock_ms(), disks}, run);
      return true;
    }
    advice += fmt::format("; `--run {}` brings back the replaced run {}", run_id_text(run.id()), run.name());
  }
  if (!std::ranges::all_of(config.runs(), &pb::Run::hidden)) return false;
  throw InputError("the pool has no run{}", advice);
}

struct Followed {
  RunId run = 0;
  bool is_left_as_it_is = false;
};

// Without --run, it is the run that the pool was working on.
Followed choose_run(const RunList& runs, const Options& options) {
  if (is_asked_to_go_on(options)) return {runs.to_halt(options.resumed_run).id};
  if (const ListedRun* own = runs.at_work()) return {own->id, options.stay};
  const auto under_way = std::ranges::find_if(runs.all(), &ListedRun::is_under_way);  // A submitter's.
  if (runs.at_stage("").empty() && under_way != runs.all().end()) return {under_way->id, true};
  if (runs.at_stage("").empty() && options.stay) return {runs.all().back().id, true};
  // If no run is to be resumed, there is nothing to choose among several paused ones.
  if (options.stay) return {(runs.at_stage("paused").size() > 1 ? runs.to_read("") : runs.to_resume("")).id, true};
  const ListedRun& run = runs.to_resume("");
  return {run.id, under_way != runs.all().end() && run.stage != "paused"};
}

// Turns --until into --steps.
Started resume(const RunFolder& folder, const LocalPool& pool, Options& options) {
  Started started;
  started.record = enrol_again(folder, pool.members(), [&](MetadataRecord& record) {
    started.is_brought_back = bring_back_if_replaced(folder, record, options.resumed_run);
    const Followed followed = choose_run(RunList(run_list_json(record.config, record.histories)), options);
    started.run = followed.run;
    if (options.run.until) options.run.steps = step_at_time(*find_run(record.config, started.run), *options.run.until);
    prepare_to_resume(record, *find_run(record.config, started.run), options, pool.members().size(),
                      followed.is_left_as_it_is);
    return started.run;
  });
  return started;
}

void announce(const RunFolder& folder, const LocalPool& pool, const PoolShape& shape, const std::optional<Proxy>& proxy,
              bool print_link) {
  spdlog::info(
      "{} servers in {} labs, all on this machine: this is a rehearsal of durability, as one disk holds every copy",
      shape.servers, shape.labs);
  std::string url = pool.urls()[0];
  if (proxy) {
    Address address = proxy->address();
    if (address.wildcard()) address.host = host_name();
    url = fmt::format("{}://{}", shape.public_host ? "https" : "http", address.text());
  }
  spdlog::info("the pool answers at {}/ with the token in {}", url, folder.token_file().string());
  if (print_link) spdlog::info("watch it at {}/#token={}", url, folder.read_token());
  if (shape.public_host) spdlog::info("clients should trust {}", Authority(folder.keys()).certificate_file().string());
}

void watch_to_the_end(RunWatch& watch, const RunFolder& folder, const Options& options) {
  while (!interrupted && !watch.finished()) watch.poll();
  const char* const outcome = watch.dt_pause().empty() ? "has ended" : "is paused";
  if (options.stay && !interrupted) spdlog::info("the run {}, and the pool goes on answering until Ctrl-C", outcome);
  if (options.linger_s > 0 && !interrupted) {
    spdlog::info("the run {}, and the pool goes on answering for {} s", outcome, options.linger_s);
  }
  const auto end = StepPrinter::Clock::now() + std::chrono::seconds(options.linger_s);
  while (!interrupted && (options.stay || StepPrinter::Clock::now() < end || folder.is_kept_up())) watch.poll();
  if (!watch.finished()) spdlog::info("stopping: `driftwell run --dir {}` resumes", options.dir);
  if (interrupted || watch.dt_pause().empty()) return;
  throw Error("{0} For either, first start the pool with `driftwell run --dir {1} --stay`, and add `--pool {1}`",
              watch.dt_pause(), options.dir);
}

void serve(const Options& options, const RunFolder& folder, const LocalPool& pool, const Started& started,
           std::optional<Proxy>& proxy) {
  const pb::Run& run = *find_run(started.record.config, started.run);
  const History& history = history_of(started.record.histories, run.id());
  if (started.record.config.runs_size() > 1) spdlog::info("the pool has several runs; this follows {}", run.name());
  StepLog log(step_log_file(folder, run));
  log.mark(standings_of(started.record.config, run));
  for (const pb::Commit* commit : history.since(Step{0})) log.append(run, *commit);
  const Step first = newest_or_first(run, history);

  // Declared before the servers, so that it ends after them.
  const auto feed = std::make_shared<CommitFeed>(pool.urls(), PoolFolder(folder.root()).key(), run.id(), first);
  ServerProcesses servers(folder, pool.servers());
  folder.write_servers(servers.servers());
  const OtherRunsLog other_runs(folder, pool.urls(), PoolFolder(folder.root()).key(), run.id());
  if (proxy) {
    proxy->start([feed, &pool] {
      std::vector<uint16_t> ports;
      for (const size_t server : feed->by_freshness()) ports.push_back(pool.public_port(server));
      return ports;
    });
  }
  StepPrinter::Options printing{options.json, run.start_time(), run.physics().dt(), options.run.steps, options.started};
  printing.substeps = from_wire(run.physics()).substeps;
  printing.start_step = run.start_time_step();
  if (const pb::Commit* one = history.find(Step{run.first_step() + 1})) printing.first_energy.emplace(*one);
  RunWatch watch(folder, servers, *feed, log, printing);
  if (started.is_brought_back) {
    std::set<Step> steps = lasting_steps(started.record.config, run.id(), first);
    for (const uint64_t step : kept_step_numbers(started.record.config, run, started.record.histories))
      steps.insert({step});  // With those that it shares with its ancestors.
    steps.insert(first);
    watch.await_steps(std::move(steps));
  }
  watch_to_the_end(watch, folder, options);
  // Other runs' snapshots count only if they were skipped under this command.
  pb::ClusterConfig before = started.record.config;
  forget_skipped_snapshots(before, run.id());
  const std::vector<std::string> of_other_runs = skipped_snapshot_alerts(before);
  for (const std::string& alert : watch.skipped_snapshots()) {
    if (std::ranges::count(of_other_runs, alert) > 0) continue;
    throw Error(
        "not every snapshot was written: see the alerts above. `driftwell export` can still get those steps, and "
        "another --snapshot-every ends the alert");
  }
}

void run(Options options) {
  const RunFolder folder(options.dir);
  check_folder(options, folder);
  const bool is_new = !options.physics.ic.empty();
  const PoolShape shape = choose_shape(options, folder.read_servers());
  pb::Run settings = options.run.new_run();
  check_copies(settings, shape.servers);
  allow_many_open_files();
  const LocalPool pool(folder, shape);
  std::optional<Proxy> proxy;
  if (options.listen) proxy.emplace(Address::parse(*options.listen));
  std::optional<InitialConditions> ic;
  if (is_new) ic = options.physics.resolve();
  if (ic) check_memory(ic->count, shape.servers);
  if (ic && options.run.until) {
    options.run.steps = step_at_time(describe_run(*ic, {}), *options.run.until);
    options.run.apply(settings);
  }

  const Descriptor lock = lock_folder(folder.root());
  catch_signals();
  const Started started = is_new ? found(folder, pool, *ic, settings) : resume(folder, pool, options);
  if (ic) print_notes(*ic);
  ic.reset();
  announce(folder, pool, shape, proxy, options.print_link);
  try {
    serve(options, folder, pool, started, proxy);
    note_stop(folder);
  } catch (const StartError&) {
    if (is_new) folder.discard();
    throw;
  }
}

}  // namespace

void add_run_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("run", "Run a simulation on a pool of servers on this machine, or resume one");
  options->physics.add_to(command);
  command.add_option("--dir", options->dir, "The run's folder")->required();
  add_run_option(command, options->resumed_run, "The run to resume (default: the one that the pool was working on)")
      ->excludes("--ic");
  options->run.add_to(command);
  command.add_option("--servers", options->servers, "Server processes (default 3, or as before)")
      ->check(whole_number(2, kMaxServers));
  command.add_option("--labs", options->labs, "Labs to deal them into (default 3)")
      ->check(whole_number(1, kMaxServers));
  command.add_option("--threads", options->threads, "Compute threads for each server (default: a share of the cores)")
      ->check(whole_number(1, kMaxThreads));
  command.add_option("--listen", options->listen, "HOST:PORT at which the pool answers, whichever servers are up");
  // This and --linger are off by default, so that the command ends with its run. Turn one on to query the finished run,
  // or to look at its page. The gain was not measured. No journal entry covers them.
  command.add_flag("--stay", options->stay,
                   "Go on answering after the last step, until SIGINT or SIGTERM. Without --steps or --run, it resumes "
                   "no run that has ended or is paused");
  command.add_option("--linger", options->linger_s, "Go on answering for this many seconds after the last step")
      ->excludes("--stay");
  // Off by default, since people read the output. Turn it on for a script, which then need not parse prose. The gain
  // was not measured. No journal entry covers it.
  command.add_flag("--json", options->json, "Print a line of JSON for each step as it commits");
  // Off by default, since the secret would end up in logs. Turn it on at your own terminal, to open the page with one
  // click. The gain was not measured. No journal entry covers it.
  command.add_flag("--print-link", options->print_link, "Print a link to the page, with the secret token in it");
  // Off by default, since anyone who reaches the ports could then pose as a server. Turn it on only on a machine of
  // your own, such as for a measurement. It cuts the CPU time of a megabyte on the links from 1.31 to 0.61 ms. See
  // journal/trials/cost-of-tls-and-audits.md.
  command.add_flag("--no-tls", options->no_tls, "Leave the links between the servers unencrypted");
  command.callback([options] { run(*options); });
}

}  // namespace driftwell
