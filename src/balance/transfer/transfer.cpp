#include "balance/transfer/transfer.h"

namespace driftwell::balance {
namespace {

// The worker to which nearly all of the slice is assigned, if that is not its owner. Otherwise kNobody.
WorkerIndex destination_of(const Draft& draft, const DraftSlice& slice) {
  const WorkerIndex to = draft.bins[(slice.begin + slice.end) / 2].assignee;
  if (to == slice.owner) return kNobody;
  double count = 0;
  for (size_t b = slice.begin; b < slice.end; ++b) count += draft.bins[b].assignee == to ? draft.bins[b].count : 0;
  return count >= kWholeSlice * slice.count ? to : kNobody;
}

void copy_lent_slices(Draft& draft) {
  for (DraftSlice& slice : draft.slices) {
    const WorkerIndex to = slice.lent && !slice.in_transit ? destination_of(draft, slice) : kNobody;
    if (to == kNobody || slice.count < 1 || draft.shares_machine(slice, to)) continue;
    slice.in_transit = true;
    if (!draft.can_copy(slice, to)) continue;
    draft.add_backup(slice, to);
    slice.next_owner = to;
  }
}

// Neighbouring bins that have one owner and are all assigned to one other worker.
struct Run {
  size_t begin = 0;
  size_t end = 0;
  WorkerIndex from = kNobody;
  WorkerIndex to = kNobody;
  double count = 0;
  double work = 0;
};

// Hot bins are few particles for their work and cannot wait, so they are in no run.
std::vector<Run> runs_to_move(const Draft& draft) {
  std::vector<Run> runs;
  for (const DraftSlice& slice : draft.slices) {
    for (size_t b = slice.begin; b < slice.end; ++b) {
      const DraftBin& bin = draft.bins[b];
      if (bin.assignee == slice.owner || bin.hot) continue;
      if (runs.empty() || runs.back().end != b || runs.back().from != slice.owner || runs.back().to != bin.assignee) {
        runs.push_back({b, b, slice.owner, bin.assignee});
      }
      ++runs.back().end;
      runs.back().count += bin.count;
      runs.back().work += bin.work;
    }
  }
  return runs;
}

// The share of every run that can move in this step. If all move alike, each server's load stays between what it was
// and what it will be.
double affordable_share(const Draft& draft, const std::vector<Run>& runs, Haste haste) {
  std::vector<double> moved(draft.workers.size());
  std::vector<double> leaving(draft.workers.size());
  std::vector<double> extra_work(draft.workers.size());  // What it would have to do if nothing moved.
  for (const Run& run : runs) {
    moved[run.from] += run.count;
    moved[run.to] += run.count;
    leaving[run.from] += run.count;
    extra_work[run.from] += run.work;
    extra_work[run.to] -= run.work;
  }
  const double ideal_s = draft.ideal_s();
  double budget_s = kMoveBudget * ideal_s + kNegligibleS;
  for (size_t i = 0; i < moved.size(); ++i) {
    const Worker& worker = draft.workers[i];
    if (haste == Haste::on && worker.may_own()) budget_s = std::max(budget_s, worker.finish_s(extra_work[i]) - ideal_s);
  }
  double steps = 1;
  for (size_t i = 0; i < moved.size(); ++i) {
    const Worker& worker = draft.workers[i];
    const double speed = std::max(worker.speed, draft.mean_work / ideal_s);
    steps = std::max({steps, moved[i] * kMovedWork / speed / budget_s, leaving[i] / kMaxSent});
  }
  return 1 / steps;
}

// Gives all but a share of each run back to its owner. The part that moves is the one that keeps the receiver's new
// stretch in one piece. At least one bin moves, so that every move ends.
void hold_back(Draft& draft, const std::vector<Run>& runs, double share) {
  std::vector<bool> from_the_end;
  std::vector<int> runs_from(draft.workers.size());
  for (size_t i = 0; i < runs.size(); ++i) {
    const Run& run = runs[i];
    ++runs_from[run.from];
    const bool receiver_before =
        run.begin > 0 && draft.bins[run.begin - 1].assignee == run.to && (i == 0 || runs[i - 1].end != run.begin);
    from_the_end.push_back(!receiver_before && run.end < draft.bins.size() && draft.bins[run.end].assignee == run.to);
  }
  for (size_t i = 0; i < runs.size(); ++i) {
    const Run& run = runs[i];
    // Splitting every run of a server that is scattered already would scatter it further.
    if (runs_from[run.from] > 2 && run.count <= kWholeRun * share * draft.mean_owned) continue;
    double left = share * run.count;
    for (size_t k = 0; k < run.end - run.begin; ++k) {
      DraftBin& bin = draft.bins[from_the_end[i] ? run.end - 1 - k : run.begin + k];
      if (k > 0 && bin.count / 2 > left) draft.assign(bin, run.from);
      left -= bin.count;
    }
  }
}

// A server that is to receive some bins and send others must not get over its limit on the way.
void keep_within_limits(Draft& draft, const std::vector<Run>& runs) {
  for (const Run& run : runs) {
    const Worker& sender = draft.workers[run.from];
    for (size_t b = run.begin; b < run.end && sender.may_own(); ++b) {
      DraftBin& bin = draft.bins[b];
      if (!draft.workers[bin.assignee].has_room_for(0) && sender.has_room_for(bin.count)) draft.assign(bin, run.from);
    }
  }
}

}  // namespace

void promote_backups(Draft& draft) {
  for (DraftSlice& slice : draft.slices) {
    const WorkerIndex to = destination_of(draft, slice);
    if (std::ranges::count(slice.backups, to) == 0) continue;
    const Worker& owner = draft.workers[slice.owner];
    if (to != slice.unready || !slice.lent || !owner.may_take_over() || !owner.has_room_for(slice.count)) {
      draft.promote(slice, to);
      continue;
    }
    slice.in_transit = true;
    if (slice.backups.size() >= draft.copies) slice.next_owner = to;
  }
}

bool put_off_moves(Draft& draft) {
  std::vector<double> owned(draft.workers.size());
  for (const DraftSlice& slice : draft.slices)
    owned[slice.lent ? draft.assignee_of(slice) : slice.owner] += slice.count;
  bool is_any = false;
  for (const DraftSlice& slice : draft.slices) {
    const Worker& owner = draft.workers[slice.owner];
    if (slice.lent || !owner.may_own() || owned[slice.owner] > owner.max_owned) continue;
    for (size_t b = slice.begin; b < slice.end; ++b) is_any = is_any || draft.bins[b].assignee != slice.owner;
    draft.assign(slice, slice.owner);
  }
  return is_any;
}

bool transfer(Draft& draft, SliceIds& ids, Tidying tidying, Haste haste) {
  promote_backups(draft);
  copy_lent_slices(draft);
  // If a promoted slice were dissolved in the same step, its old owner would have to send the particles.
  for (const DraftSlice& slice : draft.slices) {
    if (slice.in_transit && slice.lent) draft.assign(slice, slice.owner);
  }
  const std::vector<Run> runs = runs_to_move(draft);
  const double share = affordable_share(draft, runs, haste);
  if (share < 1) hold_back(draft, runs, share);
  keep_within_limits(draft, runs);
  reslice(draft, ids, share < 1 ? Tidying::off : tidying);
  return share == 1;
}

}  // namespace driftwell::balance
