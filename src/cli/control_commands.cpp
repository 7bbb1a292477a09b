// The operator's one-line commands to a live pool: pause, resume, stop, leave, remove, pardon and trust-disks.
#include <spdlog/spdlog.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "app/handover_note.h"
#include "app/server.h"
#include "cli/admin/access_editor.h"
#include "cli/admin/departure.h"
#include "cli/admin/replaced_runs.h"
#include "cli/commands.h"
#include "cli/flags.h"
#include "cluster/catalog/runs.h"
#include "cluster/consensus/quorum.h"
#include "platform/files.h"
#include "query/answers/snapshots.h"

namespace driftwell {
namespace {

struct Options {
  std::string pool;
  std::string run;
  std::string server;
  std::string dir;
  std::string invitation;
  std::optional<uint64_t> steps;
  bool force = false;
  bool restart = false;
  bool all = false;
};

void set_state(RemotePool& pool, const ListedRun& run, pb::Run::State state) {
  pb::Command command;
  command.set_run(run.id);
  command.set_set_state(state);
  pool.command(command);
}

void halt(const Options& options, pb::Run::State state) {
  RemotePool pool(options.pool);
  const RunList before = pool.runs();
  if (options.run.empty() && before.at_stage("advancing").size() > 1)
    throw InputError("several runs advance, so choose one with --run");
  const ListedRun& run = before.to_halt(options.run);
  set_state(pool, run, state);
  spdlog::info("run {} is {}", run.name, state == pb::Run::PAUSED ? "paused" : "stopped");
  const RunList runs = pool.runs();
  if (const ListedRun* next = runs.at_work(); next && next->id != run.id) {
    spdlog::info("the pool goes on with run {}", next->name);
  }
}

// The leader would take any last step without a word, and the run would just stand still.
void check_steps_left(const ListedRun& run, std::optional<uint64_t> new_last_step) {
  if (!run.step) return;
  if (new_last_step && *new_last_step < *run.step) {
    throw InputError("--steps {} is in the past: step {} is committed", *new_last_step, *run.step);
  }
  if (!new_last_step && run.last_step == run.step) {
    spdlog::warn("the run is at its last step, {}: give a later one with --steps", *run.step);
  }
}

void resume(const Options& options) {
  RemotePool pool(options.pool);
  if (const std::optional<pb::Run> replaced = find_recoverable_run(pool, options.run)) {
    bring_back(pool, *replaced);
    tell_of_recovery(pool.config(), *replaced);
  }
  const RunList runs = pool.runs();
  const ListedRun& run = runs.to_resume(options.run);
  check_steps_left(run, options.steps);
  if (options.steps) {
    pb::Command command;
    command.set_run(run.id);
    command.set_set_last_step(*options.steps);
    pool.command(command);
  }
  set_state(pool, run, pb::Run::RUNNING);
  const ListedRun* ahead = runs.ahead_of(run.id);
  if (ahead) return spdlog::info("run {} waits for its turn after {}", run.name, ahead->name);
  spdlog::info("run {} is resumed", run.name);
}

// The pool takes a forced removal of any name, since only the servers themselves know which seeds they wait for.
void send_away_any_name(RemotePool& pool, const pb::Command& order) {
  if (!order.force()) return send_away(pool, order);
  const pb::ClusterConfig before = pool.config();
  send_away(pool, order);
  if (find_member(before, server_id(order.remove()))) return;
  spdlog::warn("no member is named {}, so none was removed; if that is a seed, no restart will wait for it any longer",
               order.remove());
}

void send_away(const Options& options, bool for_good) {
  if (options.pool.empty() && options.invitation.empty()) throw InputError("give --pool, or a lab's --invitation");
  RemotePool pool = options.invitation.empty() ? RemotePool(options.pool)
                                               : RemotePool(read_invitation(options.invitation), options.pool);
  pb::Command command;
  for_good ? command.set_remove(options.server) : command.set_drain(options.server);
  command.set_force(options.force);
  if (!for_good || !pool.folder()) return send_away_any_name(pool, command);
  const std::vector<AccessEditor::Member> members = AccessEditor(pool).members();
  for (const AccessEditor::Member& member : members)
    pool.also_try({member.url()});  // All seeds may be on their way out.
  // Its machine may pass into other hands.
  const auto replace_as_seed = [&] {
    const Descriptor lock = pool.folder()->lock_seeds();
    AccessEditor editor(pool);
    editor.catch_up();
    pool.turn_from({options.server}, editor.members());
  };
  // An earlier command may have been interrupted.
  if (std::ranges::count(members, options.server, &AccessEditor::Member::name) == 0) replace_as_seed();
  send_away_any_name(pool, command);
  replace_as_seed();
}

// A server has its folder open for as long as it runs.
bool has_folder_open(pid_t pid, const std::filesystem::path& dir) {
  namespace fs = std::filesystem;
  std::error_code error, closed;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    if (fs::equivalent(entry->path(), dir, closed)) return true;
  }
  return false;
}

// The pid file outlasts its server, and the next one writes it only once it has started. The number may also be one of
// another container. So it is believed only if that process has the folder.
pid_t find_server(const std::filesystem::path& dir) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
  do {
    if (!folder_is_locked(dir)) throw InputError("no server is running in {}", dir.string());
    pid_t pid = 0;
    if (std::ifstream(pid_file(dir)) >> pid && pid > 0 && has_folder_open(pid, dir)) return pid;
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  } while (std::chrono::steady_clock::now() < deadline);
  throw Error(
      "{} is in use, but its pid file names no process that has it, so nothing was signalled. Its server may still be "
      "starting, or run as another user or in another container",
      dir.string());
}

// A lab's administrator has no operator's token, but may signal the server.
void leave_locally(const std::filesystem::path& dir, bool is_restart) {
  const pid_t pid = find_server(dir);
  HandoverNote note(dir);
  const Descriptor lock = is_restart ? Descriptor() : await_all_copies(dir);
  if (::kill(pid, SIGTERM) != 0) throw Error("cannot signal process {}: {}", pid, std::strerror(errno));
  while (folder_is_locked(dir)) std::this_thread::sleep_for(std::chrono::milliseconds(50));
  if (const std::string why = note.read(); !why.empty()) {
    throw Error(
        "the server has stopped without a whole handover: {}. Keep {}, since it may have the only copy of some data",
        why, dir.string());
  }
}

void leave(const Options& options) {
  if (!options.dir.empty()) return leave_locally(options.dir, options.restart);
  if (options.server.empty() || options.pool.empty()) throw InputError("give either --dir, or a server and --pool");
  send_away(options, false);
}

void pardon(const Options& options) {
  if (!options.all && options.server.empty()) throw InputError("name a server, or give --all");
  pb::Command command;
  options.all ? command.set_pardon_all(true) : command.set_pardon(options.server);
  RemotePool pool(options.pool);
  fmt::print("{}", pool.command(command));
  // The leader then looks for those snapshots, and writes the ones that are truly missing or reports them as lost.
  if (!options.all || !pool.config().notes().contains(kSkippedSnapshotsNote)) return;
  pb::Command withdrawal;
  withdrawal.mutable_note()->set_key(kSkippedSnapshotsNote);
  pool.command(withdrawal);
  fmt::print("Withdrew the reports of skipped snapshots.\n");
}

}  // namespace

void add_control_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  const auto add_about_run = [&](const char* name, const char* help, const char* which) -> CLI::App& {
    CLI::App& command = *app.add_subcommand(name, help);
    add_pool_option(command, options->pool)->required();
    add_run_option(command, options->run, fmt::format("The run (default: {})", which));
    return command;
  };
  add_about_run("pause", "Hold a run at a committed step", "the one that the pool is working on").callback([options] {
    halt(*options, pb::Run::PAUSED);
  });
  add_about_run("resume", "Let a paused or stopped run go on", "the paused one, or else the one at work")
      .callback([options] { resume(*options); })
      ->add_option("--steps", options->steps, "A new last step")
      ->check(whole_number(0, INT64_MAX));
  add_about_run("stop", "End a run; it can still be queried", "the one that the pool is working on")
      .callback([options] { halt(*options, pb::Run::STOPPED); });

  CLI::App& leaving = *app.add_subcommand("leave", "Make a server hand its work over and exit; it stays enrolled");
  add_pool_option(leaving, options->pool);
  leaving.add_option("--dir", options->dir, "The folder of a server on this machine; waits until it has gone")
      ->excludes(leaving.add_option("server", options->server, "Or, for an operator, any server's name"));
  // Off by default, since some data then has one copy until the server is back. Turn it on for a restart or an upgrade,
  // which then copies nothing that others have too. See journal/bugs/closed/local-leave-made-one-copy.md.
  leaving
      .add_flag("--restart", options->restart, "With --dir: it will be back at once, so copy only what it alone has")
      ->needs("--dir");
  leaving.callback([options] { leave(*options); });

  CLI::App& removing = *app.add_subcommand("remove", "Have a server's data copied, and take it out of the membership");
  add_pool_option(removing, options->pool);
  removing.add_option("--invitation", options->invitation, "With this file, a lab removes a stopped server of its own");
  removing.add_option("server", options->server, "Its name")->required();
  // Off by default, since it may give up the last copy of a step. Turn it on when the server's disk is gone for good:
  // the removal then ends without it. The gain was not measured. See journal/decisions/removing-a-server.md.
  removing.add_flag("--force", options->force, "Remove the server even if it may have the last copy of a step");
  removing.callback([options] { send_away(*options, true); });
  CLI::App& pardoning = *app.add_subcommand("pardon", "Let a server that was caught computing wrongly work again");
  add_pool_option(pardoning, options->pool)->required();
  // Off by default, since it also puts a truly faulty machine back to work. Turn it on after an attack, to clear all
  // false bars and alerts at once. The gain was not measured. See journal/decisions/harm-that-outlives-a-revocation.md.
  pardoning.add_flag("--all", options->all, "After an attack: pardon every server, and withdraw every alert")
      ->excludes(pardoning.add_option("server", options->server, "Its name"));
  pardoning.callback([options] { pardon(*options); });

  CLI::App& trusting =
      *app.add_subcommand("trust-disks", "After an outage, vouch that no running server was restored from a backup");
  add_pool_option(trusting, options->pool)->required();
  trusting.callback([options] { RemotePool(options->pool).trust_disks(); });
}

}  // namespace driftwell
