#include "cli/admin/remote_pool.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "api/admin_routes.h"
#include "cli/admin/host_certifier.h"
#include "cli/local/run_folder.h"
#include "cluster/catalog/deletions.h"
#include "cluster/catalog/runs.h"
#include "cluster/retention/storage_params.h"
#include "platform/files.h"
#include "platform/proto_json.h"
#include "platform/trust/pool_signatures.h"
#include "platform/trust/signed_request.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeout = 30s;
constexpr auto kPause = 200ms;
constexpr auto kWaitWorthTelling = 3s;
constexpr auto kLongestSilence = 15s;  // A server gives up on the leader sooner.
constexpr auto kLongestConnect = 2s;   // Enough for one lost packet.
constexpr auto kHeadStart = 300ms;     // Of each seed over the next. One that is dark costs every command this.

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
    throw InputError(
        "DRIFTWELL_KEY must name the pool's folder, or a file from `driftwell token --operator` or `--submitter`");
  }
}

// The list of servers is written last, so a copy that is still starting has the original's.
bool has_live_servers(const RunFolder& run) {
  const auto is_own = [&](const LocalServer& server) {
    std::error_code missing;
    return std::filesystem::equivalent(server.dir.parent_path().parent_path(), run.root(), missing);
  };
  return std::ranges::all_of(run.read_servers(), is_own) &&
         (run.in_use() || std::ranges::any_of(run.server_dirs(), folder_is_locked));
}

// Orders that a server shows are checked, so that it cannot make one up.
struct OrderReader {
  explicit OrderReader(const pb::OperatorKey& key)
      : access(key.pool_certificate()), signatures(invitation(key), access) {}
  static pb::Invitation invitation(const pb::OperatorKey& key) {
    pb::Invitation pool;
    pool.set_pool_certificate(key.pool_certificate());
    return pool;
  }

  const AccessList access;
  PoolSignatures signatures;
};

// An order that was never given has the number 0.
int64_t serial_of(const pb::Command::SignedRequest& order, const pb::OperatorKey& key) {
  return order.authorization().empty() ? 0 : OrderReader(key).signatures.read_order(order).serial;
}

Deletions deletions_in(const pb::ClusterConfig& config, const pb::OperatorKey& key) {
  OrderReader reader(key);
  return {config, reader.signatures};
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

OrderStamp OrderStamp::fresh() {
  return {.order = ByteReader(random_bytes(sizeof(uint64_t))).get<uint64_t>() | 1U,
          .date = std::chrono::system_clock::now()};
}

// A command names no server, since it is passed on to the leader, who lets each signature count once.
HttpClientConfig signing_config(const std::string& url, const pb::OperatorKey& key, const OrderStamp& stamp) {
  return {.url = url,
          .sign = [key, stamp](const std::string& method, const std::string& target, ByteView body,
                               const std::string& server_key) {
            return sign_request(key, method, target, body, stamp.date.value_or(std::chrono::system_clock::now()),
                                stamp.order, target == kCommandPath ? "" : server_key);
          }};
}

RemotePool::RemotePool(const std::string& pool) : urls_{pool} {
  if (!is_url(pool)) {
    const PoolFolder& folder = folder_.emplace(pool);
    // A copy of a run's folder has the original's addresses and key.
    const RunFolder run(pool);
    if (!PoolFolder::was_founded(pool) && !has_live_servers(run)) {
      throw InputError("nothing is running in {0}: start it with `driftwell run --dir {0} --stay`", pool);
    }
    urls_ = folder.urls();
    key_ = folder.key();
    ::setenv("DRIFTWELL_CA", folder.authority().certificate_file().c_str(), 1);
  } else if (const std::string key_path = from_environment("DRIFTWELL_KEY"); !key_path.empty()) {
    key_ = read_operator_key(key_path);
    if (std::filesystem::is_directory(key_path)) folder_.emplace(key_path);
  } else {
    token_ = from_environment("DRIFTWELL_TOKEN");
    token_.erase(token_.find_last_not_of("\r\n ") + 1);
    if (token_.empty()) throw InputError("set DRIFTWELL_TOKEN to a token for {}, or DRIFTWELL_KEY to a key", pool);
  }
  for (const std::string& url : urls_) given_.push_back(ServerUrl::parse(url));
  if (folder_) certifier_ = std::make_shared<HostCertifier>(*folder_);
}

RemotePool::RemotePool(const pb::Invitation& invitation, const std::string& url) : key_(key_of_lab(invitation)) {
  for (const Seed& seed : invitation.seeds()) urls_.push_back(PoolFolder::url_of(seed));
  if (is_url(url)) urls_ = {url};
  if (urls_.empty()) throw InputError("the invitation names no seed, so give a server's URL as --pool");
  for (const std::string& each : urls_) given_.push_back(ServerUrl::parse(each));
  // Clients read the pool's certificate from a file. This one lasts as long as the process.
  static const std::string kFile = fmt::format("/proc/self/fd/{}", ::memfd_create("pool.pem", MFD_CLOEXEC));
  std::ofstream(kFile) << invitation.pool_certificate();
  ::setenv("DRIFTWELL_CA", kFile.c_str(), 1);
}

const pb::OperatorKey& RemotePool::key() const {
  if (!key_) throw InputError("a token only reads: give the pool's folder as --pool, or name a key in DRIFTWELL_KEY");
  return *key_;
}

HttpClientConfig RemotePool::config_for(const std::string& url, const OrderStamp& stamp) const {
  HttpClientConfig config = key_ ? signing_config(url, *key_, stamp) : HttpClientConfig{.url = url, .token = token_};
  if (certifier_) config.mend_certificate = std::bind_front(&HostCertifier::certify, certifier_);
  return config;
}

void RemotePool::distrust(std::function<bool(const pb::AccessReport::Member&)> is_distrusted) {
  if (certifier_) certifier_->distrust(std::move(is_distrusted));
}

void RemotePool::certify_newcomers() const {
  if (certifier_) certifier_->certify_newcomers(urls_.front());
}

void RemotePool::check_member_url(const std::string& url) const {
  key();
  const ServerUrl named = ServerUrl::parse(url);
  if (std::ranges::none_of(given_, [&](const ServerUrl& given) { return given.may_lead_to(named); })) {
    throw InputError("its URL {} does not use https", named.text());
  }
}

HttpClient RemotePool::client(const std::string& url) const {
  check_member_url(url);
  return HttpClient(config_for(url));
}

void RemotePool::turn_to_next_server() { std::rotate(urls_.begin(), urls_.begin() + 1, urls_.end()); }

void RemotePool::also_try(const std::vector<std::string>& urls) {
  for (const std::string& url : urls) {
    try {
      check_member_url(url);
      if (std::ranges::count(urls_, url) == 0) urls_.push_back(url);
    } catch (const InputError& error) {
      spdlog::debug("passing over a server: {}", error.what());
    }
  }
}

void RemotePool::turn_from(const std::set<std::string>& names, const std::vector<pb::AccessReport::Member>& members) {
  std::vector<Seed> seeds = folder_ ? folder_->seeds() : std::vector<Seed>();
  const size_t wanted = seeds.size();
  std::set<std::string> unwanted_urls;
  for (const Seed& seed : seeds) {
    if (names.contains(seed.name())) unwanted_urls.insert(PoolFolder::url_of(seed));
  }
  const bool loses_seeds = std::erase_if(seeds, [&](const Seed& seed) { return names.contains(seed.name()); }) > 0;

  std::vector<std::string> other_urls;
  for (const pb::AccessReport::Member& member : members) {
    if (names.contains(member.name())) continue;
    other_urls.push_back(member.url());
    if (seeds.size() >= wanted || member.is_guest() || std::ranges::count(seeds, member.name(), &Seed::name) > 0)
      continue;
    try {
      check_member_url(member.url());
      seeds.emplace_back(parse_seed(member.name() + "=" + member.address())).set_url(member.url());
    } catch (const InputError& error) {
      spdlog::debug("passing over a server: {}", error.what());
    }
  }
  if (loses_seeds && !seeds.empty()) folder_->set_seeds(seeds);

  // A member chooses its own URL, and may have chosen another's.
  for (const pb::AccessReport::Member& member : members) {
    if (names.contains(member.name()) && std::ranges::count(other_urls, member.url()) == 0)
      unwanted_urls.insert(member.url());
  }
  const std::string last = urls_.front();
  if (std::erase_if(urls_, [&](const std::string& url) { return unwanted_urls.contains(url); }) > 0)
    also_try(other_urls);
  if (urls_.empty()) urls_.push_back(last);
}

HttpClient RemotePool::impatient_client(const std::string& url, const OrderStamp& stamp) const {
  HttpClientConfig server = config_for(url, stamp);
  server.timeout = kLongestSilence;
  server.connect_timeout = kLongestConnect;
  return HttpClient(server);
}

std::vector<HttpClient> RemotePool::other_clients() const {
  std::vector<HttpClient> clients;
  for (const std::string& url : std::span(urls_).subspan(1)) clients.push_back(impatient_client(url));
  return clients;
}

HttpResponse RemotePool::get_from_any(const std::string& target) {
  std::vector<HttpClient> clients;
  for (const std::string& url : urls_) clients.push_back(impatient_client(url));
  HttpClient::FirstAnswer first = HttpClient::get_from_any(clients, target, kHeadStart);
  std::rotate(urls_.begin(), urls_.begin() + static_cast<ptrdiff_t>(first.index), urls_.end());
  return std::move(first.response);
}

HttpResponse RemotePool::request(const std::string& method, const std::string& target, ByteView body,
                                 const OrderStamp& stamp) {
  const auto began = std::chrono::steady_clock::now();
  std::string reason;  // The last that a server gave. It says more than the silence of another.
  bool is_over_a_limit = false;
  bool has_told_reason = false;
  std::optional<std::string> refusal;
  std::set<std::string> hopeless;  // Those that have refused the credential, or cannot be reached.
  while (true) {
    std::string trouble;
    try {
      if (method == "GET" && !std::exchange(has_chosen_server_, true)) return expect_success(get_from_any(target));
      return expect_success(impatient_client(urls_.front(), stamp).request(method, target, body));
    } catch (const HttpError& error) {
      if (error.status < 500 && error.status != 429 && error.status != 401) throw InputError("{}", error.what());
      reason = error.what();
      is_over_a_limit = error.status == 429;
      if (error.status == 401) {
        refusal = reason;
        hopeless.insert(urls_.front());
      }
    } catch (const ConnectionError& error) {
      trouble = error.what();
      hopeless.insert(urls_.front());
    }
    const auto is_hopeless = [&](const std::string& url) { return hopeless.contains(url); };
    if (refusal && std::ranges::all_of(urls_, is_hopeless)) throw InputError("{}", *refusal);
    const auto waited = std::chrono::steady_clock::now() - began;
    if (waited > kTimeout && is_over_a_limit) throw Error("the pool refuses for now: {}", reason);
    if (waited > kTimeout) throw Error("the pool does not answer: {}", reason.empty() ? trouble : reason);
    if (waited > kWaitWorthTelling && !reason.empty() && !std::exchange(has_told_reason, true)) {
      spdlog::info("waiting for the pool: {}", reason);
    }
    turn_to_next_server();
    std::this_thread::sleep_for(kPause);
  }
}

// An earlier order may have been signed by a clock that was ahead.
void RemotePool::order_after_earlier_orders(pb::Command& command) {
  const bool is_about_a_run = command.has_set_state() || command.has_set_last_step() || command.submit().replace();
  if ((!is_about_a_run && !command.has_remove() && !command.has_delete_run()) || command.serial() != 0) return;
  const pb::ClusterConfig known = config_about(command.run());
  const pb::Run* run = find_run(known, command.run());
  pb::Command::SignedRequest earlier;
  if (run && command.has_delete_run()) {
    earlier = run->submission();
    if (run->number() != 0) *command.mutable_gone() = deletions_in(known, key()).with(run->number(), submitter());
  } else if (run && is_about_a_run) {
    earlier = command.has_set_last_step() ? run->last_step_order() : run->state_order();
  } else if (command.has_remove() && known.removals().contains(command.remove())) {
    earlier = known.removals().at(command.remove());
  }
  const int64_t serial = serial_of(earlier, key());
  // A removal always names its number, so that the leader can tell if it has been carried out under another signature.
  if (serial >= std::time(nullptr) || command.has_remove()) command.set_serial(serial + 1);
}

void RemotePool::choose_id(pb::Run& run) {
  origin_of_id_.set_id(run.id());
  origin_of_id_.set_number(config_about(0).runs_submitted() + 1);
  run.set_id(id_from_seed(key().name(), origin_of_id_.id(), origin_of_id_.number()));
}

std::string RemotePool::command(pb::Command command, OrderStamp stamp) {
  order_after_earlier_orders(command);
  if (command.has_submit()) *command.mutable_expected_settings() = origin_of_id_;
  constexpr int kAttempts = 10;  // Others may be deleting runs all the while.
  for (int attempt = 1;; ++attempt, stamp = OrderStamp::fresh()) {
    // It was read only now which orders this one must follow.
    if (stamp.date) stamp.date = std::chrono::system_clock::now();
    try {
      return nlohmann::json::parse(request("POST", kCommandPath, to_json(command), stamp).body).value("message", "");
    } catch (const InputError& refusal) {
      if (attempt == kAttempts || std::string_view(refusal.what()).find(kSubmittedBeforeADeletion) == std::string::npos)
        throw;
      const std::string owner = submitter().empty() ? command.submit().run().submitter() : submitter();
      command.set_serial(std::max(command.serial(), deletions_in(config_about(0), key()).submitted_until(owner) + 1));
    }
  }
}

// Without a leader the servers may know different orders, so only the one that has refused can say what to go above.
void RemotePool::trust_disks() {
  pb::Command order;
  order.set_trust_disks(true);
  const std::time_t signed_from = std::time(nullptr);
  const OrderStamp stamp = OrderStamp::fresh();
  try {
    command(order, stamp);
  } catch (const InputError&) {
    const auto trusted = from_json<pb::TrustOrder>(request("GET", kTrustOrderPath).body);
    const int64_t last = serial_of(trusted.order(), key());
    // The pool has acted on an attempt whose answer was lost.
    if (trusted.order().authorization().find(fmt::format(" {} ", stamp.order)) != std::string::npos) return;
    if (last < signed_from) throw;
    order.set_serial(last + 1);
    command(order);
  }
}

RunList RemotePool::runs() { return RunList(Json::parse(request("GET", "/v1/runs?current=1").body), submitter()); }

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

pb::ClusterConfig RemotePool::config_about(RunId run) {
  const std::string target = fmt::format("{}?current=1&run={}", kConfigPath, run_id_text(run));
  return from_json<pb::ClusterConfig>(request("GET", target).body);
}

pb::ClusterConfig RemotePool::last_known_config() {
  return from_json<pb::ClusterConfig>(request("GET", kConfigPath).body);
}

}  // namespace driftwell
