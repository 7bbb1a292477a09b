#include "platform/http/caller_limits.h"

#include "platform/strangers.h"

namespace driftwell {

using namespace http_params;

namespace {

HttpError over_own_limit(uint64_t held) {
  return {429, "this server holds {} bytes for this token; read the earlier answers first", held};
}

HttpError over_shared_limit() {
  return {429, "this server holds too many answers that have not been read; wait, or ask another"};
}

}  // namespace

HttpLimits HttpLimits::for_server(uint64_t memory_bytes, size_t open_files) {
  const size_t requests = std::min(kMaxRequestsOfResearchers, open_files / kRequestShareOfFiles);
  const uint64_t buffers = memory_bytes / kBufferShareOfMemory;
  return {.idle_connections = std::min(kMaxIdleConnections, room_for_strangers(memory_bytes, open_files)),
          .requests_of_caller = requests * kMaxRequestsOfCaller / kMaxRequestsOfResearchers,
          .requests_of_researchers = requests,
          .bytes_of_caller = buffers / kCallerShareOfBuffers,
          .bytes_of_researchers = buffers};
}

CallerLimits::Reservation CallerLimits::reserve_request(const Caller& caller) {
  const std::lock_guard lock(mutex_);
  if (usage_of(caller)[kRequests] >= limits_.requests_of_caller) {
    throw HttpError(429, "this client has {} requests in progress on this server", limits_.requests_of_caller);
  }
  if (caller.is_researcher() && researchers_[kRequests] >= limits_.requests_of_researchers) {
    throw HttpError(429, "this server has too many requests in progress; wait, or ask another");
  }
  return add(caller, kRequests, 1);
}

CallerLimits::Reservation CallerLimits::reserve_body(const Caller& caller, uint64_t bytes) {
  if (bytes <= kSmallBodyBytes) return nullptr;
  const std::lock_guard lock(mutex_);
  if (!fits_own_limit(usage_of(caller)[kBodyBytes], bytes) || !fits_shared_limit(caller, kBodyBytes)) {
    throw HttpError(429, "this server holds too many bodies of requests; wait for the earlier answers first");
  }
  return add(caller, kBodyBytes, bytes);
}

CallerLimits::Reservation CallerLimits::plan_answer(const Caller& caller, uint64_t bytes,
                                                    const Cancellation& cancellation) {
  if (bytes <= kSmallBodyBytes) return nullptr;
  const auto begun = std::chrono::steady_clock::now();
  auto last_hope = begun;  // When the unread answers alone last left room for this one.
  std::unique_lock lock(mutex_);
  while (true) {
    const Usage own = usage_of(caller);
    const uint64_t held = own[kPlannedBytes] + own[kUnreadBytes];
    const bool fits_shared = fits_shared_limit(caller, kUnreadBytes);
    if (fits_shared && fits_own_limit(held, bytes)) return add(caller, kPlannedBytes, bytes);
    const auto now = std::chrono::steady_clock::now();
    if (fits_shared && fits_own_limit(own[kUnreadBytes], bytes)) last_hope = now;
    if (now - begun > kMaxWait || now - last_hope > kMaxWaitForReader || cancellation.cancelled()) {
      throw fits_shared ? over_own_limit(held) : over_shared_limit();
    }
    freed_.wait_for(lock, kCheckEvery / 2);
  }
}

CallerLimits::Reservation CallerLimits::reserve_answer(const Caller& caller, uint64_t bytes, bool was_planned) {
  if (bytes <= kSmallBodyBytes) return nullptr;
  const std::lock_guard lock(mutex_);
  const uint64_t held = usage_of(caller)[kUnreadBytes];
  if (!was_planned && !fits_own_limit(held, bytes)) throw over_own_limit(held);
  if (!fits_shared_limit(caller, kUnreadBytes)) throw over_shared_limit();
  return add(caller, kUnreadBytes, bytes);
}

CallerLimits::Usage CallerLimits::usage_of(const Caller& caller) const {
  const auto found = callers_.find({caller.role, caller.name});
  return found == callers_.end() ? Usage{} : found->second;
}

bool CallerLimits::fits_own_limit(uint64_t held, uint64_t more) const {
  return held == 0 || held + more <= limits_.bytes_of_caller;
}

bool CallerLimits::fits_shared_limit(const Caller& caller, Resource resource) const {
  return !caller.is_researcher() || researchers_[resource] < limits_.bytes_of_researchers;
}

CallerLimits::Reservation CallerLimits::add(const Caller& caller, Resource resource, uint64_t amount) {
  callers_[{caller.role, caller.name}][resource] += amount;
  if (caller.is_researcher()) researchers_[resource] += amount;
  return {this, [=, self = shared_from_this()](const void*) { self->subtract(caller, resource, amount); }};
}

void CallerLimits::subtract(const Caller& caller, Resource resource, uint64_t amount) {
  const std::lock_guard lock(mutex_);
  const auto entry = callers_.find({caller.role, caller.name});
  DW_CHECK(entry != callers_.end());
  entry->second[resource] -= amount;
  if (entry->second == Usage{}) callers_.erase(entry);
  if (caller.is_researcher()) researchers_[resource] -= amount;
  if (resource == kPlannedBytes || resource == kUnreadBytes) freed_.notify_all();
}

}  // namespace driftwell
