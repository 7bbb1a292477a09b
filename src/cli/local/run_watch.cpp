#include "cli/local/run_watch.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "cluster/catalog/accuracy_marks.h"
#include "query/alerts.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr auto kPoll = 50ms;
// An ordinary recovery is over sooner, and is not worth a warning.
constexpr auto kWaitWorthTelling = 6s;
// The word that a run has stopped may come a little before its last commits.
constexpr auto kLastCommitsAllowance = 1500ms;

std::string last_line_of(const std::filesystem::path& file) {
  std::ifstream in(file);
  std::string last;
  for (std::string line; std::getline(in, line);) {
    if (!line.empty()) last = line;
  }
  return last;
}

}  // namespace

RunWatch::RunWatch(const RunFolder& folder, ServerProcesses& servers, CommitFeed& feed, StepLog& log,
                   const StepPrinter::Options& printing)
    : folder_(folder), servers_(servers), feed_(feed), log_(log), printer_(printing) {}

void RunWatch::poll() {
  const pb::HistoryPage page = feed_.next(kPoll);
  report_commits(page);
  report_exits();
  report_alerts(page);
  report_waiting(page);
  judge_end(page);
}

void RunWatch::report_exits() {
  for (const ServerProcesses::Exit& exit : servers_.reap()) {
    const std::filesystem::path log = folder_.log_file(exit.name);
    if (exit.gave_up && !feed_.has_had_a_page())
      throw StartError("{} could not start: {}", exit.name, last_line_of(log));
    printer_.clear_progress();
    spdlog::warn("{} {}; its log is {}", exit.name, exit.how, log.string());
  }
}

void RunWatch::report_commits(const pb::HistoryPage& page) {
  log_.mark(page.run_standings());
  for (const pb::Commit& commit : page.commits()) {
    if (newest_ && Step{commit.step()} != *newest_ + 1) {
      printer_.clear_progress();
      spdlog::warn("the pool no longer has the records of steps {} to {}", newest_->value + 1, commit.step() - 1);
    }
    newest_ = Step{commit.step()};
    log_.append(page.run(), commit);
    const auto mark = page.standings().find(commit.step());
    printer_.print(commit, mark == page.standings().end() ? pb::Standing() : mark->second);
    progressed_ = Clock::now();
  }
}

void RunWatch::report_alerts(const pb::HistoryPage& page) {
  skipped_snapshots_.insert(page.skipped_snapshots().begin(), page.skipped_snapshots().end());
  for (const std::string& alert : page.alerts()) {
    if (!told_alerts_.insert(alert).second) continue;
    printer_.clear_progress();
    spdlog::warn("alert: {}", alert);
  }
}

void RunWatch::report_waiting(const pb::HistoryPage& page) {
  const auto now = Clock::now();
  if (now - progressed_ < kWaitWorthTelling) waiting_.clear();
  if (now - std::max(progressed_, warned_) < kWaitWorthTelling) return;
  const std::string why =
      now - feed_.last_answer() > kWaitWorthTelling ? "no server answers for the pool" : page.waiting();
  if (why.empty() || why == waiting_) return;
  waiting_ = why;
  warned_ = now;
  printer_.clear_progress();
  spdlog::warn("the run waits: {}", why);
}

void RunWatch::review_awaited_steps() {
  const bool is_hopeless = feed_.has_lost_steps_for_good();  // It is asked first, since a step may return meanwhile.
  while (!awaited_.empty() && feed_.is_settled(*awaited_.begin())) awaited_.erase(awaited_.begin());
  if (awaited_.empty() || !is_hopeless) return;
  throw Error("the run is back, but its step {} is lost, and cannot be recomputed", awaited_.begin()->value);
}

void RunWatch::judge_end(const pb::HistoryPage& page) {
  const pb::Run& run = page.run();
  dt_pause_ = is_paused_for_dt(run) && !run.hidden() ? describe_dt_pause(run) : "";
  const bool is_halted = run.state() == pb::Run::STOPPED || run.state() == pb::Run::FAILED || is_paused_for_dt(run);
  if (!page.commits().empty() || !is_halted) running_ = Clock::now();
  const bool stopped = Clock::now() - running_ > kLastCommitsAllowance;
  if (stopped && run.state() == pb::Run::FAILED && !page.pool_has_work()) {
    if (!newest_) throw Error("the run failed before step 0: {}", run.failure());
    throw Error("the run stopped at step {}: {}", newest_->value, run.failure());
  }
  const bool at_last_step = run.has_last_step() && newest_ >= Step{run.last_step()};
  const bool has_ended = (stopped || at_last_step) && !page.snapshots_pending();
  if (has_ended && page.pool_has_work() && Clock::now() - progressed_ > kLastCommitsAllowance &&
      !std::exchange(told_of_others_, true)) {
    printer_.clear_progress();
    spdlog::info("this run has {}, and the pool goes on until its other runs end", run.hidden() ? "been deleted"
                                                                                   : run.state() == pb::Run::FAILED
                                                                                       ? "failed"
                                                                                       : "ended");
  }
  const bool is_idle = has_ended && !page.pool_has_work();
  if (is_idle && !awaited_.empty()) review_awaited_steps();
  finished_ = is_idle && awaited_.empty();
  if (finished_) printer_.clear_progress();
}

}  // namespace driftwell
