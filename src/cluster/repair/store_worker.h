// Does a server's work on its store, across epochs: it writes the steps' records as their parents arrive, and in the
// background deletes, compacts, checks for damage, and carries out the leader's repair orders. Used on the loop.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "cluster/consensus/context.h"
#include "cluster/repair/scrub_pace.h"
#include "cluster/repair/slice_copies.h"
#include "cluster/retention/write_speed.h"

namespace driftwell {

// The payload travels apart.
pb::Record describe(const SliceRecord& record);
SliceRecord from_wire(const pb::Record& record, SharedBytes payload);

class StoreWorker {
 public:
  struct Handlers {
    Task stored;                                            // More is durable.
    std::function<void(const std::exception_ptr&)> failed;  // A copy was lost (DataError), or the disk fails.
  };
  StoreWorker(Context& context, Handlers handlers);

  void store(SliceRecord record);
  // An epoch is over. This forgets its records and orders, and deletes nothing until `retain` is called again, since
  // the next epoch may bring data that the old holds do not cover.
  void abandon();

  // From now on, everything else is deleted. It must come from a committed configuration.
  void retain(Retention retention);
  // For a commit that has left the configuration as it was.
  void retain_with(const Version& committed);

  // Replaces the orders that are left. Throws DataError.
  void take_orders(const pb::ClusterConfig& config, const pb::RepairOrders& orders);
  // Answers a peer's request for a piece of a slice. Throws DataError.
  void serve_copy(const pb::ClusterConfig& config, const net::Request& request, const net::Responder& responder);

  // Checks that the disk has room for more work, then calls `done` with the failure or null.
  void test_disk(std::function<void(const std::exception_ptr&)> done);

  pb::DiskReport disk_report() const;

  void tick();

 private:
  using OnFailure = std::function<void(const std::exception_ptr&)>;  // Is given null after a success.
  // An order that needs no other server.
  struct LocalOrder {
    pb::RepairOrders::Order order;
    Physics physics;
    Epoch epoch;
    std::vector<Grid> new_grids;  // The particles must be rounded to each in turn, and the last is the branch's.
  };

  bool waits_for_room();
  void write();
  void next_background_job();
  void collect_garbage();
  void scrub();
  void background_job(Task job, OnFailure done = {});
  void note_refusal();
  void end_needless_refusal();
  void test_speed();
  void store_in_background(Task job, OnFailure done);
  void carry_out(const LocalOrder& local);

  Context& context_;
  Handlers handlers_;
  std::vector<SliceRecord> waiting_;
  std::optional<Lifetime> epoch_{std::in_place};
  bool is_writing_ = false;

  WriteSpeed speed_;
  Duration refusal_rest_{};
  Instant refusing_until_{};
  uint64_t used_at_refusal_ = 0;
  Step committed_;
  Instant last_commit_or_refusal_{};

  bool has_garbage_ = false;
  bool is_freeing_room_ = false;  // The last collection has left more to do.
  std::optional<Instant> waiting_for_room_since_;
  Instant next_garbage_{};
  Instant last_without_garbage_{};
  uint64_t used_without_garbage_ = UINT64_MAX;  // At that time.
  bool collected_last_ = false;                 // The last background job was to collect garbage.
  bool in_background_job_ = false;
  std::deque<LocalOrder> orders_;
  std::set<RunId> retained_runs_;                         // Those that the store was last told of.
  std::deque<std::pair<SliceRecord, OnFailure>> copies_;  // Fetched, and waiting for the disk.
  CopySource copy_source_;
  CopyFetcher copy_fetcher_;
  ScrubPace scrub_pace_;
  uint64_t losses_ = 0;
};

}  // namespace driftwell
