#include "cli/admin/replaced_runs.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "api/client.h"
#include "cluster/catalog/runs.h"

namespace driftwell {

bool can_be_read(RemotePool& pool, RunId run, Step step) {
  constexpr std::chrono::milliseconds kAskAgainAfter(250);
  const std::string target = fmt::format("{}/steps/{}", run_path(run_id_text(run)), step.value);
  if (pool.client().get(target).status == 200) return true;
  // The server may have been between two leaders.
  std::this_thread::sleep_for(kAskAgainAfter);
  pool.runs();
  return pool.client().get(target).status == 200;
}

std::optional<pb::Run> find_recoverable_run(RemotePool& pool, const std::string& id) {
  if (id.size() != run_id_text(0).size()) return std::nullopt;
  const pb::ClusterConfig config = pool.config_about(0);
  for (const pb::Run& run : config.runs()) {
    if (is_recoverable(run) && run_id_text(run.id()) == id) return run;
  }
  return std::nullopt;
}

void bring_back(RemotePool& pool, const pb::Run& run) {
  pb::Command command;
  command.set_run(run.id());
  command.set_set_state(pb::Run::STOPPED);
  command.mutable_expected_settings()->set_replaced_by(run.replaced_by());
  pool.command(command);
}

std::string delete_for_good(RemotePool& pool, RunId run, RunId replaced_by, bool force) {
  pb::Command command;
  command.set_force(force);
  command.set_run(run);
  if (replaced_by != 0) command.mutable_expected_settings()->set_replaced_by(replaced_by);
  command.set_delete_run(true);
  return pool.command(command);
}

std::vector<RunId> runs_superseded_by(RemotePool& pool, const ListedRun& run) {
  const pb::ClusterConfig config = pool.config_about(run.id);
  std::vector<RunId> superseded;
  for (const pb::Run& other : config.runs()) {
    if (is_recoverable(other) && other.replaced_by() == run.id) superseded.push_back(other.id());
  }
  const pb::Run* listed = find_run(config, run.id);
  if (superseded.empty() || !listed || run.step <= listed->first_step()) return {};
  return can_be_read(pool, run.id, {*run.step}) ? superseded : std::vector<RunId>();
}

void delete_superseded_runs(RemotePool& pool, const std::vector<RunId>& runs, RunId replacement) {
  for (const RunId id : runs) {
    const std::optional<pb::Run> run = find_recoverable_run(pool, run_id_text(id));
    if (!run || run->replaced_by() != replacement) continue;
    try {
      spdlog::info("{}", delete_for_good(pool, id, replacement));
    } catch (const InputError& refusal) {
      spdlog::info("run {} stays: {}", run->name(), refusal.what());
    }
  }
}

void tell_of_recovery(const pb::ClusterConfig& config, const pb::Run& run) {
  for (const pb::Run& other : config.runs()) {
    if (other.hidden() || other.name() != run.name() || other.id() == run.id()) continue;
    spdlog::warn("the name {} will mean the old run again, so give the ID {} for its replacement", other.name(),
                 run_id_text(other.id()));
  }
  spdlog::info("the replaced run {} is back, and its kept steps will be recomputed", run.name());
}

}  // namespace driftwell
