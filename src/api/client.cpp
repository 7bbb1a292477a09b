#include "api/client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "cluster/catalog/runs.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr int kAttempts = 30;
constexpr std::chrono::seconds kBetweenAttempts(1);

HttpResponse patiently(const std::function<HttpResponse()>& ask) {
  for (int attempt = 1;; ++attempt) {
    HttpResponse response = ask();
    if (attempt == kAttempts || !response.headers.contains("retry-after")) return expect_success(std::move(response));
    std::this_thread::sleep_for(kBetweenAttempts);
  }
}

// Every server would say the same of a replay or a series that is under way.
bool may_be_answered_elsewhere(const HttpResponse& response) {
  return response.headers.contains("retry-after") && !response.headers.contains("driftwell-replay") &&
         !response.headers.contains("driftwell-series");
}

}  // namespace

std::string run_path(const std::string& run) { return run.empty() ? "/v1" : "/v1/runs/" + url_escape(run); }

pb::HistoryPage fetch_history(const HttpClient& client, const std::string& run, Step from, double wait_s) {
  const std::string target =
      fmt::format("{}/history?format=protobuf&from={}&wait={}", run_path(run), from.value, wait_s);
  return parse<pb::HistoryPage>(expect_success(client.get(target)).body);
}

PoolClient::PoolClient(HttpClient chosen, const std::vector<HttpClient>& others)
    : chosen_url_(chosen.url()), servers_{std::move(chosen)} {
  servers_.insert(servers_.end(), others.begin(), others.end());
}

PoolClient PoolClient::with_timeout(std::chrono::milliseconds timeout, std::chrono::milliseconds sign_of_life) const {
  PoolClient copy = *this;
  for (HttpClient& server : copy.servers_) server = server.with_timeout(timeout).with_sign_of_life(sign_of_life);
  return copy;
}

HttpResponse PoolClient::request(const std::string& method, const std::string& target, ByteView body,
                                 const BodySink& sink) {
  bool has_begun = false;
  const BodySink watched_sink = [&](ByteView bytes) {
    has_begun = true;
    sink(bytes);
  };
  while (true) {
    try {
      HttpResponse response = server().request(method, target, body, sink ? watched_sink : sink);
      if (may_be_answered_elsewhere(response)) std::rotate(servers_.begin(), servers_.begin() + 1, servers_.end());
      return response;
    } catch (const ConnectionError& error) {
      if (has_begun || server().url() == chosen_url_) throw;
      spdlog::debug("passing over a server: {}", error.what());
      servers_.erase(servers_.begin());
    }
  }
}

HttpResponse PoolClient::request_patiently(const std::string& method, const std::string& target, ByteView body,
                                           const BodySink& sink) {
  return patiently([&] { return request(method, target, body, sink); });
}

// A server that is behind may give the status that it last knew, and that must not settle which run is meant.
bool RunRoutes::settle(PoolClient& pool) {
  if (!is_run_id_text(run_)) request_patiently(pool, "GET", "/status?current=1");
  return is_run_id_text(run_);
}

HttpResponse RunRoutes::request(PoolClient& pool, const std::string& method, const std::string& route, ByteView body,
                                const BodySink& sink) {
  HttpResponse response = pool.request(method, run_path(run_) + route, body, sink);
  const auto id = response.headers.find("driftwell-run-id");
  if (id != response.headers.end() && !is_run_id_text(run_)) run_ = id->second;
  return response;
}

HttpResponse RunRoutes::request_patiently(PoolClient& pool, const std::string& method, const std::string& route,
                                          ByteView body, const BodySink& sink) {
  return patiently([&] { return request(pool, method, route, body, sink); });
}

}  // namespace driftwell
