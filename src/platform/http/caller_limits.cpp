#include "platform/http/caller_limits.h"

namespace driftwell {

HttpLimits HttpLimits::for_memory(uint64_t memory_bytes) {
  const uint64_t buffers = memory_bytes / http_params::kBufferShareOfMemory;
  return {.bytes_of_caller = buffers / http_params::kCallerShareOfBuffers, .bytes_of_researchers = buffers};
}

CallerLimits::Reservation CallerLimits::reserve_request(const Caller& caller) {
  const std::lock_guard lock(mutex_);
  if (usage_of(caller).requests >= limits_.requests_of_caller) {
    throw HttpError(429, "this token has {} requests in progress on this server", limits_.requests_of_caller);
  }
  if (caller.role == Role::researcher && researchers_.requests >= limits_.requests_of_researchers) {
    throw HttpError(429, "this server has too many requests in progress; wait, or ask another");
  }
  return add(caller, {.requests = 1});
}

CallerLimits::Reservation CallerLimits::reserve_bytes(const Caller& caller, uint64_t bytes) {
  if (bytes <= http_params::kSmallBodyBytes) return nullptr;
  const std::lock_guard lock(mutex_);
  const uint64_t buffered = usage_of(caller).bytes;
  if (buffered > 0 && buffered + bytes > limits_.bytes_of_caller) {
    throw HttpError(429, "this server holds {} bytes for this token; read the earlier answers first", buffered);
  }
  if (caller.role == Role::researcher && researchers_.bytes >= limits_.bytes_of_researchers) {
    throw HttpError(429, "this server holds too many answers that have not been read; wait, or ask another");
  }
  return add(caller, {.bytes = bytes});
}

CallerLimits::Usage CallerLimits::usage_of(const Caller& caller) const {
  const auto found = callers_.find({caller.role, caller.name});
  return found == callers_.end() ? Usage{} : found->second;
}

CallerLimits::Reservation CallerLimits::add(const Caller& caller, Usage amount) {
  Usage& own = callers_[{caller.role, caller.name}];
  own.requests += amount.requests;
  own.bytes += amount.bytes;
  if (caller.role == Role::researcher) {
    researchers_.requests += amount.requests;
    researchers_.bytes += amount.bytes;
  }
  return {this, [self = shared_from_this(), caller, amount](const void*) { self->subtract(caller, amount); }};
}

void CallerLimits::subtract(const Caller& caller, Usage amount) {
  const std::lock_guard lock(mutex_);
  const auto entry = callers_.find({caller.role, caller.name});
  DW_CHECK(entry != callers_.end());
  Usage& own = entry->second;
  own.requests -= amount.requests;
  own.bytes -= amount.bytes;
  if (own.requests == 0 && own.bytes == 0) callers_.erase(entry);
  if (caller.role == Role::researcher) {
    researchers_.requests -= amount.requests;
    researchers_.bytes -= amount.bytes;
  }
}

}  // namespace driftwell
