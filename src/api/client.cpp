#include "api/client.h"

#include <thread>

#include "store/wire.h"

namespace driftwell {
namespace {

constexpr int kAttempts = 30;
constexpr std::chrono::seconds kBetweenAttempts(1);

// Calls `on_frame` for each whole frame at the start of `pending`, and removes those.
void take_frames(Bytes& pending, const std::function<void(ByteView)>& on_frame) {
  ByteView rest = pending;
  while (rest.size() >= sizeof(uint64_t)) {
    const auto size = ByteReader(rest).get<uint64_t>();
    if (size > rest.size() - sizeof size) break;
    on_frame(rest.substr(sizeof size, size));
    rest.remove_prefix(sizeof size + size);
  }
  pending.erase(0, pending.size() - rest.size());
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
  for (int attempt = 1;; ++attempt) {
    HttpResponse response = client.request(method, target, body, sink);
    if (attempt == kAttempts || !response.headers.contains("retry-after")) return expect_success(std::move(response));
    std::this_thread::sleep_for(kBetweenAttempts);
  }
}

void download_step(const HttpClient& client, const std::string& run, std::optional<Step> step,
                   const std::function<void(const pb::StepHeader&)>& on_header,
                   const std::function<void(Particles)>& on_slice) {
  std::optional<Tally> expected;
  Tally received;
  Bytes pending;
  const auto on_frame = [&](ByteView frame) {
    if (expected) {
      Particles slice = unpack(frame);
      received += tally(slice);
      return on_slice(std::move(slice));
    }
    const auto header = parse<pb::StepHeader>(frame);
    expected = from_wire(header.commit().tally());
    on_header(header);
  };
  const std::string target =
      fmt::format("{}/steps/{}/download", run_path(run), step ? std::to_string(step->value) : "newest");
  request_patiently(client, "GET", target, {}, [&](ByteView bytes) {
    pending += bytes;
    take_frames(pending, on_frame);
  });
  if (!pending.empty() || expected != received) throw DataError("the download does not add up to the committed step");
}

}  // namespace driftwell
