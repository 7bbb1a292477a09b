#include "cluster/server/metadata_log.h"

#include "store/wire.h"

namespace driftwell {
namespace {

constexpr const char* kJournalName = "witness";
constexpr uint64_t kRewriteAfterBytes = 8 << 20;
constexpr uint64_t kThinEverySteps = 512;

void absorb(MetadataLog::State& state, const pb::MetadataRecord& record) {
  state.promised = std::max(state.promised, Epoch{record.promised()});
  if (record.has_config()) {
    if (record.config().run().id() != state.config->run().id()) {
      state.history = {};
      state.floor.reset();
    }
    state.config = std::make_shared<const pb::ClusterConfig>(record.config());
  }
  for (const pb::Commit& commit : record.commits()) state.history.add(commit);
  if (record.has_floor()) state.floor = Step{record.floor()};
  state.incomplete = record.incomplete();
}

MetadataLog::State read_state(Disk& disk) {
  Journal::Contents contents = Journal::read(disk, kJournalName);
  MetadataLog::State state;
  try {
    for (const Bytes& record : contents.records) absorb(state, parse<pb::MetadataRecord>(record));
  } catch (const DataError&) {
    contents.damaged = true;
  }
  state.incomplete |= contents.damaged;
  return state;
}

Bytes whole_record(const MetadataLog::State& state) {
  pb::MetadataRecord record;
  record.set_promised(state.promised.value);
  *record.mutable_config() = *state.config;
  for (const pb::Commit* commit : state.history.since({})) *record.add_commits() = *commit;
  if (state.floor) record.set_floor(state.floor->value);
  record.set_incomplete(state.incomplete);
  return record.SerializeAsString();
}

}  // namespace

std::optional<MetadataRecord> read_metadata_record(Disk& disk) {
  const MetadataLog::State state = read_state(disk);
  if (state.config->members().empty()) return std::nullopt;
  return MetadataRecord{state.promised, *state.config, state.history};
}

void write_metadata_record(Disk& disk, const MetadataRecord& metadata_record) {
  const Epoch promised = std::max(metadata_record.promised, Epoch{metadata_record.config.epoch()});
  Journal(disk, kJournalName)
      .rewrite(whole_record(
          {promised, std::make_shared<const pb::ClusterConfig>(metadata_record.config), metadata_record.history}));
}

MetadataLog::MetadataLog(Context& context, std::function<void(const std::exception_ptr&)> on_disk_error)
    : context_(context), on_disk_error_(std::move(on_disk_error)), journal_(context.disk, kJournalName) {
  try {
    state_ = read_state(context.disk);
  } catch (const DiskError&) {
    state_.incomplete = true;
  }
  if (state_.incomplete) context_.event("journal damaged");
  context_.adopt(*state_.config);
}

void MetadataLog::promise(Epoch epoch) {
  if (epoch <= state_.promised) return;
  state_.promised = epoch;
  changed_ = true;
}

void MetadataLog::learn(pb::MetadataRecord news) {
  if (config_version(news.config()) <= config_version(*state_.config)) news.clear_config();
  // One record cannot hold the commits of two runs.
  if (news.has_config() && news.config().run().id() != state_.config->run().id()) must_rewrite_ = true;
  news.set_promised(news.config().epoch());
  news.set_incomplete(state_.incomplete);
  absorb(state_, news);
  context_.adopt(*state_.config);

  if (news.has_config()) unsaved_.clear_config();
  unsaved_.MergeFrom(news);
  changed_ = true;

  const Step end = state_.history.end();
  if (end < thinned_at_ || end > thinned_at_ + kThinEverySteps) {
    state_.history.thin(*state_.config, state_.floor.value_or(end));
    thinned_at_ = end;
  }
}

void MetadataLog::mark_complete() {
  changed_ |= state_.incomplete;
  state_.incomplete = false;
}

void MetadataLog::save(Task done) {
  waiters_.push_back(std::move(done));
  if (!watch_.writing()) write();
}

void MetadataLog::tick(bool was_paused) {
  if (was_paused) watch_.forgive();
  if (const std::exception_ptr failure = watch_.failure()) on_disk_error_(failure);
}

void MetadataLog::write() {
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
  context_.attempt(Queue::metadata, std::move(job), std::move(done));
}

}  // namespace driftwell
