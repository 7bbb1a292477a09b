// Follows a run's commits over HTTP, and gives each once and in order, whichever servers fail. Several servers are
// asked at a time, so that one that hangs delays nothing.
#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/ids.h"
#include "platform/http/http_client.h"
#include "proto/query.pb.h"
#include "proto/trust.pb.h"

namespace driftwell {

class CommitFeed {
 public:
  using Clock = std::chrono::steady_clock;

  // Requests are signed with the key, so that whoever has the run's token cannot make them wait.
  CommitFeed(const std::vector<std::string>& urls, const pb::OperatorKey& key, RunId run, Step first);
  // Waits for the requests under way, which is quick once the servers are gone.
  ~CommitFeed();

  // The commits since the last call, and the latest that is known of the run. Waits a little if there is no commit.
  pb::HistoryPage next(std::chrono::milliseconds timeout);

  // Whether a server gives the step, or says for certain that it is not kept.
  bool is_settled(Step step) const;
  // Whether every server lacks some steps, and the pool has no way to recompute them.
  bool has_lost_steps_for_good() const;

  // Indices of the URLs, the best to ask first.
  std::vector<size_t> by_freshness() const;
  // When a server last answered.
  Clock::time_point last_answer() const;
  // Whether a server has ever answered for the pool, which means that the pool has started.
  bool has_had_a_page() const;

 private:
  void follow(size_t first_server, size_t stride);
  bool absorb(size_t server, const pb::HistoryPage& page);

  std::vector<HttpClient> clients_;
  RunId run_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  bool stopping_ = false;
  bool has_had_a_page_ = false;
  Step next_;
  pb::HistoryPage pending_;
  std::vector<size_t> order_;
  Clock::time_point last_answer_ = Clock::now();
  Clock::time_point last_page_ = Clock::now();  // A refusal is an answer too, but no page.
  Clock::time_point last_commit_;
  std::vector<std::thread> backups_;
};

}  // namespace driftwell
