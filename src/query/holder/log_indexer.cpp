#include "query/holder/log_indexer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "env/page_cache.h"
#include "query/params.h"

namespace driftwell {

using namespace query_params;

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
  const WorkClass awaited_as = request.awaited_as;
  Replay& shared = replays_[*base];
  shared.requests.push_back(std::move(request));
  if (shared.requests.size() == 1) return replay(*base);
  if (shared.work != 0) scheduler_.promote(shared.work, awaited_as);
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
      const CachedReads cached;
      if (!*log) *log = std::make_shared<IndexedLog>(store, physics, key.slice);
      (*log)->prepare(key.version);
    } catch (const std::exception& error) {
      spdlog::debug("cannot index the log of slice {} to step {}: {}", key.slice, key.version.step.value, error.what());
      log->reset();
    }
    return 0;
  };
  const QueryScheduler::WorkId work = scheduler_.submit({.work_class = first.awaited_as,
                                                         .user = first.user,
                                                         .estimated_seconds = kSecondsToIndexALog,
                                                         .metered = first.is_metered,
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

}  // namespace driftwell
