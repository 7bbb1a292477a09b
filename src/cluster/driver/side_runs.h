// Drives the side runs from the leader, while the epoch goes on with its active run.
//
// A side run advances in stints. A stint polls for the run's slices, starts on the servers that hold them, and has a
// StepCoordinator of its own, whose commits go into the epoch's appends. It ends with the epoch, or once its steps are
// committed: when the run is no longer chosen (catalog/run_queue.h), or needs other servers. A version is named by its
// run, step and epoch, so no stint may compute a step that an earlier one of the same epoch has planned.
#pragma once

#include "cluster/catalog/run_queue.h"
#include "cluster/consensus/campaign.h"
#include "cluster/driver/leadership.h"
#include "cluster/driver/usage_ledger.h"
#include "cluster/driver/worker_choice.h"

namespace driftwell {

class SideRuns {
 public:
  SideRuns(Context& context, MetadataLog& metadata, Leadership& lead, Polls& polls, const DepartureList& departures,
           const DiskPlanner& disks, const WorkerChoice& workers, UsageLedger& usage)
      : context_(context),
        metadata_(metadata),
        lead_(lead),
        polls_(polls),
        departures_(departures),
        disks_(disks),
        workers_(workers),
        usage_(usage) {}

  // Begins, drives and ends stints. Call it at every tick and after every commit.
  void review();
  // Whether a side run waits for memory that other runs take.
  bool lack_memory() const { return lack_memory_; }
  // Whether the active run must give up its memory for a while, since no replay fits beside it.
  bool borrow_memory() const { return borrowing_since_.has_value(); }

 private:
  // As in FaultReview, this is the last resort, and doubles each time.
  static constexpr Duration kFirstStallLimit = std::chrono::minutes(5);

  // What is known of a run for as long as it is chosen, across stints and epochs.
  struct Chosen {
    std::shared_ptr<Planner> planner;
    std::shared_ptr<const Plan> last_plan;
    std::optional<Instant> lacking_since;  // Since when its newest step has not been found.
    std::string why_waiting;
    bool is_blocked = false;
    Instant next_try{};
    Duration stall_limit = kFirstStallLimit;
  };
  using Search = std::shared_ptr<PrepareSurvey>;

  const pb::Run& run(RunId id) const { return *find_run(lead_.config(), id); }
  Stint& stint(RunId id) const { return lead_.epoch()->stints.at(id); }
  // Drops the callback if the stint or the epoch has ended.
  template <class Callback>
  auto during_stint(RunId id, Callback callback);

  void review_borrowing(const SideChoice& choice);
  void drive_stint(RunId id);
  void begin_stint(RunId id);
  void poll(RunId id, const Search& search);
  void weigh(RunId id, const Search& search, const pb::Poll::Question& question, pb::Answers answers);
  void plan(RunId id, const RecoveryPoint& point);
  void announce(RunId id, const Version& start, bool is_stored, Planned planned);
  void end_stint(RunId id);

  bool may_take_part(ServerId server) const;
  std::set<ServerId> wanted_servers(RunId id, const WorkerSet& all) const;
  WorkerSet worker_set(RunId id) const;

  Context& context_;
  MetadataLog& metadata_;
  Leadership& lead_;
  Polls& polls_;
  const DepartureList& departures_;
  const DiskPlanner& disks_;
  const WorkerChoice& workers_;
  UsageLedger& usage_;
  std::map<RunId, Chosen> chosen_;
  bool lack_memory_ = false;
  std::optional<Instant> borrowing_since_;
  Instant next_borrowing_{};
};

}  // namespace driftwell
