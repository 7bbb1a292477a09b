// Looks after a server's store across epochs: writes records as their parents arrive, folds and scrubs, and runs
// copy orders that copy old steps to other servers.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "cluster/server/disk_watch.h"

namespace driftwell {

pb::Record to_wire(const SliceRecord& record);
SliceRecord from_wire(pb::Record record);
// These leave the payload to travel apart.
pb::Record describe(const SliceRecord& record);
SliceRecord from_wire(const pb::Record& record, SharedBytes payload);
pb::Retention to_wire(const Retention& retention);
Retention from_wire(const pb::Retention& retention);

class StoreWorker {
 public:
  struct Handlers {
    Task stored;                                            // More is durable.
    std::function<void(const std::exception_ptr&)> failed;  // A copy was lost (DataError), or the disk fails.
  };
  StoreWorker(Context& context, Handlers handlers);

  void store(SliceRecord record);
  // Forgets the records that have not begun to be written, as their epoch is over.
  void abandon();

  // Nothing is deleted until this is called, and none after `hold`.
  void retain(const Physics& physics, Retention retention);
  void hold();

  // Replaces the copy orders that are left.
  void run_copy_orders(const Physics& physics, std::deque<pb::Poll::CopyOrder> copy_orders);
  void take_copy(SliceRecord record);

  // Checks that the disk has room for more work, then calls `done` with the failure or null.
  void test_disk(std::function<void(const std::exception_ptr&)> done);

  void tick(bool was_paused);

 private:
  void write();
  void next_background_job();
  void background_job(Task job, Task done = {});
  void run_copy_order(const pb::Poll::CopyOrder& copy_order);

  Context& context_;
  Handlers handlers_;
  std::vector<SliceRecord> waiting_;
  std::optional<Lifetime> epoch_{std::in_place};
  DiskWatch watch_{context_};

  Physics physics_;
  std::optional<Retention> retention_;
  std::optional<Lifetime> until_hold_{std::in_place};
  bool has_garbage_ = false;
  bool in_background_job_ = false;
  std::deque<pb::Poll::CopyOrder> copy_orders_;
  Physics copy_order_physics_;  // They may be left over from a run that has been replaced.
  std::deque<SliceRecord> copies_;
  Instant next_copy_order_{};
  Instant next_scrub_{};
  uint64_t losses_ = 0;
};

}  // namespace driftwell
