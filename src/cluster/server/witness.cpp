#include "cluster/server/witness.h"

#include "store/wire.h"

namespace driftwell {
namespace {

constexpr const char* kJournalName = "witness";
constexpr uint64_t kRewriteAfterBytes = 8 << 20;
constexpr uint64_t kThinEverySteps = 512;

void absorb(Witness::State& state, const pb::Testimony& record) {
  state.promised = std::max(state.promised, Epoch{record.promised()});
  if (record.has_charter()) {
    if (record.charter().run().id() != state.charter->run().id()) {
      state.history = {};
      state.floor.reset();
    }
    state.charter = std::make_shared<const pb::Charter>(record.charter());
  }
  for (const pb::Commit& commit : record.commits()) state.history.add(commit);
  if (record.has_floor()) state.floor = Step{record.floor()};
  state.incomplete = record.incomplete();
}

Witness::State read_state(Disk& disk) {
  Journal::Contents contents = Journal::read(disk, kJournalName);
  Witness::State state;
  try {
    for (const Bytes& record : contents.records) absorb(state, parse<pb::Testimony>(record));
  } catch (const DataError&) {
    contents.damaged = true;
  }
  state.incomplete |= contents.damaged;
  return state;
}

Bytes whole_record(const Witness::State& state) {
  pb::Testimony record;
  record.set_promised(state.promised.value);
  *record.mutable_charter() = *state.charter;
  for (const pb::Commit* commit : state.history.since({})) *record.add_commits() = *commit;
  if (state.floor) record.set_floor(state.floor->value);
  record.set_incomplete(state.incomplete);
  return record.SerializeAsString();
}

}  // namespace

std::optional<Testimony> read_testimony(Disk& disk) {
  const Witness::State state = read_state(disk);
  if (state.charter->members().empty()) return std::nullopt;
  return Testimony{state.promised, *state.charter, state.history};
}

void write_testimony(Disk& disk, const Testimony& testimony) {
  const Epoch promised = std::max(testimony.promised, Epoch{testimony.charter.epoch()});
  Journal(disk, kJournalName)
      .rewrite(whole_record({promised, std::make_shared<const pb::Charter>(testimony.charter), testimony.history}));
}

Witness::Witness(Context& context, std::function<void(const std::exception_ptr&)> on_disk_error)
    : context_(context), on_disk_error_(std::move(on_disk_error)), journal_(context.disk, kJournalName) {
  try {
    state_ = read_state(context.disk);
  } catch (const DiskError&) {
    state_.incomplete = true;
  }
  if (state_.incomplete) context_.event("journal damaged");
  context_.founding = state_.charter->founding();
}

void Witness::promise(Epoch epoch) {
  if (epoch <= state_.promised) return;
  state_.promised = epoch;
  changed_ = true;
}

void Witness::learn(pb::Testimony news) {
  if (edition(news.charter()) <= edition(*state_.charter)) news.clear_charter();
  // One record cannot hold the commits of two runs.
  if (news.has_charter() && news.charter().run().id() != state_.charter->run().id()) must_rewrite_ = true;
  news.set_promised(news.charter().epoch());
  news.set_incomplete(state_.incomplete);
  absorb(state_, news);
  context_.founding = state_.charter->founding();

  if (news.has_charter()) unsaved_.clear_charter();
  unsaved_.MergeFrom(news);
  changed_ = true;

  const Step end = state_.history.end();
  if (end < thinned_at_ || end > thinned_at_ + kThinEverySteps) {
    state_.history.thin(*state_.charter, state_.floor.value_or(end));
    thinned_at_ = end;
  }
}

void Witness::mark_complete() {
  changed_ |= state_.incomplete;
  state_.incomplete = false;
}

void Witness::save(Task done) {
  waiters_.push_back(std::move(done));
  if (!watch_.writing()) write();
}

void Witness::tick(bool was_paused) {
  if (was_paused) watch_.forgive();
  if (const std::exception_ptr failure = watch_.failure()) on_disk_error_(failure);
}

void Witness::write() {
  unsaved_.set_promised(state_.promised.value);
  unsaved_.set_incomplete(state_.incomplete);
  const auto too_long = std::make_shared<bool>();
  auto job = [this, too_long, whole = must_rewrite_ ? std::optional(state_) : std::nullopt,
              record = changed_ ? unsaved_.SerializeAsString() : Bytes()] {
    if (whole) {
      journal_.rewrite(whole_record(*whole));
    } else if (!record.empty()) {
      journal_.append(record);
    }
    *too_long = journal_.appended_bytes() > kRewriteAfterBytes;
  };
  auto done = [this, too_long, waiters = std::exchange(waiters_, {})](const std::exception_ptr& failure) {
    must_rewrite_ |= *too_long || failure;
    if (failure) {
      on_disk_error_(failure);
    } else {
      for (const Task& waiter : waiters) waiter();
    }
    watch_.end();
    if (!waiters_.empty()) write();
  };
  unsaved_.Clear();
  changed_ = must_rewrite_ = false;
  watch_.begin();
  context_.attempt(Queue::witness, std::move(job), std::move(done));
}

}  // namespace driftwell
