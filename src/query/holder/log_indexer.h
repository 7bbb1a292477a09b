// Indexes the logs through which IDs are followed (store/indexed_log.h), each once however many queries wait for it.
//
// Every list of IDs needs every slice, so when an owner fails, all lists wait for its backups. Those have just taken
// over its work too. So while visitors stay on a step, a backup indexes its logs of that step ahead of need, in the
// time that the run leaves idle.
#pragma once

#include "query/engine/common.h"
#include "query/holder/slice_cache.h"
#include "query/scheduler.h"

namespace driftwell {

// Used on the loop.
class LogIndexer {
 public:
  struct Request {
    SliceKey key;
    Physics physics;
    std::string user;
    std::optional<WorkClass> awaited_as;  // Empty if no client waits.
    bool is_metered = true;
    std::function<bool()> is_wanted;
    // Gets a log that reaches the step, or null if it cannot be read. It may not run once `is_wanted` has said no.
    std::function<void(std::shared_ptr<IndexedLog>)> done;
  };

  // Keeps the references. Logs that are indexed ahead of need may take `spare_bytes` of the cache.
  LogIndexer(Clock& clock, const Store& store, QueryScheduler& scheduler, SliceCache& cache, const ViewPtr& view,
             uint64_t spare_bytes)
      : clock_(clock), store_(store), scheduler_(scheduler), cache_(cache), view_(view), spare_bytes_(spare_bytes) {}

  // Null unless the slice's log is indexed as far as that step.
  std::shared_ptr<IndexedLog> find(const SliceKey& key) const;
  // `done` may run before this returns.
  void index(Request request);
  // The log that reaches that step could not be followed.
  void forget(const SliceKey& key);
  // To be called whenever `view` has changed.
  void notice_view();

 private:
  struct Replay {
    std::vector<Request> requests;  // The first says how far it goes.
    QueryScheduler::WorkId work = 0;
  };
  struct BackedUp {
    SliceKey base;
    SliceKey last;  // The newest pinned step in the log.
    bool may_grow = false;
  };

  std::optional<SliceKey> base_of(const SliceKey& key) const;
  void replay(const SliceKey& base);
  void finish(const SliceKey& base, const std::shared_ptr<IndexedLog>& log);
  std::vector<BackedUp> visited_logs() const;
  void index_ahead();

  Clock& clock_;
  const Store& store_;
  QueryScheduler& scheduler_;
  SliceCache& cache_;
  const ViewPtr& view_;
  const uint64_t spare_bytes_;
  std::map<SliceKey, Replay> replays_;  // By the log's base.
  // For each visited log, the step up to which that has been tried. One that fails or is evicted is not tried again.
  std::map<SliceKey, Step> tried_ahead_;
  bool looks_ahead_ = false;  // `index_ahead` is due, after a pause or after its last replay.
  Lifetime lifetime_;
};

}  // namespace driftwell
