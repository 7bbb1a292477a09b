// `driftwell recheck`: has the pool recompute the steps of a run that are not sound, and waits for the verdict.
#include <spdlog/spdlog.h>

#include <thread>

#include "cli/admin/remote_pool.h"
#include "cli/commands.h"
#include "cluster/catalog/standing.h"
#include "cluster/repair/recheck.h"

namespace driftwell {
namespace {

constexpr std::chrono::milliseconds kFirstPoll(250), kLongestPoll(5000);

struct Options {
  std::string pool;
  std::string run;
  bool cancel = false;
};

// Returns a configuration that has the run, and no recheck of it.
pb::ClusterConfig await_verdict(RemotePool& pool, RunId id) {
  uint64_t reported = 0;
  for (auto pause = kFirstPoll;; pause = std::min(pause + pause / 8, kLongestPoll)) {
    pb::ClusterConfig config = pool.config();
    const pb::Run* run = find_run(config, id);
    if (!run || run->hidden()) throw Error("the run has been deleted");
    if (!run->has_recheck()) return config;
    if (run->recheck().checked_until() > reported) {
      reported = run->recheck().checked_until();
      spdlog::info("the particles agree up to step {}", reported);
    }
    std::this_thread::sleep_for(pause);
  }
}

// A lack of room is no fault of the command, and may pass.
std::string give_order(RemotePool& pool, const pb::Command& order) try {
  return pool.command(order);
} catch (const InputError& refusal) {
  if (std::string_view(refusal.what()).find(kNoRoomToRecheck) == std::string_view::npos) throw;
  throw Error("{}", refusal.what());
}

void recheck(const Options& options) {
  RemotePool pool(options.pool);
  const ListedRun run = pool.runs().to_read(options.run);
  pb::Command command;
  command.set_run(run.id);
  command.set_recheck(!options.cancel);
  const std::string begun = give_order(pool, command);
  if (options.cancel) return spdlog::info("run {} is not being rechecked any more", run.name);
  if (!begun.empty()) spdlog::info("{} It goes on if this command is interrupted.", begun);

  const pb::ClusterConfig config = await_verdict(pool, run.id);
  const pb::Run& checked = *find_run(config, run.id);
  // A branch that waits for its turn has committed nothing, but has its parent's steps.
  const pb::Standing standing = standing_of(doubts_of(config, checked), {}, {run.step.value_or(checked.first_step())});
  if (is_sound(standing)) return fmt::print("Every step of run {} is sound.\n", run.name);
  if (standing.why() == standing_of_input(*find_run(config, run.id)).why()) throw Error("{}", standing.why());
  const auto alert = std::ranges::find(config.alerts(), recheck_alert(run.id), &pb::Alert::key);
  throw Error("{}", alert != config.alerts().end() ? alert->text() : "The recheck has ended early. " + standing.why());
}

}  // namespace

void add_recheck_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("recheck", "Have the pool recompute the steps in doubt, and settle them");
  add_pool_option(command, options->pool)->required();
  add_run_option(command, options->run, "The run (default: the operator's last one that has committed a step)");
  // Off by default, since it does the opposite of the command. Turn it on to give the pool's time back to its runs.
  // See journal/decisions/rechecks.md.
  command.add_flag("--cancel", options->cancel, "Call the recheck off; the steps that it has confirmed stay sound");
  command.callback([options] { recheck(*options); });
}

}  // namespace driftwell
