// Watches a local pool from its start to the run's end, and tells the user what happens.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "cli/local/commit_feed.h"
#include "cli/local/processes.h"
#include "cli/local/step_log.h"
#include "cli/step_printer.h"

namespace driftwell {

// A server gave up before the pool had answered for the first time, so nothing has been confirmed to anybody.
struct StartError : Error {
  using Error::Error;
};

class RunWatch {
 public:
  RunWatch(const RunFolder& folder, ServerProcesses& servers, CommitFeed& feed, StepLog& log,
           const StepPrinter::Options& printing);

  // These are being computed again. The pool has work until they are back, even before it has found that out itself.
  void await_steps(std::set<Step> steps) { awaited_ = std::move(steps); }

  // Takes in the news of a moment. Throws Error if the run has failed, or if an awaited step cannot come back.
  void poll();
  // Whether no more steps are to come, of this run or of another in the pool, and their snapshots are written.
  bool finished() const { return finished_; }
  // If the pool has paused the run because of its time step: why, and how to go on. Otherwise it is empty.
  const std::string& dt_pause() const { return dt_pause_; }
  std::optional<Step> newest() const { return newest_; }
  // Every alert about skipped snapshots that the pool has shown.
  const std::set<std::string>& skipped_snapshots() const { return skipped_snapshots_; }

 private:
  using Clock = CommitFeed::Clock;

  void report_exits();
  void report_commits(const pb::HistoryPage& page);
  void report_alerts(const pb::HistoryPage& page);
  void report_waiting(const pb::HistoryPage& page);
  void review_awaited_steps();
  void judge_end(const pb::HistoryPage& page);

  const RunFolder& folder_;
  ServerProcesses& servers_;
  CommitFeed& feed_;
  StepLog& log_;
  StepPrinter printer_;

  std::optional<Step> newest_;
  std::set<Step> awaited_;
  Clock::time_point progressed_ = Clock::now();
  Clock::time_point running_ = Clock::now();  // When the run last looked as if it could advance.
  Clock::time_point warned_;
  std::string waiting_;
  std::string dt_pause_;
  std::set<std::string> told_alerts_;
  std::set<std::string> skipped_snapshots_;
  bool told_of_others_ = false;
  bool finished_ = false;
};

}  // namespace driftwell
