// Replicates commits and changes of the cluster configuration to every server, in order, for one epoch. It keeps the
// leader's draft of the configuration, and sends one append at a time. An append is committed when all the servers of
// its tree, which are always a majority, have it, and a majority has synced it to their metadata logs.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "cluster/consensus/metadata_log.h"
#include "cluster/consensus/quorum.h"

namespace driftwell {

// A step that is on all of its holders.
struct StoredStep {
  Version version;
  std::shared_ptr<const Plan> plan;
  std::vector<pb::Commit> commits;  // Its own, after those of any adopted steps. None if it had been committed before.
  bool may_wait = false;            // For a moment, to share an append with other runs' steps.
};

// Where the append says that the histories of the runs that are not suspended end. `config` is the one that it leads
// to.
std::map<RunId, Step> history_ends(const pb::Append& append, const pb::ClusterConfig& config);

class LogReplicator {
 public:
  struct Handlers {
    std::function<void(pb::Message)> announce;  // Sends the message down the tree, which begins with this server.
    std::function<void(const std::exception_ptr&)> fail;  // Ends the epoch.
    Task before_append;                                   // May change the draft.
    // The servers whose metadata logs are slow to sync, the slowest first.
    std::function<std::vector<ServerId>()> slow_to_sync;
    Task committed;
    std::function<int64_t()> date;  // For Append.date.
    std::function<int64_t()> median_date;
    std::function<bool(ServerId)>
        is_removal_done;  // Whether this member, which is departing, is to be taken off the list.
  };
  // The first append travels on `plan`, the plan of `step`.
  LogReplicator(Context& context, const MetadataLog& metadata, const MemberRules& rules, Epoch epoch,
                const Participants& participants, Step step, std::shared_ptr<const Plan> plan, Handlers handlers);

  const pb::ClusterConfig& config() const { return draft_; }
  pb::ClusterConfig& amend();
  bool is_amended() const { return amended_; }
  // Changes only the holds, which is much cheaper to send. Does nothing if they are the same.
  void set_retention(pb::Retention retention);
  // Raises, rewords or, with no text, ends the alert of this key. Returns whether that changed anything.
  bool set_alert(const std::string& key, const std::string& text, RunId run = 0);
  // Runs `done` once all amendments so far are committed, or never if the epoch ends first.
  void when_committed(Task done);

  // The appends list a side run's stint (pb::Message) from the one call to the other. The first returns its number.
  uint32_t begin_stint(RunId run);
  void end_stint(RunId run);
  // Takes a step of the epoch's own run or of a stint.
  void record(StoredStep step);
  // From now on `record` does nothing. Amendments are still committed.
  void refuse_further_steps() { refuses_steps_ = true; }
  void acked(uint64_t number);
  // Even an idle pool gets an append now and then, so that the date in the servers' logs stays recent.
  void tick();

  // The newest version that is on all of its holders, which the next append will name.
  std::optional<Version> stored_version(RunId run) const;
  // Of the last committed append.
  std::optional<Version> committed_version(RunId run) const;
  std::optional<Version> committed_version() const { return committed_version(run_); }
  uint64_t committed_number() const { return in_flight_ ? number_ - 1 : number_; }
  Step committed_end(RunId run) const { return committed_ends_.contains(run) ? committed_ends_.at(run) : Step{}; }
  std::optional<Step> newest_shown() const;
  const Plan* committed_plan() const { return committed_plan_.get(); }
  // Whether the append under way goes to a server that the committed plan lacks.
  bool is_tree_growing() const;
  bool has_caught_up(ServerId server) const { return enrolled_.contains(server); }
  // Whether the trees may lose these servers at once, even with an append in flight.
  bool may_drop(const std::set<ServerId>& servers) const;
  // Goes on with the trees of these mended plans, and sends the append in flight again.
  void drop(const std::set<ServerId>& servers, const std::map<Step, std::shared_ptr<const Plan>>& plans);
  // Whether servers have been dropped since the last commit, so that some who stay may not know of it yet.
  bool is_drop_pending() const { return is_drop_pending_; }
  // Whether the next append will go to this server.
  bool reaches(ServerId server) const { return tree_plan_->parents.contains(server); }
  bool is_appending() const { return in_flight_.has_value(); }
  bool idle() const { return !in_flight_ && !due_; }
  // Side runs may never leave it idle. This says that all amendments and all steps of the epoch's own run are
  // committed.
  bool is_settled() const;
  // The run that the epoch opened with.
  RunId opening_run() const { return run_; }

 private:
  void schedule();
  void issue();
  void excuse_slow_disks(std::set<ServerId> tree, pb::Append& append) const;
  void update_membership(const std::set<ServerId>& tree);
  void enrol_participants(const std::set<ServerId>& tree);
  void enrol_participant(ServerId server);
  void note_taken_in(pb::MemberEntry& member) const;
  std::set<uint64_t> catch_up_newcomers(const std::set<ServerId>& tree, pb::Append& append);
  void add_steps(pb::Append& append);

  Context& context_;
  const MetadataLog& metadata_;
  const MemberRules& rules_;
  const Participants& participants_;
  Handlers handlers_;

  pb::ClusterConfig draft_;
  const RunId run_;
  bool amended_ = true;
  bool retention_changed_ = false;
  bool due_ = false;
  bool is_drop_pending_ = false;
  bool refuses_steps_ = false;
  std::optional<Instant> waiting_since_;  // Of the first step that has not asked for an append.
  std::vector<Task> waiters_;
  std::map<RunId, std::vector<pb::Commit>> commits_;
  std::map<RunId, uint32_t> stints_;
  uint32_t last_stint_ = 0;
  Step tree_step_;
  std::shared_ptr<const Plan> tree_plan_;
  std::map<RunId, Version> stored_;
  // Have been sent the cluster configuration, in this revision, and the commits that they lacked.
  std::map<ServerId, uint64_t> caught_up_;
  std::set<ServerId> enrolled_;  // Are in the draft as they describe themselves.

  struct InFlight {
    std::map<RunId, Version> stored;
    std::shared_ptr<const Plan> plan;
    std::vector<Task> waiters;
    std::map<RunId, Step> history_ends;
    bool amends = false;
    pb::Message message;
  };
  uint64_t number_ = 0;
  int64_t issued_on_ = 0;  // The date of the last append, by this server's clock.
  std::optional<InFlight> in_flight_;
  std::map<RunId, Version> committed_versions_;
  std::shared_ptr<const Plan> committed_plan_;
  std::map<RunId, Step> committed_ends_;
  Lifetime lifetime_;
};

}  // namespace driftwell
