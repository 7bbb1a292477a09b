// Does this server's share of a scan, on the slices in its own store, and merges the answers that pass through it.
//
// The parts of a share are pieces of work for the scheduler. If a part is late or fails here, its other holder is
// asked to scan it too, and the first result counts. So a slow CPU or disk holds up a query only briefly, and every
// part is in the answer exactly once.
#pragma once

#include <atomic>
#include <deque>

#include "query/engine/common.h"
#include "query/holder/log_indexer.h"
#include "query/holder/slice_cache.h"
#include "query/scheduler.h"

namespace driftwell {

// Used on the loop. It serves METHOD_SCAN and METHOD_HELP_SCAN.
class Holder {
 public:
  // Keeps the references. `view` is always the newest.
  Holder(net::Endpoint& net, Store& store, QueryScheduler& scheduler, const ViewPtr& view, uint64_t memory_bytes,
         SliceCopier copy_slice);

 private:
  struct ParsedTask;
  class Job;
  class RunningSum;
  struct Build {
    SliceKey key;
    Physics physics;
    std::string user;
    bool is_metered = true;
    bool is_published = false;
    std::optional<Instant> asked;  // If it is for a client.
    uint64_t salt = 0;             // Of the fixed sample.
  };
  using SliceCallback = std::function<void(std::shared_ptr<ServedSlice>)>;

  // Throws Error.
  std::shared_ptr<const ParsedTask> take_task(SharedBytes question);
  void take_share(const net::TreeTask& request, const net::Responder& responder);
  void take_help_request(const net::Request& request, const net::Responder& responder);
  void merge(const ParsedTask& task, std::vector<SharedBytes> answers, const net::Responder& responder);

  // Indexes the slice once, however many jobs need it. `done` gets null if that fails.
  void build(const SliceKey& key, const ParsedTask& task, const std::shared_ptr<Job>& job, SliceCallback done);
  // A query now waits for a slice that is being built, and needs it in that class.
  void hurry(const SliceKey& key, WorkClass work_class);
  void hurry_copy(const SliceKey& key, WorkClass work_class);
  // The slice counts as awaited once its step has become the latest.
  void expect_readers(const SliceKey& key);
  bool may_be_in_memory(const SliceKey& key) const;
  bool is_sorted_from_memory(const SliceKey& key) const;
  bool is_sorted_soon(const SliceKey& key) const;
  void copy_slices();
  // `ended` runs when the work is done or has been dropped.
  void index(const Build& build, SliceCopy copy, const Task& ended);

  net::Endpoint& net_;
  Clock& clock_;
  Store& store_;
  QueryScheduler& scheduler_;
  const ViewPtr& view_;
  SliceCache slices_;
  LogIndexer logs_;
  const SliceCopier copy_slice_;
  const uint64_t max_copied_bytes_;

  struct Waiter {
    std::shared_ptr<Job> job;
    SliceCallback done;
  };
  struct Building {
    std::vector<Waiter> waiters;
    std::optional<WorkClass> awaited_as;  // Empty while only the publisher wants it.
    QueryScheduler::WorkId work = 0;      // Once the scheduler has it.
  };
  std::map<SliceKey, Building> building_;
  // A copy from the step's memory is large, so these wait while others have theirs.
  std::deque<Build> to_copy_;
  std::map<SliceKey, uint64_t> copied_bytes_;
  Instant copy_began_{};  // When a copy was last begun, hurried or done with.
  // Zeroed room for the cells of a reduction. Only wide work uses it, and that runs one piece at a time.
  const std::shared_ptr<std::vector<uint64_t>> cells_ = std::make_shared<std::vector<uint64_t>>();
  // Of the large tasks that are under way. The last user of a task may be on any thread.
  const std::shared_ptr<std::atomic<uint64_t>> task_bytes_ = std::make_shared<std::atomic<uint64_t>>(0);
  Lifetime lifetime_;
};

}  // namespace driftwell
