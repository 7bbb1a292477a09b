#include "cli/pool_source.h"

#include <spdlog/spdlog.h>

#include <map>
#include <set>
#include <thread>

#include "cli/admin/pool_folder.h"
#include "cli/admin/remote_pool.h"

namespace driftwell {
namespace {

// A server on this machine that takes longer to say whether it can answer is passed over.
constexpr auto kProbeTimeout = std::chrono::seconds(3);
// Servers that restart, or that ask for another try, get as long as those of any other pool.
constexpr auto kPatience = std::chrono::seconds(30);
constexpr auto kPause = std::chrono::milliseconds(500);

void ask(PoolClient pool, const std::function<void(PoolClient&)>& live) {
  try {
    live(pool);
  } catch (const HttpError& error) {
    if (error.status / 100 == 4 && error.status != 429) throw InputError("{}", error.what());
    throw;
  }
}

// `told` has the servers whose trouble has been logged. `refusal` gets the last reason that a server in touch gave.
bool ask_local_servers(const RunFolder& folder, const pb::OperatorKey& key,
                       const std::function<void(PoolClient&)>& live, std::set<std::string>& told,
                       std::string& refusal) {
  for (const LocalServer& server : folder.read_servers()) {
    std::error_code missing;  // A copy that is still starting lists the original's servers.
    if (!std::filesystem::equivalent(server.dir.parent_path().parent_path(), folder.root(), missing)) continue;
    bool is_in_touch = false;
    try {
      const HttpClient client(signing_config(server.url, key));
      expect_success(client.with_timeout(kProbeTimeout).get("/v1/status"));
      is_in_touch = true;
      ask(PoolClient(client), live);
      return true;
    } catch (const ConnectionError& error) {
      spdlog::debug("{}: {}", server.name, error.what());
    } catch (const HttpError& error) {
      if (is_in_touch || error.status == 429) refusal = error.what();
      if (told.insert(server.name).second) spdlog::info("{}: {}", server.name, error.what());
    }
  }
  return false;
}

// A server may fail after it has been chosen. Each gets one try.
void ask_seeds(const std::string& folder, Knowledge needed, const std::function<void(PoolClient&)>& live) {
  RemotePool pool(folder);
  std::map<std::string, std::string> failures;
  while (true) {
    pool.request("GET", needed == Knowledge::current ? "/v1/runs?current=1" : "/v1/status");  // Finds such a server.
    const HttpClient client = pool.client();
    if (failures.contains(client.url())) throw ConnectionError("{}", failures.at(client.url()));
    try {
      ask(PoolClient(client, pool.other_clients()), live);
      if (needed == Knowledge::last_known) pool.certify_newcomers();
      return;
    } catch (const ConnectionError& error) {
      spdlog::info("{}", failures[client.url()] = error.what());
      pool.turn_to_next_server();
    }
  }
}

// The servers may write meanwhile, so what seems to be missing proves no loss.
void read_folders_in_use(const RunFolder& folder, const std::function<void(const RunFolder&)>& stopped,
                         const std::string& refusal) try {
  spdlog::warn("no server {}, so their folders are read instead",
               refusal.empty() ? "answers for the pool" : "takes the request now");
  stopped(folder);
} catch (const DataError& error) {
  spdlog::debug("{}", error.what());
  if (!refusal.empty()) throw Error("the pool refuses for now: {}", refusal);
  throw Error("the pool does not answer, and its folders are not whole while it runs: try again, or stop it first");
} catch (const ConnectionError&) {
  if (!refusal.empty()) throw Error("the pool refuses for now: {}", refusal);
  throw;
}

}  // namespace

void read_pool(const std::string& from, const std::function<void(PoolClient&)>& live,
               const std::function<void(const RunFolder&)>& stopped, Knowledge needed) {
  if (is_url(from)) return ask(PoolClient(RemotePool(from).client()), live);
  if (PoolFolder::was_founded(from)) return ask_seeds(from, needed, live);
  const RunFolder folder(from);
  if (!folder.holds_run()) throw InputError("{} holds no run", from);
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  std::set<std::string> told;
  std::string refusal;
  while (folder.in_use()) {
    if (ask_local_servers(folder, PoolFolder(from).key(), live, told, refusal)) return;
    if (needed == Knowledge::last_known || std::chrono::steady_clock::now() > deadline)
      return read_folders_in_use(folder, stopped, refusal);
    std::this_thread::sleep_for(kPause);
  }
  stopped(folder);
}

}  // namespace driftwell
