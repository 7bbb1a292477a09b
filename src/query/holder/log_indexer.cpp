#include "query/holder/log_indexer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "query/params.h"
#include "store/wire.h"

namespace driftwell {

using namespace query_params;

namespace {

bool is_pin(const pb::Hold& hold) { return hold.reason() == pb::Hold::PIN; }

}  // namespace

std::optional<SliceKey> LogIndexer::base_of(const SliceKey& key) const {
  const std::vector<StoredRecord> records = store_.records_of(key.slice, key.version);
  return records.empty() ? std::nullopt : std::optional(SliceKey{records.front().info.version, key.slice});
}

std::shared_ptr<IndexedLog> LogIndexer::find(const SliceKey& key) const {
  const std::optional<SliceKey> base = base_of(key);
  const std::shared_ptr<IndexedLog> log = base ? cache_.find_log(*base) : nullptr;
  return log && log->reaches(key.version.step) ? log : nullptr;
}

void LogIndexer::index(Request request) {
  const std::optional<SliceKey> base = base_of(request.key);
  if (!base) return request.done(nullptr);
  if (const auto log = cache_.find_log(*base); log && log->reaches(request.key.version.step)) {
    cache_.put_log(*base, log);
    return request.done(log);
  }
  const std::optional<WorkClass> awaited_as = request.awaited_as;
  Replay& shared = replays_[*base];
  shared.requests.push_back(std::move(request));
  if (shared.requests.size() == 1) return replay(*base);
  if (awaited_as && shared.work != 0) scheduler_.promote(shared.work, *awaited_as);
}

void LogIndexer::forget(const SliceKey& key) {
  if (const std::optional<SliceKey> base = base_of(key)) cache_.erase_log(*base);
}

void LogIndexer::replay(const SliceKey& base) {
  const Request& first = replays_.at(base).requests.front();
  const auto log = std::make_shared<std::shared_ptr<IndexedLog>>();
  const auto is_wanted = [this, base, log] {
    *log = cache_.find_log(base);
    const auto& requests = replays_.at(base).requests;
    if (std::ranges::any_of(requests, [](const Request& request) { return request.is_wanted(); })) return true;
    replays_.erase(base);
    return false;
  };
  const auto run = [log, key = first.key, physics = first.physics, &store = store_]() -> uint64_t {
    try {
      if (!*log) *log = std::make_shared<IndexedLog>(store, physics, key.slice);
      (*log)->prepare(key.version);
    } catch (const std::exception& error) {
      spdlog::debug("cannot index the log of slice {} to step {}: {}", key.slice, key.version.step.value, error.what());
      log->reset();
    }
    return 0;
  };
  const QueryScheduler::WorkId work = scheduler_.submit({.work_class = first.awaited_as.value_or(WorkClass::indexing),
                                                         .user = first.user,
                                                         .estimated_seconds = kSecondsToIndexALog,
                                                         .metered = first.is_metered,
                                                         .is_awaited = first.awaited_as.has_value(),
                                                         .is_wanted = is_wanted,
                                                         .run = run,
                                                         .done = [this, base, log] { finish(base, *log); }});
  if (const auto found = replays_.find(base); found != replays_.end()) found->second.work = work;
}

void LogIndexer::finish(const SliceKey& base, const std::shared_ptr<IndexedLog>& log) {
  log ? cache_.put_log(base, log) : cache_.erase_log(base);
  std::vector<Request> requests = std::move(replays_.extract(base).mapped().requests);
  const Step tried = requests.front().key.version.step;
  for (Request& request : requests) {
    const Step step = request.key.version.step;
    const bool is_settled = log ? step <= tried : step >= tried;
    is_settled ? request.done(log) : index(std::move(request));
  }
}

void LogIndexer::notice_view() {
  if (looks_ahead_ || std::ranges::none_of(view_->config->retention().holds(), is_pin)) return;
  looks_ahead_ = true;
  clock_.after(kIndexAheadEvery, lifetime_.guard([this] { index_ahead(); }));
}

// The newest come first. The owner of a slice has it sorted, and needs no log.
std::vector<LogIndexer::BackedUp> LogIndexer::visited_logs() const {
  std::set<Version, std::greater<>> versions;
  for (const pb::Hold& hold : view_->config->retention().holds()) {
    if (!is_pin(hold) || find_run(*view_->config, hold.run()) == nullptr) continue;
    for (const Version& version : store_.versions(hold.run(), {hold.first()}, {hold.first()})) versions.insert(version);
  }
  std::vector<BackedUp> logs;
  std::map<std::pair<RunId, SliceId>, Step> covered_from;
  for (const Version& version : versions) {
    for (const SliceInfo& info : store_.slices(version)) {
      const auto covered = covered_from.find({version.run, info.slice});
      const bool is_newest = covered == covered_from.end();
      if (info.tally.count < kMinParticlesToFollow || (!is_newest && covered->second <= version.step)) continue;
      if (store_.was_made_here(info.slice, version) || store_.has_base(info.slice, version)) continue;
      const std::optional<SliceKey> base = base_of({version, info.slice});
      if (!base) continue;
      covered_from[{version.run, info.slice}] = base->version.step;
      logs.push_back({*base, {version, info.slice}, is_newest});
    }
  }
  return logs;
}

// One log at a time, so that the memory is counted before each.
void LogIndexer::index_ahead() {
  const std::map<SliceKey, Step> tried = std::exchange(tried_ahead_, {});
  std::optional<BackedUp> next;
  uint64_t bytes = 0;
  for (const BackedUp& visited : visited_logs()) {
    const std::shared_ptr<IndexedLog> log = cache_.find_log(visited.base);
    const bool is_indexed = log && log->reaches(visited.last.version.step);
    if (log) {
      if (is_indexed && !visited.may_grow) log->release_state();
      bytes += log->bytes();
      if (bytes <= spare_bytes_) cache_.put_log(visited.base, log);  // That counts as a use.
    }
    const auto before = tried.find(visited.base);
    if (before != tried.end()) tried_ahead_.insert(*before);
    const bool is_untried = before == tried.end() || (log && before->second < visited.last.version.step);
    if (!next && !is_indexed && is_untried && bytes < spare_bytes_) next = visited;
  }
  if (!next) {
    looks_ahead_ = false;
    return notice_view();
  }
  tried_ahead_[next->base] = next->last.version.step;
  index({.key = next->last,
         .physics = from_wire(find_run(*view_->config, next->last.version.run)->physics()),
         .is_wanted = [] { return true; },
         .done = [this](const std::shared_ptr<IndexedLog>&) { index_ahead(); }});
}

}  // namespace driftwell
