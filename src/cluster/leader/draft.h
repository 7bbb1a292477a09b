// What the leader wants the pool to agree on next: its draft of the cluster configuration, and the commits that are not
// in the log yet. It turns them into the log's entries, and tells those who wait once an entry is shown.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "cluster/common/quorum.h"
#include "cluster/consensus/log.h"

namespace driftwell {

// A step that is on all of its holders.
struct StoredStep {
  Version version;
  std::shared_ptr<const Plan> plan;
  std::vector<pb::Commit> commits;  // Its own, after those of any adopted steps. None if it had been committed before.
};

// It lasts as long as its log.
class Draft {
 public:
  // `review_holds` is called before each entry is made.
  Draft(Context& context, const MetadataLog& metadata, Log& log, Task review_holds);

  // ---- The configuration ----

  const pb::ClusterConfig& config() const { return draft_; }
  pb::ClusterConfig& amend();
  // Changes only the holds, which is much cheaper to send. Does nothing if they are the same.
  void set_retention(pb::Retention retention);
  // Raises, rewords or, with no text, ends the alert of this key. Returns whether that changed anything.
  bool set_alert(const std::string& key, const std::string& text, RunId run = 0);
  // Runs `done` once a new entry with all amendments so far is shown, or never if the term ends first.
  void when_committed(Task done);
  bool idle() const { return log_.is_idle(); }

  // ---- The members ----

  // Names the processes that answer the rounds and have been `admitted`, and enrols participants that have caught up.
  void review_members(const std::map<ServerId, uint64_t>& admitted);
  bool has_caught_up(ServerId server) const { return enrolled_.contains(server); }
  // Strikes an absent server from the membership. Does nothing if the others would not accept the signed `order` to
  // remove it, so that it takes a new one.
  void strike(const pb::Command& order);

  // ---- The epoch ----

  // From now on each entry provides for this epoch's steps. Keeps the reference.
  void begin_epoch(Epoch epoch, const Participants& participants, std::shared_ptr<const Plan> plan);
  void end_epoch();
  void record(StoredStep step);
  // The run that the epoch opened with.
  RunId opening_run() const { return run_; }
  // The newest version that is on all of its holders, which the next entry will name.
  const std::optional<Version>& stored_version() const { return next_.stored; }
  // These are of the last entry that is shown. The plan is null until one of this epoch is.
  const std::optional<Version>& committed_version() const { return shown_.stored; }
  const Plan* committed_plan() const { return shown_.plan.get(); }
  Step committed_end() const { return shown_.history_end; }
  std::optional<Step> newest_shown() const;

  // ---- For the log ----

  pb::Entry next_entry(uint64_t index);
  void entry_shown();

 private:
  // What one entry says of the steps, and who waits for it.
  struct Progress {
    Epoch epoch;
    std::optional<Version> stored;
    std::shared_ptr<const Plan> plan;
    Step history_end;
    std::vector<Task> waiters;
  };

  void update_membership();
  void forget_strangers();
  bool is_ready_to_enrol(ServerId server) const;
  void enrol_participant(ServerId server);
  bool may_strike(const pb::Command& order) const;

  Context& context_;
  const MetadataLog& metadata_;
  Log& log_;
  const Task review_holds_;

  pb::ClusterConfig draft_;
  bool amended_ = false;
  bool retention_changed_ = false;
  std::map<ServerId, pb::Command> striking_;
  std::set<ServerId> enrolled_;  // The participants that are in the draft as they describe themselves.

  const Participants* participants_ = nullptr;  // Null between epochs.
  RunId run_ = 0;
  std::vector<pb::Commit> commits_;
  Progress next_;
  Progress written_;
  Progress shown_;
};

}  // namespace driftwell
