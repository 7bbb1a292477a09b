#include "cluster/server/metadata_log.h"

#include "store/wire.h"

namespace driftwell {
namespace {

constexpr const char* kJournalName = "witness";
constexpr uint64_t kRewriteAfterBytes = 8 << 20;
constexpr uint64_t kThinEverySteps = 512;

// A suspended run's later commits, if there are any, never reached a majority. A run that is gone needs none.
void trim_histories(MetadataLog::State& state) {
  std::erase_if(state.histories, [&](const auto& entry) { return !find_run(*state.config, entry.first); });
  for (auto& [id, history] : state.histories) {
    const pb::Run& run = *find_run(*state.config, id);
    if (run.has_suspended_at() && history.end() > Step{run.suspended_at()})
      history = history.before({run.suspended_at()});
  }
}

void absorb(MetadataLog::State& state, const pb::MetadataRecord& record) {
  state.promised = std::max(state.promised, Epoch{record.promised()});
  if (record.has_config() || record.has_update()) {
    auto config = std::make_shared<pb::ClusterConfig>(record.has_config() ? record.config() : *state.config);
    if (record.has_update()) {
      config->set_revision(record.update().revision());
      *config->mutable_retention() = record.update().retention();
    }
    state.config = std::move(config);
  }
  for (pb::Commit commit : record.commits()) {
    if (commit.run() == 0) commit.set_run(active_run(*state.config).id());  // As version 0.1 wrote it.
    History& history = state.histories[commit.run()];
    history.add(std::move(commit));
  }
  trim_histories(state);
  state.incomplete = record.incomplete();
}

MetadataLog::State read_state(Disk& disk) {
  Journal::Contents contents = Journal::read(disk, kJournalName);
  MetadataLog::State state;
  Step legacy_floor;
  try {
    for (const Bytes& bytes : contents.records) {
      const auto record = parse<pb::MetadataRecord>(bytes);
      if (record.has_legacy_floor()) legacy_floor = {record.legacy_floor()};
      absorb(state, record);
    }
  } catch (const DataError&) {
    contents.damaged = true;
  }
  auto config = std::make_shared<pb::ClusterConfig>(*state.config);
  upgrade_to_holds(*config, legacy_floor);
  state.config = std::move(config);
  state.incomplete |= contents.damaged;
  return state;
}

Bytes whole_record(const MetadataLog::State& state) {
  pb::MetadataRecord record;
  record.set_promised(state.promised.value);
  *record.mutable_config() = *state.config;
  for (const auto& entry : state.histories) {
    for (const pb::Commit* commit : entry.second.since({})) *record.add_commits() = *commit;
  }
  record.set_incomplete(state.incomplete);
  return record.SerializeAsString();
}

}  // namespace

std::optional<MetadataRecord> read_metadata_record(Disk& disk) {
  const MetadataLog::State state = read_state(disk);
  if (state.config->members().empty()) return std::nullopt;
  return MetadataRecord{state.promised, *state.config, state.histories};
}

void write_metadata_record(Disk& disk, const MetadataRecord& metadata_record) {
  const Epoch promised = std::max(metadata_record.promised, Epoch{metadata_record.config.epoch()});
  Journal(disk, kJournalName)
      .rewrite(whole_record(
          {promised, std::make_shared<const pb::ClusterConfig>(metadata_record.config), metadata_record.histories}));
}

MetadataLog::MetadataLog(Context& context, std::function<void(const std::exception_ptr&)> on_disk_error)
    : context_(context),
      on_disk_error_(std::move(on_disk_error)),
      journal_(context.disk, kJournalName),
      config_received_(context.now()) {
  try {
    state_ = read_state(context.disk);
  } catch (const DiskError&) {
    state_.incomplete = true;
  }
  if (state_.config->members_size() > 0 && state_.config->pool() != context.options.pool) {
    throw InputError("this server's folder belongs to another pool; give it an empty one, or its own");
  }
  if (state_.incomplete) context_.event("journal damaged");
  announce_members();
}

// Tells the network layer who is in the pool.
void MetadataLog::announce_members() {
  for (const pb::MemberEntry& member : state_.config->members()) {
    // An address that has not changed here may be older than one that the server has given itself.
    const pb::Contact contact = contact_of(member.server());
    std::string& announced = announced_addresses_[contact.server()];
    if (std::exchange(announced, contact.address()) != contact.address()) context_.meet(contact);
  }
  context_.net.overlay.set_founding(state_.config->founding());
  context_.net.overlay.set_members(members_of(*state_.config));
}

Epoch MetadataLog::epoch_ceiling() { return epoch_limiter_.ceiling(promised(), context_.now()); }

void MetadataLog::promise(Epoch epoch) {
  if (epoch <= state_.promised) return;
  state_.promised = epoch;
  changed_ = true;
}

uint64_t MetadataLog::clock_ms() const {
  const auto elapsed = std::chrono::duration_cast<std::chrono::milliseconds>(context_.now() - config_received_);
  return state_.config->retention().clock_ms() + elapsed.count();
}

MetadataLog::HistoryEnds MetadataLog::history_ends() const {
  HistoryEnds ends;
  for (const pb::Run& run : state_.config->runs()) ends[run.id()] = history(run.id()).end().value;
  return ends;
}

void MetadataLog::add_commits_after(const HistoryEnds& ends, Commits& commits) const {
  for (const auto& [run, history] : state_.histories) {
    const auto end = ends.find(run);
    if (end == ends.end()) continue;
    for (const pb::Commit* commit : history.since(overlap_before({end->second}))) *commits.Add() = *commit;
  }
}

void MetadataLog::learn(pb::MetadataRecord news) {
  if (news.has_config() && news.config().pool() != context_.options.pool) {
    throw DataError("a cluster configuration came from another pool");
  }
  if (config_version(news.config()) <= config_version(*state_.config)) news.clear_config();
  news.set_promised(news.config().epoch());
  news.set_incomplete(state_.incomplete);
  absorb(state_, news);
  if (news.has_config()) announce_members();

  if (news.has_config()) unsaved_.clear_config();
  if (news.has_config() || news.has_update()) {
    unsaved_.clear_update();
    config_received_ = context_.now();
  }
  unsaved_.MergeFrom(news);
  changed_ = true;

  commits_since_thinning_ += news.commits_size();
  if (commits_since_thinning_ > kThinEverySteps) {
    for (auto& [run, history] : state_.histories) history.thin(*state_.config, run);
    commits_since_thinning_ = 0;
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
  // The old file and the new one must fit in the disk's reserve together.
  const uint64_t max_bytes = std::min(kRewriteAfterBytes, context_.disk.space().reserve() / 4);
  auto job = [this, too_long, max_bytes, whole = must_rewrite_ ? std::optional(state_) : std::nullopt,
              record = changed_ ? unsaved_.SerializeAsString() : Bytes()] {
    if (whole) {
      journal_.rewrite(whole_record(*whole));
    } else if (!record.empty()) {
      journal_.append(record);
    }
    *too_long = journal_.appended_bytes() > max_bytes;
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
