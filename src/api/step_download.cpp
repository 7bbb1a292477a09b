#include "api/step_download.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <random>

#include "store/wire.h"
#include "world/packed_blocks.h"

namespace driftwell {
namespace {

constexpr std::chrono::seconds kSignOfLife(5);
constexpr size_t kMaxVainAttempts = 8;   // With other servers than the first.
constexpr size_t kFirstServerEvery = 3;  // Of the attempts. It may be the only one that this machine can reach.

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

// That server, and then the others but those that it knows to be absent. Their order is random, as a whole lab may
// fail.
std::vector<HttpClient> servers_to_ask(const HttpClient& first) {
  std::vector<HttpClient> servers{first};
  const auto status = nlohmann::json::parse(first.get("/v1/status").body, nullptr, /*allow_exceptions=*/false);
  if (!status.contains("servers")) return servers;
  for (const auto& server : status.at("servers")) {
    const std::string url = server.value("url", ""), state = server.value("state", "");
    if (url == first.url() || (state != "working" && state != "idle" && state != "unknown")) continue;
    try {
      if (ServerUrl::parse(first.url()).may_lead_to(ServerUrl::parse(url))) servers.push_back(first.at(url));
    } catch (const InputError& error) {
      spdlog::debug("passing over a server: {}", error.what());
    }
  }
  std::shuffle(servers.begin() + 1, servers.end(), std::random_device());
  return servers;
}

bool is_in_touch(const HttpClient& server) try {
  return server.get("/v1/runs?current=1").status != 503;
} catch (const ConnectionError&) {
  return false;
}

// Particles are passed on only once the bookmark after them has come, so none is ever passed on twice.
class Download {
 public:
  Download(RunRoutes& run, std::optional<Step> step, const std::function<void(const pb::StepHeader&)>& on_header,
           const std::function<void(Particles)>& on_particles)
      : run_(run), step_(step), on_header_(on_header), on_particles_(on_particles) {}

  uint64_t particles() const { return received_.count; }

  void finish_through(const HttpClient& server) {
    try {
      fetch_rest(server);
    } catch (const HttpError& error) {
      if (error.status != 409 || bookmark_ == 0) throw;
      spdlog::info("the download begins again: {}", error.what());
      bookmark_ = 0;
      received_ = {};
      fetch_rest(server);
    }
  }

 private:
  void fetch_rest(const HttpClient& server) {
    PoolClient pool(server);
    if (!run_.settle(pool)) throw HttpError(404, "the pool has no run yet that is its default");
    Bytes pending;
    std::vector<Bytes> since_bookmark;
    bool has_header = false;
    const auto on_frame = [&](ByteView frame) {
      if (!std::exchange(has_header, true)) return take_header(parse<pb::StepHeader>(frame));
      if (frame.size() != sizeof bookmark_) return void(since_bookmark.emplace_back(frame));
      for (const Bytes& packed : std::exchange(since_bookmark, {})) {
        Particles particles = unpack_at_most(packed, expected_->count - received_.count);
        received_ += tally(particles);
        on_particles_(std::move(particles));
      }
      bookmark_ = ByteReader(frame).get<uint64_t>();
    };
    const std::string route =
        fmt::format("/steps/{}/download?bookmark={}", step_ ? std::to_string(step_->value) : "newest", bookmark_);
    run_.request_patiently(pool, "GET", route, {}, [&](ByteView bytes) {
      pending += bytes;
      take_frames(pending, on_frame);
    });
    if (!pending.empty() || expected_ != received_)
      throw DataError("the download does not add up to the committed step");
  }

  void take_header(const pb::StepHeader& header) {
    const Tally whole = from_wire(header.commit().tally());
    if (bookmark_ != 0 && whole != expected_) throw HttpError(409, "the step has other particles now");
    if (bookmark_ != 0) return;
    step_ = Step{header.commit().step()};
    expected_ = whole;
    on_header_(header);
  }

  RunRoutes& run_;
  std::optional<Step> step_;
  const std::function<void(const pb::StepHeader&)>& on_header_;
  const std::function<void(Particles)>& on_particles_;
  std::optional<Tally> expected_;
  Tally received_;
  uint64_t bookmark_ = 0;
};

}  // namespace

void download_step(const HttpClient& client, RunRoutes& run, std::optional<Step> step,
                   const std::function<void(const pb::StepHeader&)>& on_header,
                   const std::function<void(Particles)>& on_particles) {
  const std::vector<HttpClient> servers = servers_to_ask(client.with_sign_of_life(kSignOfLife));
  Download download(run, step, on_header, on_particles);
  const size_t others = servers.size() - 1;
  uint64_t most_particles = 0;
  size_t others_asked = 0, others_asked_in_vain = 0;
  for (size_t attempt = 0;; ++attempt) {
    const bool is_last = others_asked_in_vain == std::min(others, kMaxVainAttempts);
    const bool asks_first = is_last || attempt % kFirstServerEvery == 0;
    const auto may_go_on = [&](const Error& error) {
      const bool has_advanced = download.particles() > most_particles;
      most_particles = std::max(most_particles, download.particles());
      others_asked_in_vain = has_advanced ? 0 : others_asked_in_vain + (asks_first ? 0 : 1);
      if (is_last && !has_advanced) return false;
      spdlog::info("going on through another server after {} particles: {}", download.particles(), error.what());
      return true;
    };
    try {
      return download.finish_through(servers[asks_first ? 0 : 1 + others_asked++ % others]);
    } catch (const ConnectionError& error) {
      if (!may_go_on(error)) throw;
    } catch (const HttpError& error) {
      // The first server's refusal is the pool's answer, unless that server is cut off. A later one may be so too.
      if (error.status != 503 || (attempt == 0 && is_in_touch(servers.front())) || !may_go_on(error)) throw;
    }
  }
}

}  // namespace driftwell
