#include "cli/admin/departure.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "cluster/catalog/own_membership.h"
#include "cluster/consensus/quorum.h"
#include "cluster/driver/dismissals.h"
#include "platform/trust/signed_request.h"
#include "query/json.h"

namespace driftwell {
namespace {

constexpr auto kTimeForOthersToReturn = std::chrono::seconds(30);
constexpr auto kTimeToElect = std::chrono::seconds(5);

// The leader answers when others have copies of all that the server stores, which can take longer than a request may
// last. The order stands meanwhile. It outlasts any one signature, so each attempt has a date of its own.
void await_departure(RemotePool& pool, const pb::Command& order) {
  const std::string& server = order.has_remove() ? order.remove() : order.drain();
  const auto is_member = [&] {
    const pb::ClusterConfig config = pool.config();
    return find_member(config, server_id(server)) != nullptr;
  };
  const bool was_member = is_member();
  const OrderStamp stamp{.order = OrderStamp::fresh().order};
  for (auto last_asked = std::chrono::system_clock::now();;) {
    const auto now = std::chrono::system_clock::now();
    // The pool may have carried the order out and forgotten it.
    if (now - std::exchange(last_asked, now) > kSignatureLifetime)
      throw Error("this command was suspended for too long to learn what has become of {}; see `driftwell status`",
                  server);
    try {
      if (const std::string loss = pool.command(order, stamp); !loss.empty()) spdlog::warn("{}", loss);
      return;
    } catch (const InputError&) {
      if (!was_member || is_member()) throw;
      return;  // It was removed between two requests.
    } catch (const Error&) {
      const Json status = Json::parse(pool.request("GET", "/v1/status").body);
      if (status.at("leader").is_null()) throw;
      spdlog::info("waiting until the steps that {} stores are copied or have expired; {} bytes are left to copy",
                   server, status.at("short_of_copies").at("bytes").get<uint64_t>());
      if (const std::string why = status.value("waiting", ""); !why.empty()) spdlog::info("the run waits: {}", why);
    }
  }
}

// Has an order to leave name the process that the leader hears, if any. The order then depends on no clock.
void name_process(RemotePool& pool, pb::Command& order) {
  if (!order.has_drain()) return;
  order.clear_run();
  const auto deadline = std::chrono::steady_clock::now() + kTimeToElect;
  for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(std::chrono::milliseconds(300))) {
    const Json servers = Json::parse(pool.request("GET", "/v1/status").body).at("servers");
    const auto server = std::find_if(servers.begin(), servers.end(),
                                     [&](const Json& each) { return each.at("name") == order.drain(); });
    if (server == servers.end()) return;
    if (server->at("state") == "unknown") continue;
    if (const Json process = server->value("process", Json()); process.is_string())
      order.set_run(std::strtoull(process.get<std::string>().c_str(), nullptr, 16));
    return;
  }
}

}  // namespace

void send_away(RemotePool& pool, pb::Command order) {
  pool.order_after_earlier_orders(order);  // Only once, or a repetition could remove a server that has joined again.
  // The server that takes the order may be the one that goes, and may end before it has answered.
  for (const pb::ClusterConfig config = pool.config_about(0); const pb::MemberEntry& member : config.members())
    pool.also_try({member.server().url()});
  name_process(pool, order);
  std::chrono::steady_clock::time_point patient_until;
  for (;; std::this_thread::sleep_for(std::chrono::seconds(1))) {
    try {
      return await_departure(pool, order);
    } catch (const InputError& refusal) {
      if (std::string_view(refusal.what()).find(kHasStartedAgain) != std::string_view::npos) {
        spdlog::info("{}; telling the new process to leave", refusal.what());
        name_process(pool, order);
        continue;
      }
      const auto now = std::chrono::steady_clock::now();
      if (std::string_view(refusal.what()).find(kSinceOthersAreAway) != std::string_view::npos) {
        spdlog::info("{}; waiting for them to return", refusal.what());
        patient_until = now + kTimeForOthersToReturn;
      }
      if (patient_until == std::chrono::steady_clock::time_point()) throw;
      if (now > patient_until) throw Error("{}", refusal.what());
    }
  }
}

}  // namespace driftwell
