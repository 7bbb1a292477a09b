#include "cli/admin/replaced_runs.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "api/client.h"
#include "cluster/catalog/runs.h"

namespace driftwell {
namespace {

bool has_own_step(RemotePool& pool, const ListedRun& run) {
  const pb::ClusterConfig config = pool.config_about(run.id);
  const pb::Run* listed = find_run(config, run.id);
  return listed && run.step > listed->first_step();
}

}  // namespace

bool await_replacement(RemotePool& pool, RunId run, RunId replacement) {
  constexpr std::chrono::seconds kLongestWait(30);
  constexpr std::chrono::milliseconds kLookEvery(100);
  const auto deadline = std::chrono::steady_clock::now() + kLongestWait;
  for (;; std::this_thread::sleep_for(kLookEvery)) {
    const RunList runs = pool.runs();
    if (std::ranges::count(runs.all(), run, &ListedRun::id) == 0) {
      const std::optional<pb::Run> replaced = find_recoverable_run(pool, run_id_text(run));
      return replaced && replaced->replaced_by() == replacement;
    }
    const auto listed = std::ranges::find(runs.all(), replacement, &ListedRun::id);
    if (listed == runs.all().end() || runs.ahead_of(replacement) || std::chrono::steady_clock::now() > deadline)
      return false;
    if (!listed->is_under_way() && !has_own_step(pool, *listed)) return false;
  }
}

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
  for (size_t next = 0; next <= superseded.size(); ++next) {
    const RunId successor = next == 0 ? run.id : superseded[next - 1];
    for (const pb::Run& other : config.runs()) {
      if (is_recoverable(other) && other.replaced_by() == successor && std::ranges::count(superseded, other.id()) == 0)
        superseded.push_back(other.id());
    }
  }
  if (superseded.empty() || !has_own_step(pool, run)) return {};
  return can_be_read(pool, run.id, {*run.step}) ? superseded : std::vector<RunId>();
}

void delete_superseded_runs(RemotePool& pool, const std::vector<RunId>& runs, RunId run) {
  for (const RunId id : runs) {
    const std::optional<pb::Run> old = find_recoverable_run(pool, run_id_text(id));
    if (!old || (old->replaced_by() != run && std::ranges::count(runs, old->replaced_by()) == 0)) continue;
    try {
      spdlog::info("{}", delete_for_good(pool, id, old->replaced_by()));
    } catch (const InputError& refusal) {
      spdlog::info("run {} stays: {}", old->name(), refusal.what());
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
