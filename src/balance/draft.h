// A plan while it is being worked on, with the load that it would put on each server.
#pragma once

#include <algorithm>
#include <limits>
#include <unordered_map>
#include <vector>

#include "balance/cost_profile.h"
#include "balance/speeds.h"

namespace driftwell::balance {

// An index into Draft::workers.
using WorkerIndex = uint32_t;
inline constexpr WorkerIndex kNobody = std::numeric_limits<WorkerIndex>::max();

struct Worker : Rating {
  ServerId id = 0;
  uint32_t lab = 0;  // Labs and machines are numbered in the order of their names.
  uint32_t machine = 0;
  bool voter = false;
  bool draining = false;
  bool stands_in = false;  // It owns cells of a seat whose server cannot.
  double most_owned = 0;   // Particles.
  double most_held = 0;

  double work = 0;  // Of the cells that it owns.
  double owned = 0;
  double followed = 0;
  double copied = 0;  // Sent and received for new backups, in this step.

  std::vector<WorkerIndex> partners;  // Those that it followed, or that followed it, in the plan loaded or since.

  bool may_own() const { return !draining && !benched; }
  bool faltering() const { return speed_now < speed; }
  // Its work apart from the cells that it owns.
  double duties() const;
  // When it would finish the step, with this much more work.
  double finish_s(double more = 0) const { return (duties() + work + more) / speed_now; }
};

struct DraftCell : Cell {
  WorkerIndex owner = kNobody;  // If not its slice's owner, the cell is to move: see `reslice`.
  WorkerIndex home = kNobody;   // Whose seat it lies in. Nobody's, if it is to stay where it is.
  bool hot = false;
  bool rescued = false;  // Just taken from a slow server. Moving it now would leave the packing to that one.
};

struct DraftSlice {
  SliceId id = 0;
  size_t begin = 0;  // Its cells.
  size_t end = 0;
  double count = 0;
  double work = 0;
  WorkerIndex owner = kNobody;
  std::vector<WorkerIndex> backups;
  WorkerIndex heir = kNobody;  // A backup beyond the usual number, who is to own it next.
  bool fresh = false;          // It starts empty, so a backup needs no copy.
};

// Gives out IDs that no recent plan has used.
class SliceIds {
 public:
  void note(SliceId used) { last_ = std::max(last_, used); }
  SliceId next() { return ++last_; }

 private:
  SliceId last_ = 0;
};

struct Draft {
  // Without slices. `ratings` are in the order of the worker set.
  Draft(const WorkerSet& worker_set, const std::vector<Rating>& ratings);

  // Takes the slices of `plan`, without any backups that have left. Each of its cuts must start one of `cost_profile`.
  void load(const Plan& plan, const std::vector<Cell>& cost_profile);
  // Sums up the slices and the workers anew, from the cells.
  void recount();
  std::vector<SlicePlan> slice_plans() const;

  WorkerIndex find(ServerId server) const;
  // Makes a backup the owner, and the owner a backup.
  void swap_owner(DraftSlice& slice, WorkerIndex backup);
  void add_backup(DraftSlice& slice, WorkerIndex backup);
  void drop_backup(DraftSlice& slice, WorkerIndex backup);
  void move_cell(DraftCell& cell, WorkerIndex to);

  bool are_partners(WorkerIndex a, WorkerIndex b) const;
  // Whether a holder of the slice, other than `except`, is on the worker's machine.
  bool shares_machine(const DraftSlice& slice, WorkerIndex worker, WorkerIndex except = kNobody) const;
  // Whether the owner can send, and `to` receive, a copy of the slice in this step without delaying its commit much.
  bool can_copy(const DraftSlice& slice, WorkerIndex to) const;
  // When all would finish, if the work were perfectly shared.
  double ideal_s() const;
  // For each worker.
  std::vector<double> hot_work() const;

  std::vector<Worker> workers;  // Lab by lab.
  std::vector<DraftCell> cells;
  std::vector<DraftSlice> slices;
  WorkerIndex leader = kNobody;
  uint32_t copies = 2;
  uint32_t labs = 0;
  double mean_owned = 0;  // Particles for each server that may own some.

 private:
  void introduce(WorkerIndex a, WorkerIndex b);
  void loosen_limits(double count);

  std::unordered_map<ServerId, WorkerIndex> indices_;
};

}  // namespace driftwell::balance
