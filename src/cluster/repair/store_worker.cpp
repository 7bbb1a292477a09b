#include "cluster/repair/store_worker.h"

#include <utility>

#include "cluster/catalog/holds.h"
#include "cluster/catalog/replays.h"
#include "cluster/retention/storage_params.h"
#include "dynamics/grid_change.h"
#include "store/base_record.h"
#include "store/compaction_schedule.h"
#include "store/indexed_slice.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Looking for garbage takes a few microseconds for each stored version, so this keeps it to about 1% of a core.
constexpr Duration kRestForEachVersion = 200us;
// A disk that had no room for a step says so for this many suspicion timeouts, and twice as long if it happens again.
constexpr int kFirstRefusal = 4;
constexpr int kLongestRefusal = 64;
constexpr uint64_t kFreedToEndARefusal = 8;  // This part of the usable space.

void write_test_file(Disk& disk, size_t bytes) {
  const std::string name = "disk-test";
  const Bytes filler(bytes, 't');
  const ByteView part = filler;
  disk.remove(name);
  const auto file = disk.create(name);
  file->append({&part, 1});
  file->sync();
  disk.remove(name);
}

// The steps of a deleted run can go while its last records are on their way here. That must fail no other run's.
void write_those_still_wanted(Store& store, std::vector<SliceRecord> batch) {
  const auto is_orphan = [&](const SliceRecord& record) {
    return record.parent && !store.holds(record.info.slice, *record.parent);
  };
  for (const auto losses = store.losses();;) {
    try {
      return store.write(batch);
    } catch (const DataError&) {
      if (store.losses() != losses || std::erase_if(batch, is_orphan) == 0) throw;
    }
  }
}

}  // namespace

pb::Record describe(const SliceRecord& record) {
  pb::Record wire;
  *wire.mutable_info() = to_wire(record.info);
  if (record.parent) *wire.mutable_parent() = to_wire(*record.parent);
  if (record.seal) wire.set_seal(*record.seal);
  return wire;
}

SliceRecord from_wire(const pb::Record& record, SharedBytes payload) {
  return {.info = from_wire(record.info()),
          .parent = record.has_parent() ? std::optional(from_wire(record.parent())) : std::nullopt,
          .payload = std::move(payload),
          .from_peer = true,
          .seal = record.has_seal() ? std::optional(record.seal()) : std::nullopt};
}

StoreWorker::StoreWorker(Context& context, Handlers handlers)
    : context_(context),
      handlers_(std::move(handlers)),
      copy_source_(context, handlers_.failed),
      copy_fetcher_(context,
                    [this](SliceRecord copy, OnFailure done) {
                      copies_.emplace_back(std::move(copy), std::move(done));
                      next_background_job();
                    }),
      losses_(context.store.losses()) {}

void StoreWorker::store(SliceRecord record) {
  waiting_.push_back(std::move(record));
  // Records that come in one turn of the loop share a sync.
  if (waiting_.size() == 1 || !is_writing_) context_.clock.after({}, [this] { write(); });
}

void StoreWorker::abandon() {
  waiting_.clear();
  waiting_for_room_since_.reset();
  epoch_.emplace();
  orders_.clear();
  copy_fetcher_.take_orders({}, {});
  context_.store.retain(std::nullopt);
}

// Short steps can fill a tight disk faster than it is compacted, and sooner than the leader hears of it. So their
// records wait while room is being freed, which paces the runs. The wait is too short to be taken for a fault.
bool StoreWorker::waits_for_room() {
  const Instant since = std::exchange(waiting_for_room_since_, std::nullopt).value_or(context_.now());
  if (!is_freeing_room_ || room_on(context_.disk.space()) < DiskRoom::very_tight) return false;
  if (context_.now() - since < context_.options.timing.suspicion / 2) waiting_for_room_since_ = since;
  return waiting_for_room_since_.has_value();
}

void StoreWorker::write() {
  if (is_writing_ || waiting_.empty() || waits_for_room()) return;
  // When a slice changes hands, the new owner's record can overtake the old one's.
  std::vector<SliceRecord> batch;
  std::erase_if(waiting_, [&](const SliceRecord& record) {
    const bool ready = !record.parent || context_.store.holds(record.info.slice, *record.parent);
    if (ready) batch.push_back(record);
    return ready;
  });
  if (batch.empty()) return;
  uint64_t bytes = 0;
  for (const SliceRecord& record : batch) bytes += record.payload->size();
  is_writing_ = true;
  context_.attempt(
      Queue::store,
      [this, batch = std::move(batch), epoch = epoch_->token()] {
        try {
          write_those_still_wanted(context_.store, batch);
        } catch (const DataError&) {
          // A write can be so slow that a later epoch has let the parent go, and has no use for the record.
          if (!epoch.expired()) throw;
        }
      },
      [this, bytes, began = context_.now(), epoch = epoch_->token()](const std::exception_ptr& failure) {
        is_writing_ = false;
        if (!failure) speed_.add(bytes, context_.now() - began, context_.now());
        const bool is_full = is_error<DiskFullError>(failure);
        if (is_full) note_refusal();
        if (!failure) {
          handlers_.stored();
        } else if (!is_full || !epoch.expired()) {
          handlers_.failed(failure);
        }
        write();
      });
}

void StoreWorker::note_refusal() {
  const Duration unit = context_.options.timing.suspicion;
  if (context_.now() < refusing_until_) return;
  if (context_.now() > refusing_until_ + kLongestRefusal * unit) refusal_rest_ = {};
  refusal_rest_ = std::clamp(2 * refusal_rest_, kFirstRefusal * unit, kLongestRefusal * unit);
  refusing_until_ = context_.now() + refusal_rest_;
  last_commit_or_refusal_ = context_.now();
  used_at_refusal_ = context_.disk.space().used;
}

// A long rest spares the run further failed epochs. It only does harm if the run stands still and the disk has room.
void StoreWorker::end_needless_refusal() {
  if (context_.now() >= refusing_until_) return;
  if (context_.now() < last_commit_or_refusal_ + kFirstRefusal * context_.options.timing.suspicion) return;
  const Disk::Space space = context_.disk.space();
  if (space.used + space.usable() / kFreedToEndARefusal > used_at_refusal_) return;
  refusing_until_ = context_.now();
  refusal_rest_ = {};
}

pb::DiskReport StoreWorker::disk_report() const {
  const Disk::Space space = context_.disk.space();
  pb::DiskReport report;
  report.set_server(context_.self);
  // The leader must make no room for what the store is about to free: its floor, and logs that are being compacted. A
  // server that hands over its slices for a passing peak only causes higher peaks on the others.
  const bool keeps_up = context_.now() - last_without_garbage_ < 2 * context_.options.timing.suspicion;
  const uint64_t used = keeps_up ? std::min(space.used, used_without_garbage_) : space.used;
  report.set_used_bytes(used - std::min(used, context_.store.floor_bytes()));
  report.set_usable_bytes(space.usable());
  report.set_write_bytes_per_s(static_cast<float>(speed_.bytes_per_second()));
  report.set_refuses_writes(context_.now() < refusing_until_);
  return report;
}

void StoreWorker::retain(Retention retention) {
  const Version committed = retention.committed;
  retained_runs_.clear();
  for (const auto& [run, of_run] : retention.runs) {
    if (of_run.physics) retained_runs_.insert(run);
  }
  context_.store.retain(std::move(retention));
  retain_with(committed);
}

void StoreWorker::retain_with(const Version& committed) {
  if (std::exchange(committed_, committed.step) != committed.step) last_commit_or_refusal_ = context_.now();
  context_.store.retain_with(committed);
  has_garbage_ = true;
  next_background_job();
}

void StoreWorker::take_orders(const pb::ClusterConfig& config, const pb::RepairOrders& orders) {
  const Epoch epoch{orders.epoch()};
  std::deque<pb::RepairOrders::Order> fetches;
  orders_.clear();
  for (const pb::RepairOrders::Order& order : orders.orders()) {
    const pb::Run* run = find_run(config, order.version().run());
    if (!run) continue;
    // Until the store has heard of the branch it would delete the slice, perhaps after an inventory has counted it.
    if (order.has_branch_run() && !retained_runs_.contains(order.branch_run())) continue;
    if (order.has_drop()) {
      // It is done at once, so that no later inventory can count this copy. The store must know the run's floor.
      if (!retained_runs_.contains(run->id()) || !context_.store.drop(order.slice(), from_wire(order.version())))
        continue;
      context_.event("spare copy dropped");
      has_garbage_ = true;
    } else if (order.has_fetch()) {
      fetches.push_back(order);
    } else if (order.has_check() || order.has_branch_run()) {
      LocalOrder& local = orders_.emplace_back(LocalOrder{order, from_wire(run->physics()), epoch});
      const pb::Run* branch = find_run(config, order.branch_run());
      if (!branch) continue;
      for (const pb::Run* change : changes_of_grid(config, *run, *branch, {order.branch_step()}))
        local.new_grids.push_back(from_wire(change->physics()).grid);
    }
  }
  copy_fetcher_.take_orders(epoch, std::move(fetches));
  next_background_job();
}

void StoreWorker::serve_copy(const pb::ClusterConfig& config, const net::Request& request,
                             const net::Responder& responder) {
  copy_source_.serve(config, request, responder);
}

void StoreWorker::test_disk(std::function<void(const std::exception_ptr&)> done) {
  // A disk that is only full has not failed. Its server must come back, to vote for the command that makes room.
  const Disk::Space space = context_.disk.space();
  const uint64_t room = std::max<uint64_t>(space.capacity - std::min(space.capacity, space.used), Disk::kBlockBytes);
  const size_t bytes =
      std::min<uint64_t>({kDiskTestBytes, space.reserve() / 4, room / Disk::kBlockBytes * Disk::kBlockBytes});
  context_.attempt(
      Queue::store, [&disk = context_.disk, bytes] { write_test_file(disk, bytes); }, std::move(done));
}

void StoreWorker::test_speed() {
  background_job([&disk = context_.disk] { write_test_file(disk, kDiskTestBytes); },
                 [this, began = context_.now()](const std::exception_ptr& failure) {
                   if (!failure) speed_.add(kDiskTestBytes, context_.now() - began, context_.now());
                 });
}

void StoreWorker::tick() {
  if (const uint64_t losses = context_.store.losses(); losses != losses_) {
    losses_ = losses;
    context_.event("damaged copy found");
    handlers_.failed(std::make_exception_ptr(DataError("a stored copy is damaged")));
  }
  end_needless_refusal();
  has_garbage_ |= context_.store.has_garbage_left();
  if (waiting_for_room_since_) write();
  copy_source_.tick();
  next_background_job();
}

void StoreWorker::next_background_job() {
  if (in_background_job_) return;
  const bool may_load_disk = !speed_.is_slow() || !is_writing_;
  const bool may_collect = has_garbage_ && context_.now() >= next_garbage_;
  // Deleting gets at least every second turn. Nothing that is slow or plentiful can then let the disk fill, and the
  // garbage of a busy run cannot hold up the other work.
  const bool is_garbages_turn = may_collect && !collected_last_;
  collected_last_ = false;
  if (is_garbages_turn) return collect_garbage();
  if (!copies_.empty() && may_load_disk) {
    store_in_background([this, copy = copies_.front().first] { context_.store.write({copy}); }, copies_.front().second);
    copies_.pop_front();
  } else if (!orders_.empty()) {
    carry_out(orders_.front());
    orders_.pop_front();
  } else if (scrub_pace_.is_due(context_.now()) && may_load_disk) {
    scrub();
  } else if (may_collect) {
    collect_garbage();
  } else if (speed_.needs_test(context_.now()) &&
             context_.disk.space().used + kDiskTestBytes < context_.disk.space().usable()) {
    test_speed();
  }
}

void StoreWorker::collect_garbage() {
  has_garbage_ = false;
  collected_last_ = true;
  const auto more = std::make_shared<bool>();
  background_job([this, more] { *more = context_.store.collect_garbage(); },
                 [this, more](const std::exception_ptr&) {
                   has_garbage_ |= *more;
                   is_freeing_room_ = *more;
                   if (!*more) {
                     last_without_garbage_ = context_.now();
                     const Duration rest = kRestForEachVersion * static_cast<int64_t>(context_.store.count_versions());
                     if (rest > context_.options.timing.tick) next_garbage_ = context_.now() + rest;
                     used_without_garbage_ = context_.disk.space().used;
                   }
                   if (waiting_for_room_since_) write();
                 });
}

void StoreWorker::scrub() {
  const auto checked = std::make_shared<uint64_t>();
  const uint64_t piece = scrub_pace_.begin_piece(context_.disk.space().used, context_.now());
  background_job([this, checked, piece] { *checked = context_.store.scrub(piece); },
                 [this, checked](const std::exception_ptr&) { scrub_pace_.end_piece(*checked, context_.now()); });
}

void StoreWorker::background_job(Task job, OnFailure done) {
  in_background_job_ = true;
  context_.attempt(Queue::background, std::move(job),
                   [this, done = std::move(done)](const std::exception_ptr& failure) {
                     in_background_job_ = false;
                     if (done) done(failure);
                     try {
                       if (failure) std::rethrow_exception(failure);
                     } catch (const DiskFullError&) {
                       context_.event("no room for background work");  // It is tried again later.
                     } catch (const DiskError&) {
                       handlers_.failed(failure);
                     } catch (const Error&) {
                       context_.event("background job failed");  // If a copy was lost, the store has counted it.
                     }
                     next_background_job();
                   });
}

// What it adds is no garbage, so the next report must show it. No collection follows while the runs are at rest.
void StoreWorker::store_in_background(Task job, OnFailure done) {
  background_job(std::move(job), [this, done = std::move(done),
                                  before = context_.disk.space().used](const std::exception_ptr& failure) {
    const uint64_t used = context_.disk.space().used;
    used_without_garbage_ = std::min(used_without_garbage_, before) + (used - std::min(used, before));
    done(failure);
  });
}

void StoreWorker::carry_out(const LocalOrder& local) {
  const auto job = [&store = context_.store, local] {
    const pb::RepairOrders::Order& order = local.order;
    const Version version = from_wire(order.version());
    if (order.has_check() && store.has_base(order.slice(), version)) return;
    SliceState slice = store.load(local.physics, order.slice(), version);
    if (order.has_check()) {
      return store.write(
          {{slice.info, std::nullopt, share(base_payload(pack_indexed(slice.particles), slice.last_kicks))}});
    }
    // The branch may have other physics, so all of its holders start without last kicks.
    slice.info.version = version_of_copy(version, order.branch_run(), {order.branch_step()});
    slice.info.copied_in = local.epoch;
    if (store.holds(slice.info.slice, slice.info.version)) return;
    Grid grid = local.physics.grid;
    for (const Grid& next : local.new_grids) {
      change_grid(slice.particles, std::exchange(grid, next), next);
      slice.info.tally = tally(slice.particles);
      slice.info.box = bounds(slice.particles);
    }
    store.write({{slice.info, std::nullopt, share(pack(slice.particles))}});
  };
  store_in_background(job, [this, is_check = local.order.has_check()](const std::exception_ptr& failure) {
    if (!failure) context_.event(is_check ? "slice checked for a checkpoint" : "slice stored for a branch");
  });
}

}  // namespace driftwell
