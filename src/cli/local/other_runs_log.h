// Keeps the logs of steps (step_log.h) of every run but the one that `driftwell run` follows, about a second behind.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "cli/local/step_log.h"
#include "platform/http/http_client.h"
#include "proto/trust.pb.h"

namespace driftwell {

class OtherRunsLog {
 public:
  OtherRunsLog(RunFolder folder, const std::vector<std::string>& urls, const pb::OperatorKey& key, RunId followed);
  // Logs what has been committed since the last look, so it must come before the servers end.
  ~OtherRunsLog();

 private:
  void follow();
  // Returns whether that server gave all that was asked.
  bool catch_up(const HttpClient& client);
  void meet(const pb::Run& run);
  void log_up_to(const HttpClient& client, RunId run, Step newest);

  const RunFolder folder_;
  const RunId followed_;
  std::vector<HttpClient> clients_;
  std::map<RunId, Step> next_;  // The first step that each run's log lacks.

  std::mutex mutex_;
  std::condition_variable stop_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace driftwell
