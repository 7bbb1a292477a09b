#include "api/client.h"

#include <thread>

#include "store/wire.h"

namespace driftwell {
namespace {

constexpr int kAttempts = 30;
constexpr std::chrono::seconds kBetweenAttempts(1);

}  // namespace

std::string run_path(const std::string& run) { return run.empty() ? "/v1" : "/v1/runs/" + url_escape(run); }

pb::HistoryPage fetch_history(const HttpClient& client, const std::string& run, Step from, double wait_s) {
  const std::string target =
      fmt::format("{}/history?format=protobuf&from={}&wait={}", run_path(run), from.value, wait_s);
  return parse<pb::HistoryPage>(expect_success(client.get(target)).body);
}

HttpResponse request_patiently(const HttpClient& client, const std::string& method, const std::string& target,
                               ByteView body, const BodySink& sink) {
  for (int attempt = 1;; ++attempt) {
    HttpResponse response = client.request(method, target, body, sink);
    if (attempt == kAttempts || !response.headers.contains("retry-after")) return expect_success(std::move(response));
    std::this_thread::sleep_for(kBetweenAttempts);
  }
}

}  // namespace driftwell
