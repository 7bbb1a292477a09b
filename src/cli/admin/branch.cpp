#include "cli/admin/branch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <set>
#include <thread>

#include "cli/new_run.h"
#include "cluster/common/context.h"
#include "cluster/leader/holdings.h"
#include "platform/http/admin_routes.h"
#include "platform/http/http_pool.h"
#include "platform/proto_json.h"
#include "query/records.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kMaxAtOnce = 256;                          // Well within the usual limit on open files.
constexpr auto kTimeoutForAList = std::chrono::seconds(5);  // Dead servers are asked too.

// Runs `task` for many servers side by side, and passes over those for which it fails.
void for_each_server(Participants& servers, const std::function<void(pb::NodeStatus&)>& task) {
  std::vector<pb::NodeStatus*> all;
  for (auto& entry : servers) all.push_back(&entry.second);
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    for (size_t i = next++; i < all.size(); i = next++) {
      try {
        task(*all[i]);
      } catch (const Error& error) {
        spdlog::warn("passing over {}: {}", all[i]->server().name(), error.what());
      }
    }
  };
  std::vector<std::jthread> threads(std::min(all.size(), kMaxAtOnce));
  for (std::jthread& thread : threads) thread = std::jthread(work);
}

Participants ask_for_holdings(RemotePool& pool, Step step) {
  const pb::ClusterConfig config = pool.config();
  Participants servers;
  for (const pb::MemberEntry& member : config.members()) {
    if (member.state() != pb::MemberEntry::LEAVING) *servers[id_of(member.server())].mutable_server() = member.server();
  }
  const std::string target = http_target(kHoldingsPath, {{"step", std::to_string(step.value)}});
  for_each_server(servers, [&](pb::NodeStatus& node_status) {
    const HttpClient client = pool.client(node_status.server().url()).with_timeout(kTimeoutForAList);
    *node_status.mutable_slices() = from_json<pb::NodeStatus>(expect_success(client.get(target)).body).slices();
  });
  return servers;
}

// Leaves in each standing only the slices that the server has stored for the new run.
void store_again(RemotePool& pool, Participants& servers, const Version& version, RunId run) {
  const std::string target = http_target(kBranchPath, {{"run", std::to_string(run)}});
  for_each_server(servers, [&](pb::NodeStatus& node_status) {
    const auto held = std::exchange(*node_status.mutable_slices(), {});
    const HttpClient client = pool.client(node_status.server().url());
    for (const pb::SliceInfo& slice : held) {
      if (from_wire(slice.version()) != version) continue;
      request_patiently(client, "POST", target, to_json(slice));
      *node_status.add_slices() = slice;
    }
  });
}

// The version of the commit's step, if each of its slices is on two machines.
std::optional<Version> version_held_twice(const pb::Run& run, const pb::Commit& commit, const Participants& servers) {
  History history;
  history.add(commit);
  const std::optional<WholeVersion> whole = newest_whole_version(run, history, servers);
  const auto is_held_twice = [&](const FoundSlice& slice) {
    std::set<std::string> machines;
    for (const ServerId holder : slice.holders) machines.insert(servers.at(holder).server().machine());
    return machines.size() >= 2;
  };
  if (!whole || !std::all_of(whole->slices.begin(), whole->slices.end(), is_held_twice)) return std::nullopt;
  return whole->version;
}

std::nullopt_t decline(Step step, const char* why) {
  spdlog::warn("step {} has to pass through this machine, since {}", step.value, why);
  return std::nullopt;
}

}  // namespace

std::optional<pb::Run> branch_in_place(RemotePool& pool, Step step, const PhysicsChoices& choices,
                                       const pb::Run& settings) {
  const pb::HistoryPage page = fetch_history(pool.client(), step, 0);
  // The download will say why not.
  if (page.commits().empty() || page.commits(0).step() != step.value) return std::nullopt;
  const pb::Run& parent = page.run();
  const pb::Commit& commit = page.commits(0);
  const std::optional<InitialConditions> ic = continue_on_grid(
      {.physics = from_wire(parent.physics()), .start_time = time_of(parent, step), .units = units_of(parent)},
      choices);
  if (!ic) return decline(step, "the new physics needs another grid");

  Participants servers = ask_for_holdings(pool, step);
  const std::optional<Version> version = version_held_twice(parent, commit, servers);
  if (!version) return decline(step, "not all of it was found on two machines");

  pb::Run run = describe_run(*ic, settings);
  *run.mutable_initial() = commit.tally();
  pool.expect_run(run.id());
  store_again(pool, servers, *version, run.id());
  if (!version_held_twice(parent, commit, servers)) return decline(step, "some of its holders failed");
  return run;
}

}  // namespace driftwell
