#include "api/client.h"

#include <thread>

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

}  // namespace

std::string run_path(const std::string& run) { return run.empty() ? "/v1" : "/v1/runs/" + url_escape(run); }

pb::HistoryPage fetch_history(const HttpClient& client, const std::string& run, Step from, double wait_s) {
  const std::string target =
      fmt::format("{}/history?format=protobuf&from={}&wait={}", run_path(run), from.value, wait_s);
  return parse<pb::HistoryPage>(expect_success(client.get(target)).body);
}

HttpResponse request_patiently(const HttpClient& client, const std::string& method, const std::string& target,
                               ByteView body, const BodySink& sink) {
  return patiently([&] { return client.request(method, target, body, sink); });
}

HttpResponse RunRoutes::request(const HttpClient& client, const std::string& method, const std::string& route,
                                ByteView body, const BodySink& sink) {
  HttpResponse response = client.request(method, run_path(run_) + route, body, sink);
  if (const auto id = response.headers.find("driftwell-run-id"); id != response.headers.end()) run_ = id->second;
  return response;
}

HttpResponse RunRoutes::request_patiently(const HttpClient& client, const std::string& method, const std::string& route,
                                          ByteView body, const BodySink& sink) {
  return patiently([&] { return request(client, method, route, body, sink); });
}

}  // namespace driftwell
