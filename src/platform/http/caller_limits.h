// Keeps one caller from taking a server's threads and memory, by counting the requests that each has in progress and
// the bytes that the server buffers for them. The bodies of requests and the answers are counted apart, or a caller's
// waiting requests could keep out every answer to them.
//
// Every caller has limits of its own. Researchers also share a limit for all of them together. Operators do not count
// against that one, and so get through however many researchers' tokens are abused.
// Each address that has shown no token is a caller too. All methods may be called from any thread.
#pragma once

#include <array>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>

#include "env/http.h"
#include "platform/http/params.h"

namespace driftwell {

struct HttpLimits {
  // The usual limits for a server that may use this much memory, and have this many files open.
  static HttpLimits for_server(uint64_t memory_bytes, size_t open_files);

  size_t idle_connections = http_params::kMaxIdleConnections;
  size_t requests_of_caller = http_params::kMaxRequestsOfCaller;
  size_t requests_of_researchers = http_params::kMaxRequestsOfResearchers;
  uint64_t bytes_of_caller = UINT64_MAX;
  uint64_t bytes_of_researchers = UINT64_MAX;
  size_t threads = SIZE_MAX;  // For handlers and streams that block. Each of the two priorities gets half.
};

class CallerLimits : public std::enable_shared_from_this<CallerLimits> {
 public:
  // What it stands for is counted until its last copy is destroyed.
  using Reservation = std::shared_ptr<const void>;

  // It must be owned by a shared_ptr, since reservations may outlive the server.
  explicit CallerLimits(const HttpLimits& limits) : limits_(limits) {}

  // These throw HttpError with status 429.
  Reservation reserve_request(const Caller& caller);
  // A caller that has nothing buffered may exceed its own limit with one body or answer, or a large one could never
  // pass.
  Reservation reserve_body(const Caller& caller, uint64_t bytes);
  // For an answer that has yet to be computed. It blocks while the answers in its way are likely to be gone soon.
  Reservation plan_answer(const Caller& caller, uint64_t bytes, const Cancellation& cancellation);
  // For an answer that is ready to be sent. One that was planned is refused only if other tokens have filled the
  // server.
  Reservation reserve_answer(const Caller& caller, uint64_t bytes, bool was_planned);

 private:
  enum Resource { kRequests, kBodyBytes, kPlannedBytes, kUnreadBytes, kResources };
  using Usage = std::array<uint64_t, kResources>;
  using Key = std::pair<Role, std::string>;

  Usage usage_of(const Caller& caller) const;
  bool fits_own_limit(uint64_t held, uint64_t more) const;
  bool fits_shared_limit(const Caller& caller, Resource resource) const;
  Reservation add(const Caller& caller, Resource resource, uint64_t amount);
  void subtract(const Caller& caller, Resource resource, uint64_t amount);

  const HttpLimits limits_;
  std::mutex mutex_;
  std::condition_variable freed_;
  std::map<Key, Usage> callers_;  // Only those that use something.
  Usage researchers_{};
};

}  // namespace driftwell
