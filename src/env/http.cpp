#include "env/http.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <nlohmann/json.hpp>

namespace driftwell {
namespace {

std::string_view take_segment(std::string_view& path) {
  path.remove_prefix(1);
  const std::string_view segment = path.substr(0, path.find('/'));
  path.remove_prefix(segment.size());
  return segment;
}

// A client may be able to cause a failure at will, so the log gets one line a second at most.
void log_failure(std::string_view message) {
  static std::atomic<int64_t> last_second = -1;
  static std::atomic<uint64_t> unlogged = 0;
  const int64_t second =
      std::chrono::duration_cast<std::chrono::seconds>(std::chrono::steady_clock::now().time_since_epoch()).count();
  if (last_second.exchange(second) == second) {
    ++unlogged;
    return;
  }
  const uint64_t others = unlogged.exchange(0);
  spdlog::warn("a request failed: {}{}", message,
               others == 0 ? "" : fmt::format(" (and {} others since the last such line)", others));
}

}  // namespace

bool Cancellation::cancelled() const {
  const std::lock_guard lock(mutex_);
  return state_ == State::cancelled;
}

void Cancellation::on_cancel(std::function<void()> callback) {
  std::unique_lock lock(mutex_);
  if (state_ == State::waiting) {
    callbacks_.push_back(std::move(callback));
  } else if (state_ == State::cancelled) {
    lock.unlock();
    callback();
  }
}

void Cancellation::cancel() {
  for (const auto& callback : end_as(State::cancelled)) callback();
}

void Cancellation::finish() { end_as(State::finished); }

std::vector<std::function<void()>> Cancellation::end_as(State state) {
  const std::lock_guard lock(mutex_);
  if (state_ == State::waiting) state_ = state;
  return std::exchange(callbacks_, {});
}

std::optional<StringMap> match_path(std::string_view pattern, std::string_view path) {
  if (!path.starts_with('/')) return std::nullopt;
  StringMap captures;
  while (!pattern.empty() && !path.empty()) {
    const std::string_view wanted = take_segment(pattern);
    const std::string_view given = take_segment(path);
    if (wanted.starts_with('{') && !given.empty()) {
      captures.emplace(wanted.substr(1, wanted.size() - 2), given);
    } else if (wanted != given) {
      return std::nullopt;
    }
  }
  if (!pattern.empty() || !path.empty()) return std::nullopt;
  return captures;
}

HttpResponse error_response(int status, const std::string& message) {
  // The message may quote text from the request that is not UTF-8.
  const std::string body =
      nlohmann::json{{"error", message}}.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  HttpResponse response{.status = status, .body = body + '\n'};
  if (status == 429 || status == 503) response.headers["Retry-After"] = "1";
  if (status == 401) response.headers["WWW-Authenticate"] = "Bearer";
  return response;
}

HttpResponse error_response(const std::exception& error) {
  if (const auto* const http = dynamic_cast<const HttpError*>(&error))
    return error_response(http->status, error.what());
  if (dynamic_cast<const InputError*>(&error) != nullptr) return error_response(400, error.what());
  log_failure(error.what());
  // The message would show the owner's folders to the client.
  if (dynamic_cast<const DiskError*>(&error) != nullptr ||
      dynamic_cast<const std::filesystem::filesystem_error*>(&error) != nullptr)
    return error_response(503, "this server's disk is full or failing; ask another server");
  return error_response(500, error.what());
}

HttpResponse respond(const Route& route, const HttpRequest& request) {
  try {
    return route.handler(request);
  } catch (const std::exception& error) {
    return error_response(error);
  }
}

}  // namespace driftwell
