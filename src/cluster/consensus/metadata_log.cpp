#include "cluster/consensus/metadata_log.h"

#include <spdlog/spdlog.h>

#include "cluster/consensus/caps.h"
#include "cluster/consensus/cold_starts.h"
#include "cluster/consensus/disputes.h"
#include "cluster/consensus/quorum.h"
#include "cluster/consensus/revocations.h"
#include "store/serialize.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// The pool's clock takes 140,000 years to get here, and as long again until JSON cannot hold the number of a pin.
constexpr uint64_t kImpossibleClockMs = uint64_t{1} << 52;
constexpr const char* kJournalName = "witness";
constexpr uint64_t kRewriteAfterBytes = 8 << 20;
// A protocol buffer ends at 2 GiB, which the histories of a few thousand long runs exceed.
constexpr uint64_t kCommitBytesInARecord = 4 << 20;
// The scrub reads this much, or one record, at a time. So a round takes about a minute, and four more for each GB.
constexpr uint64_t kScrubPieceBytes = 128 << 10;
constexpr Duration kScrubPieceEvery = std::chrono::seconds(1);
constexpr Duration kRestAfterScrub = std::chrono::seconds(5);

// A suspended run's later commits, if there are any, never reached a majority. A run that is gone needs none.
void trim_histories(MetadataLog::State& state, const LogRules& rules) {
  for (auto next = state.histories.begin(); next != state.histories.end();) {
    auto& [id, history] = *next;
    const pb::Run* run = find_run(*state.config, id);
    if (run && run->has_suspended_at() && history.end() > Step{run->suspended_at()})
      history = history.before(std::max(Step{run->suspended_at()}, rules.fixed_ends(state.floor, *state.config)[id]));
    next = run ? std::next(next) : state.histories.erase(next);
  }
}

// For each run, the step before which no commit is replaced: those of the floor, and a first step that was submitted.
std::map<RunId, Step> irreplaceable_ends(std::map<RunId, Step> fixed, const pb::ClusterConfig& config) {
  for (const pb::Run& run : config.runs()) {
    if (run.has_initial()) fixed[run.id()] = std::max(fixed[run.id()], Step{run.first_step() + 1});
  }
  return fixed;
}

// The configuration to which the record leads.
SharedConfig config_after(const SharedConfig& known, const pb::MetadataRecord& record, MatchBlocks match) {
  if (!record.has_config() && !record.has_update()) return known;
  pb::ClusterConfig config = record.has_config() ? record.config() : abridged(known, blocks_of(known));
  if (record.has_update()) {
    config.set_revision(record.update().revision());
    *config.mutable_retention() = record.update().retention();
  }
  return unabridged(std::move(config), known, match);
}

// The state has that configuration already.
void absorb(MetadataLog::State& state, const pb::MetadataRecord& record, const LogRules& rules) {
  state.promised = std::max(state.promised, Epoch{record.promised()});
  if (record.has_committed_config())
    state.committed = unabridged(record.committed_config(), state.config, MatchBlocks::by_first_run);
  if (record.config_is_committed()) state.committed = state.config;
  std::optional<std::map<RunId, Step>> irreplaceable;  // It matters only for a commit that is not new.
  for (pb::Commit commit : record.commits()) {
    if (commit.run() == 0) commit.set_run(active_run(*state.config).id());  // As version 0.1 wrote it.
    const RunId run = commit.run();
    if (!irreplaceable && Step{commit.step()} < state.histories[run].end())
      irreplaceable = irreplaceable_ends(rules.fixed_ends(state.floor, *state.config), *state.config);
    state.histories[run].add(std::move(commit), irreplaceable ? (*irreplaceable)[run] : Step{});
  }
  state.history_epoch = std::max(state.history_epoch, Epoch{record.history_epoch()});
  trim_histories(state, rules);
  if (record.has_floor()) state.floor = record.floor();
  if (record.up_to_date_on() != 0) state.up_to_date_on = record.up_to_date_on();
  state.incomplete = record.incomplete();
}

void add_committed_config(const MetadataLog::State& state, pb::MetadataRecord& record) {
  if (state.committed == state.config) return record.set_config_is_committed(true);
  *record.mutable_committed_config() = abridged(state.committed, blocks_of(state.config));
}

std::vector<Bytes> whole_records(const MetadataLog::State& state) {
  pb::MetadataRecord record;
  record.set_promised(state.promised.value);
  *record.mutable_config() = *state.config;
  record.set_history_epoch(state.history_epoch.value);
  add_committed_config(state, record);
  *record.mutable_floor() = state.floor;
  record.set_up_to_date_on(state.up_to_date_on);

  std::vector<Bytes> records;
  uint64_t commit_bytes = 0;
  const auto end_record = [&] {
    record.set_incomplete(state.incomplete);
    records.push_back(serialize_for_disk(record));
    record.Clear();
    commit_bytes = 0;
  };
  for (const auto& entry : state.histories) {
    for (const pb::Commit* commit : entry.second.since({})) {
      if (commit_bytes >= kCommitBytesInARecord) end_record();
      commit_bytes += (*record.add_commits() = *commit).ByteSizeLong();
    }
  }
  end_record();
  return records;
}

}  // namespace

MetadataLog::State MetadataLog::read_state(Disk& disk, const LogRules& rules) {
  Journal::Contents contents = Journal::read(disk, kJournalName);
  MetadataLog::State state;
  Step legacy_floor;
  bool knows_committed = false;
  try {
    for (const Bytes& bytes : contents.records) {
      const auto record = parse<pb::MetadataRecord>(bytes);
      if (record.has_legacy_floor()) legacy_floor = {record.legacy_floor()};
      knows_committed |= record.committed_case() != pb::MetadataRecord::COMMITTED_NOT_SET;
      state.config = config_after(state.config, record, MatchBlocks::by_first_run);
      absorb(state, record, rules);
    }
  } catch (const DataError&) {
    contents.damaged = true;
  }
  state.config = unabridged(rules.upgraded(*state.config, legacy_floor), nullptr);
  state.committed = std::make_shared<pb::ClusterConfig>(rules.upgraded(*state.committed, legacy_floor));
  if (!knows_committed) state.committed = state.config;  // An older version wrote it, and it is not checked.
  if (state.history_epoch == Epoch{}) state.history_epoch = {state.config->epoch()};  // It is the best guess.
  state.incomplete |= contents.damaged;
  return state;
}

void MetadataLog::write_state(Disk& disk, const State& state) {
  Journal(disk, kJournalName).rewrite(whole_records(state));
}

MetadataLog::MetadataLog(Context& context, const LogRules& rules,
                         std::function<void(const std::exception_ptr&)> on_disk_error)
    : context_(context),
      rules_(rules),
      on_disk_error_(std::move(on_disk_error)),
      journal_(context.disk, kJournalName),
      config_received_(context.now()) {
  try {
    state_ = read_state(context.disk, rules);
  } catch (const DiskError&) {
    state_.incomplete = true;
  }
  if (state_.config->members_size() > 0 && state_.config->pool() != context.options.pool) {
    throw InputError("this server's folder belongs to another pool; give it an empty one, or its own");
  }
  is_amended_ = state_.committed != state_.config;
  if (state_.incomplete) context_.event("journal damaged");
  state_.incomplete |= state_.config->members().empty();
  verify_ahead(state_.config->runs());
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

std::vector<pb::Commit> MetadataLog::finished_steps() const {
  const pb::Run& run = active_run(*state_.config);
  return rules_.may_grow(run, history()) ? finished_.after(run, history()) : std::vector<pb::Commit>();
}

uint64_t MetadataLog::clock_ms() const {
  const auto elapsed = std::chrono::duration_cast<std::chrono::milliseconds>(context_.now() - config_received_);
  return (has_restarted_clock_ ? 1 : state_.config->retention().clock_ms()) + elapsed.count();
}

void MetadataLog::restart_impossible_clock() {
  has_restarted_clock_ = state_.config->retention().clock_ms() >= kImpossibleClockMs;
}

MetadataLog::HistoryEnds MetadataLog::history_ends() const {
  HistoryEnds ends;
  for (const pb::Run& run : state_.config->runs()) ends[run.id()] = history(run.id()).end().value;
  return ends;
}

std::string MetadataLog::objection_to(const pb::ClusterConfig& config) const {
  if (config.pool() != context_.options.pool) return "it is of another pool";
  // An older one is only ever passed on, and whoever it is news to checks it.
  if (config_version(config) <= config_version(*state_.committed)) return "";
  return rules_.objection_to(*state_.committed, config, context_.signatures);
}

void MetadataLog::verify_ahead(const RunEntries& runs) const try {
  for (const pb::Run& run : runs) {
    for (const auto* order : {&run.submission(), &run.state_order(), &run.last_step_order()}) {
      if (!run.hidden() && !order->authorization().empty()) context_.signatures.read_order(*order);
    }
  }
} catch (const Error& error) {
  spdlog::debug("A run's order is left to the check of the configuration: {}", error.what());
}

// A date that is too late would make this server refuse true members after a restart, so it takes two clocks to advance
// it. A leader cannot put it back.
void MetadataLog::note_date(int64_t date) {
  // The epoch of the cold start may have ended before it committed anything.
  const bool is_cold_start = last_cold_start(*state_.config) != last_cold_start(*state_.committed);
  if (is_cold_start && !up_to_date_at_ && !date_before_cold_start_) date_before_cold_start_ = state_.up_to_date_on;
  date = std::min(context_.options.date(), std::max(date, state_.up_to_date_on));
  if (date <= 0 || std::exchange(state_.up_to_date_on, date) == date) return;
  unsaved_.set_up_to_date_on(date);
  changed_ = true;
}

// A hostile member can stage a fork, so only a cold start that this process has seen for itself counts.
void MetadataLog::note_fork() {
  if (!date_before_cold_start_) return;
  up_to_date_at_.reset();
  state_.up_to_date_on = *date_before_cold_start_;
  must_rewrite_ = true;
}

std::optional<Duration> MetadataLog::time_since_up_to_date() const {
  if (up_to_date_at_) return context_.now() - *up_to_date_at_;
  const int64_t today = context_.options.date();
  if (state_.incomplete || state_.up_to_date_on == 0 || state_.up_to_date_on > today) return std::nullopt;
  return std::chrono::seconds(today + 1 - state_.up_to_date_on);
}

std::string MetadataLog::doubt_about(const pb::ClusterConfig* config, const Commits& commits) const {
  const KnownHistory known{*state_.committed, state_.histories, time_since_up_to_date()};
  const bool is_news = config && config_version(*config) > config_version(*state_.config);
  return rules_.doubt_about(known, *state_.config, is_news ? config : nullptr, commits, context_.signatures);
}

void MetadataLog::learn(pb::MetadataRecord news) {
  if (config_version(news.config()) <= config_version(*state_.config)) news.clear_config();
  const uint64_t revision = (news.has_config() ? news.config() : *state_.config).revision();
  if (news.update().revision() <= revision) news.clear_update();
  const SharedConfig next = config_after(state_.config, news, MatchBlocks::by_checksum);
  if (const std::string why = news.has_config() ? objection_to(*next) : ""; !why.empty()) {
    throw DataError("a cluster configuration is refused: {}", why);
  }
  if (rules_.is_oversized(news.update().retention())) throw DataError("a list of holds is refused: it is too large");
  if (news.has_config() && (news.config().members_size() < state_.config->members_size() ||
                            revocations_checksum(news.config()) != revocations_checksum(*state_.config))) {
    forget_finished();
  }
  withdrawn_.review(state_.histories, *state_.config, *next, news);
  is_amended_ |= news.has_config();
  news.set_promised(news.config().epoch());
  news.set_incomplete(state_.incomplete);
  // A forged one must not outrank the leaders to come.
  const uint64_t history_epoch = std::min(news.history_epoch(), std::max(state_.promised.value, news.promised()));
  news.set_history_epoch(history_epoch);
  const auto is_disputed = [&](const pb::Commit& commit) {
    const pb::Commit* known = history(commit.run()).find({commit.step()});
    return known && known->tally().state_low() != commit.tally().state_low();
  };
  if (std::ranges::any_of(news.commits(), is_disputed)) {
    ++disputes_;
    const auto irreplaceable = irreplaceable_ends(rules_.fixed_ends(state_.floor, *next), *next);
    must_rewrite_ |= settle_disputes(state_.histories, state_.history_epoch, irreplaceable, news);
  }
  state_.config = next;
  absorb(state_, news, rules_);
  news.set_history_epoch(state_.history_epoch.value);
  if (news.has_config()) announce_members();

  if (news.has_config()) unsaved_.clear_config();
  if (news.has_config() || news.has_update()) {
    unsaved_.clear_update();
    config_received_ = context_.now();
    has_restarted_clock_ &= state_.config->retention().clock_ms() >= kImpossibleClockMs;
  }
  unsaved_.MergeFrom(news);
  changed_ = true;

  commits_since_thinning_ += news.commits_size();
  if (commits_since_thinning_ > caps.commits_between_thinnings) {
    rules_.thin(state_.histories, *state_.config, state_.floor);
    commits_since_thinning_ = 0;
  }
}

void MetadataLog::mark_committed() {
  const bool was_incomplete = std::exchange(state_.incomplete, false);
  if (state_.committed == state_.config && !was_incomplete) return;
  state_.committed = state_.config;
  const auto elapsed = std::chrono::duration_cast<std::chrono::milliseconds>(context_.now() - floor_clock_read_);
  floor_clock_read_ += elapsed;
  state_.floor.set_clock_ms(state_.floor.clock_ms() + elapsed.count());
  floor_is_unsaved_ |= rules_.raise_floor(state_.floor, *state_.config, state_.histories, context_.options.timing);
  committed_is_unsaved_ |= std::exchange(is_amended_, false);
  if (!floor_is_unsaved_ && !committed_is_unsaved_ && !was_incomplete) return;
  changed_ = true;
  save([] {});
}

void MetadataLog::forget_revoked_majority() {
  auto config = without_revoked_majority(*state_.config, *state_.committed, context_.self, context_.signatures);
  if (!config) return;
  state_.config = std::make_shared<pb::ClusterConfig>(std::move(*config));
  must_rewrite_ = true;
  announce_members();
}

void MetadataLog::drop_given_up_commits(const std::map<RunId, Step>& ends) {
  for (auto& [id, history] : state_.histories) {
    const pb::Run& run = *find_run(*state_.config, id);
    const Step end = run.has_suspended_at() ? Step{run.suspended_at()}
                     : ends.contains(id)    ? ends.at(id)
                                            : history.end();
    if (history.end() <= end) continue;
    spdlog::warn("This server drops its commits of steps {} to {} of run {}, which `trust-disks` has given up",
                 end.value, history.newest().step(), run.name());
    history = history.before(end);
    rules_.lower_floor(state_.floor, id, end);
    must_rewrite_ = true;
  }
}

void MetadataLog::forget_histories() {
  state_.histories.clear();
  state_.history_epoch = {1};  // It outranks none. With 0, a restart would take the journal for an older version's.
  withdrawn_ = {};
  state_.incomplete = true;
  up_to_date_at_.reset();
  forget_finished();
  must_rewrite_ = true;
}

void MetadataLog::save(Task done) {
  waiters_.push_back(std::move(done));
  if (!writing_since_) write();
}

void MetadataLog::tick(bool was_paused) {
  if (was_paused && writing_since_) writing_since_ = context_.now();  // The disk is not to blame.
  if (budget_.enforce(state_.histories, *state_.config, state_.floor)) {
    must_rewrite_ = true;
    save([] {});
  }
  if (synced_end_ && context_.now() >= scrub_at_) scrub(*synced_end_);
}

void MetadataLog::scrub(const Journal::Place& end) {
  if (scrubbed_.file != end.file) scrubbed_ = {.file = end.file};
  const auto reached = std::make_shared<std::optional<Journal::Place>>();
  auto job = [&disk = context_.disk, reached, from = scrubbed_, end] {
    *reached = Journal::check(disk, kJournalName, from, end, kScrubPieceBytes);
  };
  // A read that fails counts as damage. If the whole disk fails, the rewrite says so.
  auto done = [this, reached, end](const std::exception_ptr&) {
    const bool round_has_ended = reached->value_or(end) == end;
    scrubbed_ = round_has_ended ? Journal::Place{} : **reached;
    scrub_at_ = context_.now() + (round_has_ended ? kRestAfterScrub : kScrubPieceEvery);
    if (*reached || !synced_end_ || synced_end_->file != end.file) return;
    spdlog::warn("The metadata log is damaged on the disk, so it is written anew");
    context_.event("journal repaired");
    must_rewrite_ = true;
    save([] {});
  };
  scrub_at_ = Instant::max();
  context_.attempt(Queue::background, std::move(job), std::move(done));
}

Duration MetadataLog::sync_time() const {
  return std::max(recent_write_time_, context_.now() - writing_since_.value_or(context_.now()));
}

void MetadataLog::write() {
  unsaved_.set_promised(state_.promised.value);
  unsaved_.set_incomplete(state_.incomplete);
  if (unsaved_.has_config()) *unsaved_.mutable_config() = abridged(state_.config, saved_blocks_);
  must_rewrite_ |= unsaved_.ByteSizeLong() > kRewriteAfterBytes;
  if (must_rewrite_) synced_end_.reset();
  if (unsaved_.has_config() || must_rewrite_) saved_blocks_ = blocks_of(state_.config);
  if (std::exchange(committed_is_unsaved_, false)) add_committed_config(state_, unsaved_);
  if (std::exchange(floor_is_unsaved_, false)) *unsaved_.mutable_floor() = state_.floor;
  const auto too_long = std::make_shared<bool>();
  // The old file and the new one must fit in the disk's reserve together.
  const uint64_t max_bytes = std::min(kRewriteAfterBytes, context_.disk.space().reserve() / 4);
  auto job = [this, too_long, max_bytes, whole = must_rewrite_ ? std::optional(state_) : std::nullopt,
              record = changed_ && !must_rewrite_ ? serialize_for_disk(unsaved_) : Bytes()] {
    if (whole) {
      journal_.rewrite(whole_records(*whole));
    } else if (!record.empty()) {
      journal_.append(record);
    }
    *too_long = journal_.appended_bytes() > max_bytes;
  };
  auto done = [this, too_long, promised = state_.promised,
               waiters = std::exchange(waiters_, {})](const std::exception_ptr& failure) {
    must_rewrite_ |= *too_long || failure;
    if (failure) {
      on_disk_error_(failure);
    } else {
      DW_CHECK(promised >= synced_promise_);  // Rule 1 of quorum.h: no promise is taken back.
      synced_promise_ = promised;
      synced_end_ = journal_.end();
      for (const Task& waiter : waiters) waiter();
    }
    constexpr int kRecentWrites = 8;
    recent_write_time_ -= recent_write_time_ / kRecentWrites;
    recent_write_time_ = sync_time();
    writing_since_.reset();
    if (!waiters_.empty()) write();
  };
  unsaved_.Clear();
  changed_ = must_rewrite_ = false;
  writing_since_ = context_.now();
  context_.attempt(Queue::metadata, std::move(job), std::move(done));
}

}  // namespace driftwell
