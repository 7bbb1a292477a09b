#include "cli/local/other_runs_log.h"

#include <spdlog/spdlog.h>

#include "api/client.h"
#include "cli/admin/remote_pool.h"
#include "cli/run_choice.h"
#include "cluster/catalog/runs.h"
#include "platform/files.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr auto kRest = 1s;
constexpr auto kSilence = 2500ms;

}  // namespace

OtherRunsLog::OtherRunsLog(RunFolder folder, const std::vector<std::string>& urls, const pb::OperatorKey& key,
                           RunId followed)
    : folder_(std::move(folder)), followed_(followed) {
  for (const std::string& url : urls) clients_.push_back(HttpClient(signing_config(url, key)).with_timeout(kSilence));
  thread_ = std::thread([this] { follow(); });
}

OtherRunsLog::~OtherRunsLog() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  lock.unlock();
  stop_.notify_all();
  thread_.join();
}

// A server that is cut off answers from the past, so they are asked in turn.
void OtherRunsLog::follow() {
  for (size_t turn = 0;; ++turn) {
    std::unique_lock lock(mutex_);
    const bool is_last = stop_.wait_for(lock, kRest, [&] { return stopping_; });
    lock.unlock();
    if (!catch_up(clients_[turn % clients_.size()]) && !is_last) catch_up(clients_[++turn % clients_.size()]);
    if (is_last) return;
  }
}

bool OtherRunsLog::catch_up(const HttpClient& client) try {
  const HttpResponse answer = client.get("/v1/runs");
  if (answer.status != 200) return false;
  const RunList runs(Json::parse(answer.body));
  for (const ListedRun& run : runs.all()) {
    if (run.id == followed_) continue;
    if (!logs_.contains(run.id) || logs_.at(run.id).doubts != run.doubts) {
      review(fetch_history(client, run_id_text(run.id), Step{UINT64_MAX}, 0), run.doubts);
    }
    if (run.step) log_up_to(client, run.id, {*run.step});
  }
  return true;
} catch (const std::exception& error) {
  spdlog::debug("the other runs' steps were not logged: {}", error.what());
  return false;
}

void OtherRunsLog::review(const pb::HistoryPage& page, const std::string& doubts) {
  const pb::Run& run = page.run();
  if (run.number() > last_noted_run(folder_)) write_secret(folder_.last_run_file(), fmt::format("{}\n", run.number()));
  const std::optional<Step> logged = last_logged_step(step_log_file(folder_, run));
  Progress& progress = logs_[run.id()];
  progress.next = logged ? *logged + 1 : Step{run.first_step()};
  if (logged) write(page);
  progress.doubts = doubts;
}

void OtherRunsLog::write(const pb::HistoryPage& page) {
  std::optional<pb::RunStandings>& standings = logs_.at(page.run().id()).standings;
  StepLog log(step_log_file(folder_, page.run()), standings);
  log.mark(page.run_standings());
  standings = log.standings();
  for (const pb::Commit& commit : page.commits()) log.append(page.run(), commit);
}

void OtherRunsLog::log_up_to(const HttpClient& client, RunId run, Step newest) {
  for (Step& next = logs_.at(run).next; next <= newest;) {
    const pb::HistoryPage page = fetch_history(client, run_id_text(run), next, 0);
    if (page.commits().empty()) return;
    write(page);
    next = Step{page.commits().rbegin()->step() + 1};
  }
}

}  // namespace driftwell
