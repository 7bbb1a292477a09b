// Indexes the logs through which IDs are followed (store/indexed_log.h), each once however many queries wait for it.
#pragma once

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
    WorkClass awaited_as = WorkClass::indexing;
    bool is_metered = true;
    std::function<bool()> is_wanted;
    // Gets a log that reaches the step, or null if it cannot be read. It may not run once `is_wanted` has said no.
    std::function<void(std::shared_ptr<IndexedLog>)> done;
  };

  // Keeps the references.
  LogIndexer(const Store& store, QueryScheduler& scheduler, SliceCache& cache)
      : store_(store), scheduler_(scheduler), cache_(cache) {}

  // Null unless the slice's log is indexed as far as that step.
  std::shared_ptr<IndexedLog> find(const SliceKey& key) const;
  // `done` may run before this returns.
  void index(Request request);
  // The log that reaches that step could not be followed.
  void forget(const SliceKey& key);

 private:
  struct Replay {
    std::vector<Request> requests;  // The first says how far it goes.
    QueryScheduler::WorkId work = 0;
  };

  std::optional<SliceKey> base_of(const SliceKey& key) const;
  void replay(const SliceKey& base);
  void finish(const SliceKey& base, const std::shared_ptr<IndexedLog>& log);

  const Store& store_;
  QueryScheduler& scheduler_;
  SliceCache& cache_;
  std::map<SliceKey, Replay> replays_;  // By the log's base.
};

}  // namespace driftwell
