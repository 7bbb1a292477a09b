// Keeps one caller from taking a server's threads and memory, by counting the requests that each has in progress and
// the bytes that the server buffers for them.
//
// Every caller has limits of its own. Researchers also share a limit for all of them together. Operators do not count
// against that one, and so get through however many researchers' tokens are abused.
// All methods may be called from any thread.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "env/http.h"
#include "platform/http/params.h"

namespace driftwell {

struct HttpLimits {
  // The usual limits for a server that may use this much memory.
  static HttpLimits for_memory(uint64_t memory_bytes);

  size_t idle_connections = http_params::kMaxIdleConnections;
  size_t requests_of_caller = http_params::kMaxRequestsOfCaller;
  size_t requests_of_researchers = http_params::kMaxRequestsOfResearchers;
  uint64_t bytes_of_caller = UINT64_MAX;
  uint64_t bytes_of_researchers = UINT64_MAX;
};

class CallerLimits : public std::enable_shared_from_this<CallerLimits> {
 public:
  // What it stands for is counted until its last copy is destroyed.
  using Reservation = std::shared_ptr<const void>;

  // It must be owned by a shared_ptr, since reservations may outlive the server.
  explicit CallerLimits(const HttpLimits& limits) : limits_(limits) {}

  // These throw HttpError with status 429.
  Reservation reserve_request(const Caller& caller);
  // A caller that has nothing buffered may exceed its own limit with one body, or large answers could never be sent.
  Reservation reserve_bytes(const Caller& caller, uint64_t bytes);

 private:
  struct Usage {
    size_t requests = 0;
    uint64_t bytes = 0;
  };
  using Key = std::pair<Role, std::string>;

  Usage usage_of(const Caller& caller) const;
  Reservation add(const Caller& caller, Usage amount);
  void subtract(const Caller& caller, Usage amount);

  const HttpLimits limits_;
  std::mutex mutex_;
  std::map<Key, Usage> callers_;  // Only those that use something.
  Usage researchers_;
};

}  // namespace driftwell
