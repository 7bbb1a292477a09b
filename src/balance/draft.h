// A plan while the stages work on it, with the load that it would put on each server.
#pragma once

#include <algorithm>
#include <limits>
#include <unordered_map>
#include <vector>

#include "balance/estimate/cost_profile.h"
#include "balance/estimate/speeds.h"
#include "balance/params.h"

namespace driftwell::balance {

// An index into Draft::workers.
using WorkerIndex = uint32_t;
inline constexpr WorkerIndex kNobody = std::numeric_limits<WorkerIndex>::max();

struct Worker : SpeedEstimate {
  ServerId id = 0;
  uint32_t lab = 0;  // Labs and machines are numbered in the order of their names.
  uint32_t machine = 0;
  bool voter = false;
  bool draining = false;
  bool slow_disk = false;
  bool is_guest = false;
  double max_owned = 0;   // Particles.
  double max_held = 0;    // Particles, owned and backed up.
  double fixed_work = 0;  // What it has to do even without slices.

  // Of the bins that are assigned to it.
  double work = 0;  // Without those of hot regions.
  double hot_work = 0;
  double owned = 0;

  double backed_up = 0;               // Particles.
  double copied = 0;                  // Particles sent and received for new backups, in this step.
  std::vector<WorkerIndex> partners;  // Those that it backs up, or that back it up, in the loaded plan or since.

  bool may_own() const { return !draining && fitness != Fitness::resting; }
  // A slice's new owner reads it from its own disk while the pool waits. A stall may be the first sign of a slow disk.
  bool may_take_over() const { return may_own() && !slow_disk && !has_stalled; }
  bool has_room_for(double count) const { return owned + count <= max_owned; }
  // Its work apart from its bins.
  double overhead() const { return fixed_work + backed_up * kBackupWork; }
  // When it would finish the step with this much more work, but without any hot work.
  double finish_s(double more = 0) const { return (overhead() + work + more) / speed; }
};

struct DraftBin : Bin {
  WorkerIndex assignee = kNobody;  // If this is not its slice's owner, the bin has to move.
  bool hot = false;                // It lies in a hot region.
};

struct DraftSlice {
  SliceId id = 0;
  size_t begin = 0;  // Its bins.
  size_t end = 0;
  double count = 0;
  double work = 0;  // Without hot bins.
  WorkerIndex owner = kNobody;
  WorkerIndex home = kNobody;  // The worker in whose domain it lies, if that one can work.
  std::vector<WorkerIndex> backups;
  std::vector<ServerId> unable;      // See FoundSlice.
  WorkerIndex next_owner = kNobody;  // A backup beyond the usual number, which is to own it soon.
  WorkerIndex new_backup = kNobody;  // One that this plan gives a copy.
  WorkerIndex unready = kNobody;     // The new backup of the plan before. Its copy travels during this step.
  bool lent = false;                 // It lies in another server's domain, and moves only as a whole.
  bool in_transit = false;           // It is changing owner, so it must not be split or merged.
  bool fresh = false;                // It starts empty, so a backup needs no copy.
};

// Gives out IDs that no recent plan has used.
class SliceIds {
 public:
  void note(SliceId used) { last_ = std::max(last_, used); }
  SliceId next() { return ++last_; }

 private:
  SliceId last_ = 0;
};

// The methods keep the workers' sums up to date. Call `recount` after changing bins or slices directly.
struct Draft {
  // A draft without slices. `speeds` are in the order of the worker set.
  Draft(const WorkerSet& worker_set, const std::vector<SpeedEstimate>& speeds, double particles);

  // Takes the slices of `plan`, without any backups that have left. Each of its cuts must start a bin of `profile`.
  void load(const Plan& plan, const std::vector<Bin>& profile);
  // Adds the work of planning, and of taking in reports, to the leader's.
  void charge_leader();
  void recount();
  std::vector<SlicePlan> slice_plans() const;

  void assign(DraftBin& bin, WorkerIndex to);
  void assign(const DraftSlice& slice, WorkerIndex to);
  // Makes a backup the owner, and the owner a backup. The bins that were assigned to the owner go with the slice.
  void promote(DraftSlice& slice, WorkerIndex backup);
  void add_backup(DraftSlice& slice, WorkerIndex backup);
  void drop_backup(DraftSlice& slice, WorkerIndex backup);

  // Returns kNobody if the server is not in the worker set.
  WorkerIndex find(ServerId server) const;
  // The worker to which the middle of the slice is assigned.
  WorkerIndex assignee_of(const DraftSlice& slice) const { return bins[(slice.begin + slice.end) / 2].assignee; }
  bool are_partners(WorkerIndex a, WorkerIndex b) const;
  // Whether a holder of the slice, other than `except`, is on the worker's machine.
  bool shares_machine(const DraftSlice& slice, WorkerIndex worker, WorkerIndex except = kNobody) const;
  // Whether the owner can send, and `to` can receive, a copy of the slice in this step within the budget.
  bool can_copy(const DraftSlice& slice, WorkerIndex to) const;
  // When all would finish, if the work were perfectly shared.
  double ideal_s() const;
  // A step waits for the unluckiest server, so every server that is nearly the latest counts. The usual estimate of the
  // largest of many noisy times is the mean of their p-th powers, to the power of 1/p. This is p.
  double sharpness() const;
  double mean_noise() const;
  bool is_turbulent() const { return workers.size() >= kFewestTurbulentServers && mean_noise() > kTurbulentNoise; }

  std::vector<Worker> workers;  // Lab by lab.
  std::vector<DraftBin> bins;
  std::vector<DraftSlice> slices;
  WorkerIndex leader = kNobody;
  uint32_t copies = 2;
  uint32_t labs = 0;
  // For each server that may own slices.
  double mean_owned = 0;
  double mean_work = 0;

 private:
  void count_bin(const DraftBin& bin, double sign);
  void make_partners(WorkerIndex a, WorkerIndex b);
  void loosen_limits(double Worker::*limit, double needed);

  std::unordered_map<ServerId, WorkerIndex> indices_;
};

}  // namespace driftwell::balance
