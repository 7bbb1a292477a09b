#include "cluster/server/keeper.h"

#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// A server's 3 GB are read once in about ten minutes, which is how long an anchor lasts.
constexpr Duration kScrubEvery = 1s;
constexpr size_t kScrubBytes = 4 << 20;
// A quarter of what the steps send, so that copying an anchor does not show in their times.
constexpr double kErrandBytesPerSecond = 4e6;
constexpr size_t kMostWaitingCopies = 16;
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
  *wire.mutable_settled() = to_wire(retention.settled);
  wire.set_floor(retention.floor.value);
  for (const Step step : retention.kept) wire.add_kept(step.value);
  wire.set_incoming_run(retention.incoming_run);
  return wire;
}

Retention from_wire(const pb::Retention& wire) {
  Retention retention{from_wire(wire.settled()), Step{wire.floor()}, {}, wire.incoming_run()};
  for (const uint64_t step : wire.kept()) retention.kept.insert({step});
  return retention;
}

Keeper::Keeper(Context& context, Handlers handlers)
    : context_(context), handlers_(std::move(handlers)), losses_(context.store.losses()) {}

void Keeper::store(SliceRecord record) {
  waiting_.push_back(std::move(record));
  // Records that come in one turn of the loop share a sync.
  if (waiting_.size() == 1 || !watch_.writing()) context_.clock.after({}, [this] { write(); });
}

void Keeper::abandon() {
  waiting_.clear();
  epoch_.emplace();
}

void Keeper::write() {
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

void Keeper::retain(const Physics& physics, Retention retention) {
  physics_ = physics;
  retention.floor = std::min(retention.floor, retention.settled.step);
  retention_ = std::move(retention);
  untidy_ = true;
  next_chore();
}

void Keeper::hold() {
  retention_.reset();
  until_hold_.emplace();
}

void Keeper::run_errands(const Physics& physics, std::deque<pb::Poll::Errand> errands) {
  errand_physics_ = physics;
  errands_ = std::move(errands);
  next_chore();
}

void Keeper::take_copy(SliceRecord record) {
  if (record.parent) throw DataError("a copy must be a whole slice");
  if (copies_.size() < kMostWaitingCopies) copies_.push_back(std::move(record));
  next_chore();
}

void Keeper::test_disk(std::function<void(const std::exception_ptr&)> done) {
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

void Keeper::tick(bool was_paused) {
  if (const uint64_t losses = context_.store.losses(); losses != losses_) {
    losses_ = losses;
    context_.event("damaged copy found");
    handlers_.failed(std::make_exception_ptr(DataError("a stored copy is damaged")));
  }
  if (was_paused) watch_.forgive();
  if (const std::exception_ptr failure = watch_.failure()) handlers_.failed(failure);
  next_chore();
}

void Keeper::next_chore() {
  if (in_chore_) return;
  if (!copies_.empty()) {
    chore([this, copy = copies_.front()] { context_.store.write({copy}); });
    copies_.pop_front();
  } else if (!errands_.empty() && context_.now() >= next_errand_) {
    run_errand(errands_.front());
    errands_.pop_front();
  } else if (context_.now() >= next_scrub_) {
    next_scrub_ = context_.now() + kScrubEvery;
    chore([this] { context_.store.scrub(kScrubBytes); });
  } else if (untidy_ && retention_) {
    untidy_ = false;
    const auto more = std::make_shared<bool>();
    // The chore may wait long for a core, and must not delete what has been uploaded since a newer charter came.
    const auto tidy = [this, more, physics = physics_, keep = *retention_, valid = until_hold_->token()] {
      if (!valid.expired()) *more = context_.store.tidy(physics, keep);
    };
    chore(tidy, [this, more] { untidy_ |= *more; });
  }
}

void Keeper::chore(Task job, Task done) {
  in_chore_ = true;
  context_.attempt(Queue::chores, std::move(job), [this, done = std::move(done)](const std::exception_ptr& failure) {
    in_chore_ = false;
    try {
      if (failure) std::rethrow_exception(failure);
      if (done) done();
    } catch (const DiskError&) {
      handlers_.failed(failure);
    } catch (const Error&) {
      context_.event("chore failed");  // If a copy was lost, the store has counted it.
    }
    next_chore();
  });
}

void Keeper::run_errand(const pb::Poll::Errand& errand) {
  const auto notice = std::make_shared<pb::Notice>();
  chore(
      [this, notice, errand, physics = errand_physics_] {
        const SliceState slice = context_.store.load(physics, errand.slice(), from_wire(errand.version()));
        *notice->mutable_copy()->mutable_info() = to_wire(slice.info);
        notice->mutable_copy()->set_payload(pack(slice.particles));
      },
      [this, notice, to = errand.to()] {
        const std::chrono::duration<double> rest(notice->copy().payload().size() / kErrandBytesPerSecond);
        next_errand_ = context_.now() + std::chrono::duration_cast<Duration>(rest);
        context_.event("old step copied");
        context_.notify(to, *notice, Lane::chores);
      });
}

}  // namespace driftwell
