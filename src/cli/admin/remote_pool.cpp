#include "cli/admin/remote_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "api/admin_routes.h"
#include "cli/admin/pool_folder.h"
#include "cluster/state/storage_params.h"
#include "platform/files.h"
#include "platform/proto_json.h"
#include "platform/trust/signed_request.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeout = 30s;
constexpr auto kPause = 200ms;
constexpr auto kLongestSilence = 15s;  // A server gives up on the leader sooner.
constexpr auto kLongestConnect = 2s;   // Enough for one lost packet. A seed that is gone costs every command this.

std::string from_environment(const char* name) {
  const char* const value = std::getenv(name);
  return value != nullptr ? value : "";
}

pb::OperatorKey read_operator_key(const std::filesystem::path& path) {
  if (std::filesystem::is_directory(path)) return PoolFolder(path).key();
  const std::string text = read_file(path);
  try {
    return from_json<pb::OperatorKey>(text);
  } catch (const InputError&) {
    // The parser's own message could quote the key.
    throw InputError("DRIFTWELL_KEY must name the pool's folder, or a file from `driftwell token --operator`");
  }
}

}  // namespace

CLI::Option* add_pool_option(CLI::App& command, std::string& pool) {
  // CLI11 gives the variable to commands that were not named too, and several may share `pool`.
  const auto take = [&command, &pool](const std::string& value) {
    if (command.parsed()) pool = value;
  };
  return command.add_option_function<std::string>("--pool", take, "The operator's folder, or a server's URL")
      ->envname("DRIFTWELL_POOL");
}

HttpClientConfig signing_config(const std::string& url, const pb::OperatorKey& key) {
  return {.url = url, .sign = [key](const std::string& method, const std::string& target, ByteView body) {
            return sign_request(key, method, target, body);
          }};
}

RemotePool::RemotePool(const std::string& pool) : urls_{pool} {
  if (!is_url(pool)) {
    const PoolFolder folder(pool);
    urls_ = folder.urls();
    key_ = folder.key();
    ::setenv("DRIFTWELL_CA", folder.authority().certificate_file().c_str(), 1);
  } else if (const std::string key_path = from_environment("DRIFTWELL_KEY"); !key_path.empty()) {
    key_ = read_operator_key(key_path);
  } else {
    token_ = from_environment("DRIFTWELL_TOKEN");
    token_.erase(token_.find_last_not_of("\r\n ") + 1);
    if (token_.empty()) throw InputError("set DRIFTWELL_TOKEN to a token for {}, or DRIFTWELL_KEY to a key", pool);
  }
  for (const std::string& url : urls_) given_.push_back(ServerUrl::parse(url));
}

const pb::OperatorKey& RemotePool::key() const {
  if (!key_) throw InputError("a token only reads: give the pool's folder as --pool, or name a key in DRIFTWELL_KEY");
  return *key_;
}

HttpClientConfig RemotePool::config_for(const std::string& url) const {
  return key_ ? signing_config(url, *key_) : HttpClientConfig{.url = url, .token = token_};
}

// Plain HTTP would let anyone on the way read the particles and forge the answer. On loopback, a lab could use it to
// send requests to other programs on the operator's machine.
void RemotePool::check_member_url(const std::string& url) const {
  key();
  const ServerUrl named = ServerUrl::parse(url);
  const auto is_as_plain = [&](const ServerUrl& given) {
    return !given.secure && given.address.loopback() == named.address.loopback();
  };
  if (!named.secure && std::none_of(given_.begin(), given_.end(), is_as_plain)) {
    throw InputError("its URL {} does not use https", named.text());
  }
}

HttpClient RemotePool::client(const std::string& url) const {
  check_member_url(url);
  return HttpClient(config_for(url));
}

void RemotePool::also_try(const std::vector<std::string>& urls) {
  for (const std::string& url : urls) {
    try {
      check_member_url(url);
      urls_.push_back(url);
    } catch (const InputError& error) {
      spdlog::debug("passing over a server: {}", error.what());
    }
  }
}

HttpResponse RemotePool::request(const std::string& method, const std::string& target, ByteView body) {
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  while (true) {
    std::string trouble;
    try {
      HttpClientConfig server = config_for(urls_.front());
      server.timeout = kLongestSilence;
      server.connect_timeout = kLongestConnect;
      return expect_success(HttpClient(server).request(method, target, body));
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

std::string RemotePool::command(const pb::Command& command) {
  return nlohmann::json::parse(request("POST", kCommandPath, to_json(command)).body).value("message", "");
}

RunList RemotePool::runs() { return RunList(Json::parse(request("GET", "/v1/runs?current=1").body)); }

void RemotePool::expect_run(const pb::Run& run, uint64_t particles) {
  const auto now = std::chrono::steady_clock::now();
  if (run.id() == expected_run_ && now < announced_ + kRenewUploadEvery) return;
  pb::Command announcement;
  announcement.set_particles(particles);
  announcement.set_expect_run(run.id());
  *announcement.mutable_expected_settings() = run;
  announcement.set_renews_upload(run.id() == expected_run_);
  command(announcement);
  expected_run_ = run.id();
  announced_ = now;
}

pb::ClusterConfig RemotePool::config() {
  return from_json<pb::ClusterConfig>(request("GET", std::string(kConfigPath) + "?current=1").body);
}

pb::ClusterConfig RemotePool::last_known_config() {
  return from_json<pb::ClusterConfig>(request("GET", kConfigPath).body);
}

}  // namespace driftwell
