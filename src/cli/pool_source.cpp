#include "cli/pool_source.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace driftwell {
namespace {

// A server on this machine that takes longer to say whether it can answer is passed over.
constexpr auto kProbeTimeout = std::chrono::seconds(3);

void ask(const HttpClient& client, const std::function<void(const HttpClient&)>& live) {
  try {
    live(client);
  } catch (const HttpError& error) {
    if (error.status / 100 == 4 && error.status != 429) throw InputError("{}", error.what());
    throw;
  }
}

bool ask_local_servers(const RunFolder& folder, const std::function<void(const HttpClient&)>& live) {
  const std::string token = folder.read_token();
  for (const LocalServer& server : folder.read_servers()) {
    try {
      expect_success(HttpClient({server.url, token, nullptr, kProbeTimeout}).get("/v1/status"));
      ask(HttpClient({server.url, token}), live);
      return true;
    } catch (const ConnectionError& error) {
      spdlog::debug("{}: {}", server.name, error.what());
    } catch (const HttpError& error) {
      spdlog::debug("{}: {}", server.name, error.what());
    }
  }
  return false;
}

}  // namespace

void read_pool(const std::string& from, const std::function<void(const HttpClient&)>& live,
               const std::function<void(const RunFolder&)>& stopped) {
  if (from.find("://") != std::string::npos) {
    const char* token = std::getenv("DRIFTWELL_TOKEN");
    if (token == nullptr || *token == '\0') throw InputError("set DRIFTWELL_TOKEN to a token for {}", from);
    std::string secret = token;
    secret.erase(secret.find_last_not_of(" \r\n") + 1);
    return ask(HttpClient({from, secret}), live);
  }
  const RunFolder folder(from);
  if (!folder.holds_run()) throw InputError("{} holds no run", from);
  if (folder.in_use()) {
    if (ask_local_servers(folder, live)) return;
    spdlog::warn("no server answers for the pool, so their folders are read instead");
  }
  stopped(folder);
}

}  // namespace driftwell
