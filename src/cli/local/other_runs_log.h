// Keeps the logs of steps (step_log.h) of every run but the one that `driftwell run` follows, about a second behind.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "cli/local/step_log.h"
#include "platform/http/http_client.h"
#include "proto/query.pb.h"
#include "proto/trust.pb.h"

namespace driftwell {

class OtherRunsLog {
 public:
  OtherRunsLog(RunFolder folder, const std::vector<std::string>& urls, const pb::OperatorKey& key, RunId followed);
  // Logs what has been committed since the last look, so it must come before the servers end.
  ~OtherRunsLog();

 private:
  struct Progress {
    Step next;                                  // The first step that the log lacks.
    std::string doubts;                         // As the list of runs last gave them.
    std::optional<pb::RunStandings> standings;  // Those that its lines have.
  };

  void follow();
  // Returns whether that server gave all that was asked.
  bool catch_up(const HttpClient& client);
  void review(const pb::HistoryPage& page, const std::string& doubts);
  void write(const pb::HistoryPage& page);
  void log_up_to(const HttpClient& client, RunId run, Step newest);

  const RunFolder folder_;
  const RunId followed_;
  std::vector<HttpClient> clients_;
  std::map<RunId, Progress> logs_;

  std::mutex mutex_;
  std::condition_variable stop_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace driftwell
