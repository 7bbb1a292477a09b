#include "cli/local/commit_feed.h"

#include <algorithm>
#include <numeric>

#include "api/admin_routes.h"
#include "api/client.h"
#include "cli/admin/remote_pool.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/standing.h"
#include "platform/proto_json.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// By default there are three labs, and then each backup keeps to one of them.
constexpr size_t kBackups = 3;
constexpr double kLongPollSeconds = 1;
constexpr auto kSilence = 2500ms;
// The least time from one request to the next. Faster steps come several to a page.
constexpr auto kPaceWithNews = 20ms;
constexpr auto kPaceWithout = 100ms;
// A server with no news may be cut off, so its word counts only when nobody has had any for this long.
constexpr auto kQuiet = 500ms;

// A run that has been deleted looks like one that has stopped and is hidden. A server that is out of touch
// with the pool gives no page, but says in `refusal` what it waits for.
std::optional<pb::HistoryPage> fetch(const HttpClient& client, RunId run, Step from, std::string& refusal) try {
  try {
    return fetch_history(client, run_id_text(run), from, kLongPollSeconds);
  } catch (const HttpError& error) {
    if (error.status == 503) refusal = error.what();
    if (error.status != 404) throw;
  }
  pb::HistoryPage page;
  page.set_pool_has_work(fetch_history(client, "", Step{UINT64_MAX}, 0).pool_has_work());
  page.mutable_run()->set_id(run);
  page.mutable_run()->set_state(pb::Run::STOPPED);
  page.mutable_run()->set_hidden(true);
  return page;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

CommitFeed::CommitFeed(const std::vector<std::string>& urls, const pb::OperatorKey& key, RunId run, Step first)
    : run_(run), next_(first), order_(urls.size()) {
  for (const std::string& url : urls) clients_.push_back(HttpClient(signing_config(url, key)).with_timeout(kSilence));
  std::iota(order_.begin(), order_.end(), 0);
  const size_t count = std::min(kBackups, urls.size());
  for (size_t i = 0; i < count; ++i) backups_.emplace_back([this, i, count] { follow(i, count); });
}

CommitFeed::~CommitFeed() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  lock.unlock();
  changed_.notify_all();
  for (std::thread& backup : backups_) backup.join();
}

void CommitFeed::follow(size_t first_server, size_t stride) {
  std::unique_lock lock(mutex_);
  for (size_t server = first_server; !stopping_;) {
    const Step from = next_;
    const auto asked = Clock::now();
    lock.unlock();
    std::string refusal;
    const std::optional<pb::HistoryPage> page = fetch(clients_[server], run_, from, refusal);
    lock.lock();

    if (!refusal.empty() && Clock::now() - last_page_ > kSilence) {
      last_answer_ = Clock::now();
      pending_.set_waiting(refusal);
    }

    const bool had_news = page && absorb(server, *page);
    if (!page) std::stable_partition(order_.begin(), order_.end(), [&](size_t other) { return other != server; });
    if (!had_news) server = server + stride < clients_.size() ? server + stride : first_server;
    changed_.wait_until(lock, asked + (had_news ? kPaceWithNews : kPaceWithout), [&] { return stopping_; });
  }
}

bool CommitFeed::absorb(size_t server, const pb::HistoryPage& page) {
  has_had_a_page_ = true;
  last_page_ = last_answer_ = Clock::now();
  const Step before = next_;
  for (const pb::Commit& commit : page.commits()) {
    if (Step{commit.step()} < next_) continue;
    *pending_.add_commits() = commit;
    if (page.standings().contains(commit.step())) {
      (*pending_.mutable_standings())[commit.step()] = page.standings().at(commit.step());
    }
    next_ = Step{commit.step() + 1};
  }
  if (is_newer(page.run_standings(), pending_.run_standings()))
    *pending_.mutable_run_standings() = page.run_standings();
  if (next_ > before) last_commit_ = last_answer_;
  if (next_ > before || last_answer_ - last_commit_ > kQuiet) {
    std::stable_partition(order_.begin(), order_.end(), [&](size_t other) { return other == server; });
    *pending_.mutable_run() = page.run();
    pending_.set_waiting(page.waiting());
    pending_.set_snapshots_pending(page.snapshots_pending());
    pending_.set_pool_has_work(page.pool_has_work());
    *pending_.mutable_alerts() = page.alerts();
    *pending_.mutable_skipped_snapshots() = page.skipped_snapshots();
    changed_.notify_all();
  }
  return !page.commits().empty();
}

pb::HistoryPage CommitFeed::next(std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [&] { return !pending_.commits().empty(); });
  pb::HistoryPage page = pending_;
  pending_.clear_commits();
  pending_.clear_standings();
  return page;
}

bool CommitFeed::is_settled(Step step) const try {
  const std::string target = fmt::format("{}/steps/{}", run_path(run_id_text(run_)), step.value);
  const auto status = clients_[by_freshness().front()].get(target).status;
  return status == 200 || status == 404 || status == 410;
} catch (const Error&) {
  return false;
}

bool CommitFeed::has_lost_steps_for_good() const try {
  const auto config = from_json<pb::ClusterConfig>(clients_[by_freshness().front()].get(kConfigPath).body);
  const auto has_failed_to_restore = [](const pb::Run& run) {
    return run.replay().stage() == pb::Replay::FAILED && !run.replay().lost_steps().empty();
  };
  const pb::Losses& losses = config.retention().losses();
  return losses.are_certain() && (!losses.has_since_ms() || std::ranges::any_of(config.runs(), has_failed_to_restore));
} catch (const Error&) {
  return false;
}

std::vector<size_t> CommitFeed::by_freshness() const {
  const std::lock_guard lock(mutex_);
  return order_;
}

CommitFeed::Clock::time_point CommitFeed::last_answer() const {
  const std::lock_guard lock(mutex_);
  return last_answer_;
}

bool CommitFeed::has_had_a_page() const {
  const std::lock_guard lock(mutex_);
  return has_had_a_page_;
}

}  // namespace driftwell
