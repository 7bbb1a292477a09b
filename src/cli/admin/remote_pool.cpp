#include "cli/admin/remote_pool.h"

#include <algorithm>
#include <thread>

#include "cli/admin/pool_folder.h"
#include "platform/files.h"
#include "platform/http/admin_routes.h"
#include "platform/proto_json.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeout = 30s;
constexpr auto kPause = 200ms;
constexpr auto kLongestSilence = 15s;  // A server gives up on the leader sooner.
constexpr auto kLongestConnect = 2s;   // Enough for one lost packet. A seed that is gone costs every command this.

}  // namespace

CLI::Option* add_pool_option(CLI::App& command, std::string& pool) {
  // CLI11 gives the variable to commands that were not named too, and several may share `pool`.
  const auto take = [&command, &pool](const std::string& value) {
    if (command.parsed()) pool = value;
  };
  return command.add_option_function<std::string>("--pool", take, "The operator's folder, or a server's URL")
      ->envname("DRIFTWELL_POOL");
}

RemotePool::RemotePool(const std::string& pool) {
  if (is_url(pool)) {
    const char* const token = std::getenv("DRIFTWELL_TOKEN");
    if (!token || *token == '\0') throw InputError("set DRIFTWELL_TOKEN to a token for {}", pool);
    urls_ = {pool};
    token_ = token;
  } else {
    const PoolFolder folder(pool);
    urls_ = folder.urls();
    token_ = read_file(folder.token_file());
    ::setenv("DRIFTWELL_CA", folder.authority().certificate_file().c_str(), 1);
  }
  token_.erase(token_.find_last_not_of("\r\n ") + 1);
}

HttpClient RemotePool::client(const std::string& url) const { return HttpClient({.url = url, .token = token_}); }

HttpResponse RemotePool::request(const std::string& method, const std::string& target, ByteView body) {
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  while (true) {
    std::string trouble;
    try {
      const HttpClient server(
          {.url = urls_.front(), .token = token_, .timeout = kLongestSilence, .connect_timeout = kLongestConnect});
      return expect_success(server.request(method, target, body));
    } catch (const HttpError& error) {
      if (error.status < 500 && error.status != 429) throw InputError("{}", error.what());
      trouble = error.what();
    } catch (const ConnectionError& error) {
      trouble = error.what();
    }
    if (std::chrono::steady_clock::now() > deadline) throw Error("the pool does not answer: {}", trouble);
    std::rotate(urls_.begin(), urls_.begin() + 1, urls_.end());
    std::this_thread::sleep_for(kPause);
  }
}

void RemotePool::command(const pb::Command& command) { request("POST", kCommandPath, to_json(command)); }

void RemotePool::expect_run(RunId run) {
  pb::Command announcement;
  announcement.set_expect_run(run);
  command(announcement);
}

void RemotePool::set_note(const std::string& key, const std::optional<Bytes>& value) {
  pb::Command change;
  change.mutable_note()->set_key(key);
  if (value) change.mutable_note()->set_value(*value);
  command(change);
}

pb::ClusterConfig RemotePool::config() { return from_json<pb::ClusterConfig>(request("GET", kConfigPath).body); }

}  // namespace driftwell
