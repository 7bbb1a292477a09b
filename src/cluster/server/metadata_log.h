// What a server must remember across a restart: the latest generation that it has promised, the newest cluster
// configuration and the newest committed one, the commits of every run, and the checkpoints of its floor. Changes take
// effect in memory at once, and must be saved before anyone is told of them.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cluster/consensus/generation_limiter.h"
#include "cluster/server/disk_watch.h"
#include "cluster/server/finished_steps.h"
#include "store/journal.h"

namespace driftwell {

class MetadataLog {
 public:
  // Blocks, to read the disk. Throws InputError if the disk belongs to another pool.
  MetadataLog(Context& context, std::function<void(const std::exception_ptr&)> on_disk_error);

  Generation promised() const { return state_.promised; }
  // The latest generation that this server may promise now. Whatever names a later one is to be ignored.
  Generation generation_ceiling();
  // Whether another server has promised so much that this one could not begin a later generation now. Such a server
  // stays out, and must not drag the others after it.
  bool is_out_of_reach(Generation promise) {
    return promise > promised() &&
           (promise >= generation_ceiling() || generation_after(promise, 0) > generation_ceiling());
  }
  const std::shared_ptr<const pb::ClusterConfig>& config() const { return state_.config; }
  const pb::ClusterConfig& committed_config() const { return *state_.committed; }
  const pb::Floor& floor() const { return state_.floor; }
  // What the store must keep under a committed configuration: its holds, and this server's floor.
  Retention retention(const pb::ClusterConfig& committed, const Version& stored) const;
  const Histories& histories() const { return state_.histories; }
  const History& history(RunId run) const { return history_of(state_.histories, run); }
  // Of the active run.
  const History& history() const { return history(active_run(*state_.config).id()); }
  // Those of the active run that would continue its history. They are not written to the journal.
  std::vector<pb::Commit> finished_steps() const { return finished_.after(active_run(*state_.config), history()); }
  void note_finished(const pb::Commit& commit) { finished_.add(commit); }
  // Nobody signs them, so they must not outlast a revocation.
  void forget_finished() { finished_.clear(); }
  // When the configuration came, and what the pool's clock (pb::Retention) has at least reached by now.
  Instant config_received() const { return config_received_; }
  uint64_t clock_ms() const;

  // For each run, the first step whose commit this server lacks.
  using HistoryEnds = google::protobuf::Map<uint64_t, uint64_t>;
  HistoryEnds history_ends() const;
  // Of two copies of the log, the one with the greater version holds all that was shown of the other.
  using CopyVersion = std::pair<ConfigVersion, Step>;
  CopyVersion version() const { return {config_version(*state_.config), history().end()}; }
  static CopyVersion version_of(const pb::Entry& whole) {
    return {config_version(whole.config()), {whole.history_end()}};
  }
  // Makes the entry a whole one, which brings a server whose histories end as `ends` says up to this copy.
  void fill_whole_entry(const HistoryEnds& ends, pb::Entry& entry) const;
  // Whether this server has all that a whole entry takes for granted, and nothing later.
  bool can_take_whole(const pb::Entry& entry) const;
  // Whether the server has ever caught up, and nothing of its journal has been lost since.
  bool informed() const { return !state_.incomplete && state_.config->members_size() > 0; }

  void promise(Generation generation);
  // Why this server will not take the configuration (state/config_check.h), or nothing.
  std::string objection_to(const pb::ClusterConfig& config) const;
  // Moves the entry's configuration and commits into the log. Throws DataError, and changes nothing, if it objects.
  void take(pb::Entry& entry);
  // The present configuration is committed.
  void mark_committed();
  // If the members that are not revoked could never be a majority, this takes the revoked ones out of the present
  // configuration. No leader could do that, as none could get a quorum. Returns whether it did.
  bool forget_revoked_majority();
  // This server has caught up.
  void mark_complete();

  // Runs `done` once everything so far is durable, or never if the disk fails.
  void save(Task done);
  void tick(bool was_paused);

  struct State {
    Generation promised;
    std::shared_ptr<const pb::ClusterConfig> config = std::make_shared<pb::ClusterConfig>();
    Histories histories;
    bool incomplete = false;
    std::shared_ptr<const pb::ClusterConfig> committed = config;
    pb::Floor floor;
  };

 private:
  void drop_unshown_commits(const pb::Entry& entry);
  void announce_members();
  void write();

  Context& context_;
  std::function<void(const std::exception_ptr&)> on_disk_error_;
  State state_;
  FinishedSteps finished_;
  Journal journal_;  // Used on Queue::metadata.
  pb::MetadataRecord unsaved_;
  bool changed_ = false;
  bool must_rewrite_ = true;
  bool is_amended_ = false;  // The configuration may differ from the committed one in more than its holds.
  bool committed_is_unsaved_ = false;
  bool floor_is_unsaved_ = false;
  Instant floor_clock_read_ = context_.now();
  DiskWatch watch_{context_};
  Instant config_received_;
  uint64_t commits_since_thinning_ = 0;
  std::vector<Task> waiters_;
  GenerationLimiter limiter_;
  std::unordered_map<ServerId, std::string> announced_addresses_;
};

}  // namespace driftwell
