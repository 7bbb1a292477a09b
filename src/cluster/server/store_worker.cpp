#include "cluster/server/store_worker.h"

#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// A server's 3 GB are read once in about ten minutes, which is how long a checkpoint lasts.
constexpr Duration kScrubEvery = 1s;
constexpr size_t kScrubBytes = 4 << 20;
// A quarter of what the steps send, so that copying a checkpoint does not show in their times.
constexpr double kCopyOrderBytesPerSecond = 4e6;
constexpr size_t kMaxWaitingCopies = 16;
constexpr size_t kDiskTestBytes = 1 << 20;

}  // namespace

pb::Record describe(const SliceRecord& record) {
  pb::Record wire;
  *wire.mutable_info() = to_wire(record.info);
  if (record.parent) *wire.mutable_parent() = to_wire(*record.parent);
  return wire;
}

pb::Record to_wire(const SliceRecord& record) {
  pb::Record wire = describe(record);
  wire.set_payload(*record.payload);
  return wire;
}

SliceRecord from_wire(const pb::Record& record, SharedBytes payload) {
  return {from_wire(record.info()), record.has_parent() ? std::optional(from_wire(record.parent())) : std::nullopt,
          std::move(payload)};
}

SliceRecord from_wire(pb::Record record) { return from_wire(record, share(std::move(*record.mutable_payload()))); }

pb::Retention to_wire(const Retention& retention) {
  pb::Retention wire;
  *wire.mutable_committed() = to_wire(retention.committed);
  wire.set_floor(retention.floor.value);
  for (const Step step : retention.kept) wire.add_kept(step.value);
  wire.set_incoming_run(retention.incoming_run);
  return wire;
}

Retention from_wire(const pb::Retention& wire) {
  Retention retention{from_wire(wire.committed()), Step{wire.floor()}, {}, wire.incoming_run()};
  for (const uint64_t step : wire.kept()) retention.kept.insert({step});
  return retention;
}

StoreWorker::StoreWorker(Context& context, Handlers handlers)
    : context_(context), handlers_(std::move(handlers)), losses_(context.store.losses()) {}

void StoreWorker::store(SliceRecord record) {
  waiting_.push_back(std::move(record));
  // Records that come in one turn of the loop share a sync.
  if (waiting_.size() == 1 || !watch_.writing()) context_.clock.after({}, [this] { write(); });
}

void StoreWorker::abandon() {
  waiting_.clear();
  epoch_.emplace();
}

void StoreWorker::write() {
  if (watch_.writing()) return;
  // When a slice changes hands, the new owner's record can overtake the old one's.
  std::vector<SliceRecord> batch;
  std::erase_if(waiting_, [&](const SliceRecord& record) {
    const bool ready = !record.parent || context_.store.holds(record.info.slice, *record.parent);
    if (ready) batch.push_back(record);
    return ready;
  });
  if (batch.empty()) return;
  watch_.begin();
  context_.attempt(
      Queue::store,
      [this, batch = std::move(batch), epoch = epoch_->token()] {
        try {
          context_.store.write(batch);
        } catch (const DataError&) {
          // A write can be so slow that a later epoch has let the parent go, and has no use for the record.
          if (!epoch.expired()) throw;
        }
      },
      [this](const std::exception_ptr& failure) {
        watch_.end();
        failure ? handlers_.failed(failure) : handlers_.stored();
        write();
      });
}

void StoreWorker::retain(const Physics& physics, Retention retention) {
  physics_ = physics;
  retention.floor = std::min(retention.floor, retention.committed.step);
  retention_ = std::move(retention);
  has_garbage_ = true;
  next_background_job();
}

void StoreWorker::hold() {
  retention_.reset();
  until_hold_.emplace();
}

void StoreWorker::run_copy_orders(const Physics& physics, std::deque<pb::Poll::CopyOrder> copy_orders) {
  copy_order_physics_ = physics;
  copy_orders_ = std::move(copy_orders);
  next_background_job();
}

void StoreWorker::take_copy(SliceRecord record) {
  if (record.parent) throw DataError("a copy must be a whole slice");
  if (copies_.size() < kMaxWaitingCopies) copies_.push_back(std::move(record));
  next_background_job();
}

void StoreWorker::test_disk(std::function<void(const std::exception_ptr&)> done) {
  const auto test = [&disk = context_.disk] {
    const std::string name = "disk-test";
    const Bytes filler(kDiskTestBytes, 't');
    const ByteView part = filler;
    disk.remove(name);
    const auto file = disk.create(name);
    file->append({&part, 1});
    file->sync();
    disk.remove(name);
  };
  context_.attempt(Queue::store, test, std::move(done));
}

void StoreWorker::tick(bool was_paused) {
  if (const uint64_t losses = context_.store.losses(); losses != losses_) {
    losses_ = losses;
    context_.event("damaged copy found");
    handlers_.failed(std::make_exception_ptr(DataError("a stored copy is damaged")));
  }
  if (was_paused) watch_.forgive();
  if (const std::exception_ptr failure = watch_.failure()) handlers_.failed(failure);
  next_background_job();
}

void StoreWorker::next_background_job() {
  if (in_background_job_) return;
  if (!copies_.empty()) {
    background_job([this, copy = copies_.front()] { context_.store.write({copy}); });
    copies_.pop_front();
  } else if (!copy_orders_.empty() && context_.now() >= next_copy_order_) {
    run_copy_order(copy_orders_.front());
    copy_orders_.pop_front();
  } else if (context_.now() >= next_scrub_) {
    next_scrub_ = context_.now() + kScrubEvery;
    background_job([this] { context_.store.scrub(kScrubBytes); });
  } else if (has_garbage_ && retention_) {
    has_garbage_ = false;
    const auto more = std::make_shared<bool>();
    // The background job may wait long for a core, and must not delete what has been uploaded since a newer cluster
    // configuration came.
    const auto collect_garbage = [this, more, physics = physics_, keep = *retention_, valid = until_hold_->token()] {
      if (!valid.expired()) *more = context_.store.collect_garbage(physics, keep);
    };
    background_job(collect_garbage, [this, more] { has_garbage_ |= *more; });
  }
}

void StoreWorker::background_job(Task job, Task done) {
  in_background_job_ = true;
  context_.attempt(Queue::background, std::move(job),
                   [this, done = std::move(done)](const std::exception_ptr& failure) {
                     in_background_job_ = false;
                     try {
                       if (failure) std::rethrow_exception(failure);
                       if (done) done();
                     } catch (const DiskError&) {
                       handlers_.failed(failure);
                     } catch (const Error&) {
                       context_.event("background job failed");  // If a copy was lost, the store has counted it.
                     }
                     next_background_job();
                   });
}

void StoreWorker::run_copy_order(const pb::Poll::CopyOrder& copy_order) {
  const auto datagram = std::make_shared<pb::Datagram>();
  background_job(
      [this, datagram, copy_order, physics = copy_order_physics_] {
        const SliceState slice = context_.store.load(physics, copy_order.slice(), from_wire(copy_order.version()));
        *datagram->mutable_copy()->mutable_info() = to_wire(slice.info);
        datagram->mutable_copy()->set_payload(pack(slice.particles));
      },
      [this, datagram, to = copy_order.to()] {
        const std::chrono::duration<double> rest(datagram->copy().payload().size() / kCopyOrderBytesPerSecond);
        next_copy_order_ = context_.now() + std::chrono::duration_cast<Duration>(rest);
        context_.event("old step copied");
        context_.notify(to, *datagram, Lane::background);
      });
}

}  // namespace driftwell
