// What a server must remember across a restart: the latest epoch that it has promised, the newest cluster
// configuration and the newest committed one, the commits of every run, and the checkpoints of its floor. Changes take
// effect in memory at once, and must be saved before anyone is told of them.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cluster/consensus/epoch_limiter.h"
#include "cluster/consensus/finished_steps.h"
#include "cluster/consensus/history_budget.h"
#include "cluster/consensus/rules.h"
#include "cluster/consensus/run_blocks.h"
#include "cluster/consensus/withdrawn_commits.h"
#include "store/journal.h"

namespace driftwell {

class MetadataLog {
 public:
  // Blocks, to read the disk. Throws InputError if the disk belongs to another pool.
  MetadataLog(Context& context, const LogRules& rules, std::function<void(const std::exception_ptr&)> on_disk_error);

  Epoch promised() const { return state_.promised; }
  Epoch synced_promise() const { return synced_promise_; }  // The latest that this process has made durable.
  // The latest epoch that this server may promise now. Whatever names a later one is to be ignored.
  Epoch epoch_ceiling();
  const std::shared_ptr<const pb::ClusterConfig>& config() const { return state_.config; }
  const pb::ClusterConfig& committed_config() const { return *state_.committed; }
  const pb::Floor& floor() const { return state_.floor; }
  const Histories& histories() const { return state_.histories; }
  Epoch history_epoch() const { return state_.history_epoch; }  // See consensus/disputes.h.
  const History& history(RunId run) const { return history_of(state_.histories, run); }
  // Of the active run.
  const History& history() const { return history(active_run(*state_.config).id()); }
  // Those of the active run that would continue its history. They are not written to the journal.
  std::vector<pb::Commit> finished_steps() const;
  void note_finished(const pb::Commit& commit) { finished_.add(commit); }
  // Nobody signs them, so they must not outlast a revocation.
  void forget_finished() { finished_.clear(); }
  // When the configuration came, and what the pool's clock (pb::Retention) has at least reached by now.
  Instant config_received() const { return config_received_; }
  uint64_t clock_ms() const;
  // If a hostile leader has set that clock near its overflow, it starts again. The caller leads, and must move all of
  // the configuration's times along.
  void restart_impossible_clock();

  // For each run, the first step whose commit this server lacks.
  using HistoryEnds = google::protobuf::Map<uint64_t, uint64_t>;
  HistoryEnds history_ends() const;
  // How often this process has heard of another digest for a step that it knew.
  uint64_t disputes() const { return disputes_; }
  // Whether the journal was ever filled by a leader, and nothing of it has been lost since.
  bool informed() const { return !state_.incomplete && state_.config->members_size() > 0; }

  void promise(Epoch epoch);
  // Why this server will not take the configuration, or nothing.
  std::string objection_to(const pb::ClusterConfig& config) const;
  // Verifies the signatures of these runs, so that `objection_to` finds them remembered. Thousands at once would keep
  // the loop silent for so long that the epoch ends.
  void verify_ahead(const RunEntries& runs) const;
  // This server knew all that was committed at that time.
  void note_up_to_date(Instant time) { up_to_date_at_ = time; }
  // The same for the date of a committed append, which outlasts a restart.
  void note_date(int64_t date);
  int64_t up_to_date_on() const { return state_.up_to_date_on; }
  // This server has been part of a fork, so it has not been up to date since the cold start in which it took part.
  void note_fork();
  // Why it does not believe that the pool has made this configuration, which may be null, and these commits since then,
  // or nothing. A wrong clock can make it doubt the truth, so it must not go on as if it had heard the sender out.
  std::string doubt_about(const pb::ClusterConfig* config, const Commits& commits) const;
  // Takes what is new, and ignores the rest. Throws DataError, and changes nothing, if it objects to the configuration.
  // That may be abridged (run_blocks.h).
  void learn(pb::MetadataRecord news);
  // The present configuration is committed. Only this makes an empty or damaged journal count as filled, since an
  // append alone may come from a deposed leader.
  void mark_committed();
  // If the members that are not revoked could never be a majority, this takes the revoked ones out of the present
  // configuration. No leader could do that, as none could be elected. It takes the operator's word that the pool has no
  // other members than this server knows.
  void forget_revoked_majority();
  // The operator has given up, with `trust-disks`, whatever this server alone knew. Drops the commits that the pool
  // lacks. `ends` says where the pool's histories of the runs that are not suspended end.
  void drop_given_up_commits(const std::map<RunId, Step>& ends);
  // Drops all commits, as if that part of the journal had been lost. The next leader fills them in.
  void forget_histories();

  // Runs `done` once everything so far is durable, or never if the disk fails.
  void save(Task done);
  // How long a write takes at present.
  Duration sync_time() const;
  // Also bounds the histories, scrubs the journal, and writes it anew from memory if it is damaged.
  void tick(bool was_paused);

  struct State {
    Epoch promised;
    std::shared_ptr<const pb::ClusterConfig> config = std::make_shared<pb::ClusterConfig>();
    Histories histories;
    bool incomplete = false;
    std::shared_ptr<const pb::ClusterConfig> committed = config;
    pb::Floor floor;
    Epoch history_epoch;
    int64_t up_to_date_on = 0;
  };
  // For a disk that no log has open. Both block.
  static State read_state(Disk& disk, const LogRules& rules);
  static void write_state(Disk& disk, const State& state);

 private:
  std::optional<Duration> time_since_up_to_date() const;
  void announce_members();
  void write();
  void scrub(const Journal::Place& end);

  Context& context_;
  const LogRules& rules_;
  std::function<void(const std::exception_ptr&)> on_disk_error_;
  State state_;
  FinishedSteps finished_;
  WithdrawnCommits withdrawn_;
  HistoryBudget budget_{context_, rules_};
  Journal journal_;                           // Used on Queue::metadata while a write is under way.
  std::optional<Journal::Place> synced_end_;  // Not set while the journal is being replaced.
  Journal::Place scrubbed_;
  Instant scrub_at_{};
  Epoch synced_promise_;
  pb::MetadataRecord unsaved_;
  std::set<uint64_t> saved_blocks_;  // Of the journal's last configuration.
  bool changed_ = false;
  bool must_rewrite_ = true;
  bool is_amended_ = false;  // The configuration may differ from the committed one in more than its holds.
  bool committed_is_unsaved_ = false;
  bool floor_is_unsaved_ = false;
  Instant floor_clock_read_ = context_.now();
  std::optional<Instant> writing_since_;
  Duration recent_write_time_{};  // The longest of the last few.
  Instant config_received_;
  bool has_restarted_clock_ = false;  // Until the configuration shows that.
  std::optional<Instant> up_to_date_at_;
  std::optional<int64_t> date_before_cold_start_;  // Set if this process came up in a cold start.
  uint64_t commits_since_thinning_ = 0;
  uint64_t disputes_ = 0;
  std::vector<Task> waiters_;
  EpochLimiter epoch_limiter_;
  std::unordered_map<ServerId, std::string> announced_addresses_;
};

}  // namespace driftwell
