#include "balance/swaps.h"

#include <queue>

#include "balance/work.h"

namespace driftwell::balance {
namespace {

// Finishing times, over the ideal. Each is well apart from the next, so that no slice goes back and forth.
constexpr double kRoomToInherit = 1.04;
constexpr double kRoomToReturn = 1.1;
constexpr double kNeedsRelief = 1.2;
constexpr double kMinGain = 0.05;

constexpr double kMostlyHome = 0.8;  // Of a slice's particles.

// What a backup gains in work by becoming the owner.
double promotion_work(const DraftSlice& slice) { return slice.work - slice.count * kBackupWork; }

bool fits(const Worker& worker, double count) { return worker.owned + count <= worker.most_owned; }

// The backup that would finish first if it owned the slice. One that would run out of memory is a last resort.
WorkerIndex best_successor(const Draft& draft, const DraftSlice& slice) {
  const auto drawback = [&](WorkerIndex backup) {
    const Worker& worker = draft.workers[backup];
    return std::pair(!fits(worker, slice.count), worker.finish_s(promotion_work(slice)));
  };
  WorkerIndex best = kNobody;
  for (const WorkerIndex backup : slice.backups) {
    if (draft.workers[backup].may_own() && (best == kNobody || drawback(backup) < drawback(best))) best = backup;
  }
  return best;
}

// The server in whose seat most of the slice lies, if that is not its owner.
WorkerIndex rightful_owner(const Draft& draft, const DraftSlice& slice) {
  const WorkerIndex home = draft.cells[(slice.begin + slice.end) / 2].home;
  if (home == kNobody || home == slice.owner) return kNobody;
  double count = 0;
  for (size_t c = slice.begin; c < slice.end; ++c) count += draft.cells[c].home == home ? draft.cells[c].count : 0;
  return count >= kMostlyHome * slice.count ? home : kNobody;
}

void rescue(Draft& draft, DraftSlice& slice, WorkerIndex successor) {
  const bool slow = draft.workers[slice.owner].faltering() || draft.workers[slice.owner].benched;
  draft.swap_owner(slice, successor);
  for (size_t c = slice.begin; c < slice.end; ++c) {
    draft.cells[c].rescued = slow;
  }
}

// Swaps the one of `owned` that most shortens the later of the two finishing times. Returns whether there was one.
bool shed_one(Draft& draft, WorkerIndex owner, const std::vector<DraftSlice*>& owned, double least_gain_s) {
  const Worker& late = draft.workers[owner];
  double best_s = late.finish_s() - least_gain_s;
  DraftSlice* best = nullptr;
  for (DraftSlice* slice : owned) {
    const WorkerIndex successor = slice->owner == owner ? best_successor(draft, *slice) : kNobody;
    if (successor == kNobody || !fits(draft.workers[successor], slice->count)) continue;
    const double work = promotion_work(*slice);
    const double finish_s = std::max(late.finish_s(-work), draft.workers[successor].finish_s(work));
    if (finish_s >= best_s) continue;
    best_s = finish_s;
    best = slice;
  }
  if (best) rescue(draft, *best, best_successor(draft, *best));
  return best != nullptr;
}

}  // namespace

void evacuate(Draft& draft) {
  for (DraftSlice& slice : draft.slices) {
    if (draft.workers[slice.owner].may_own()) continue;
    if (const WorkerIndex successor = best_successor(draft, slice); successor != kNobody) {
      rescue(draft, slice, successor);
    }
  }
}

void relieve(Draft& draft) {
  const double ideal_s = draft.ideal_s();
  std::vector<std::vector<DraftSlice*>> owned(draft.workers.size());
  for (DraftSlice& slice : draft.slices) owned[slice.owner].push_back(&slice);
  std::priority_queue<std::pair<double, WorkerIndex>> latest;
  // A server gets the benefit of the doubt. Its hot cells can be dealt to others, which upsets less than a swap.
  const std::vector<double> hot = draft.hot_work();
  const auto finish_s = [&](WorkerIndex i) {
    const Worker& worker = draft.workers[i];
    return worker.faltering() ? worker.finish_s() : worker.finish_s(-hot[i]) / (1 + worker.doubt);
  };
  for (WorkerIndex i = 0; i < draft.workers.size(); ++i) {
    const Worker& worker = draft.workers[i];
    if (worker.faltering() || worker.stands_in) latest.emplace(finish_s(i), i);
  }
  while (!latest.empty() && latest.top().first > kNeedsRelief * ideal_s) {
    const WorkerIndex late = latest.top().second;
    latest.pop();
    if (shed_one(draft, late, owned[late], kMinGain * ideal_s + kNegligibleS)) {
      latest.emplace(finish_s(late), late);
    }
  }
}

void return_home(Draft& draft) {
  const double limit_s = kRoomToReturn * draft.ideal_s() + kNegligibleS;
  for (DraftSlice& slice : draft.slices) {
    const WorkerIndex home = rightful_owner(draft, slice);
    if (std::find(slice.backups.begin(), slice.backups.end(), home) == slice.backups.end()) continue;
    const Worker& worker = draft.workers[home];
    const double finish_s = worker.finish_s(promotion_work(slice));
    if (fits(worker, slice.count) && finish_s <= std::max(limit_s, draft.workers[slice.owner].finish_s())) {
      draft.swap_owner(slice, home);
    }
  }
}

void name_heirs(Draft& draft) {
  const double limit_s = kRoomToInherit * draft.ideal_s();
  std::vector<Worker> expectant = draft.workers;
  for (DraftSlice& slice : draft.slices) {
    const WorkerIndex home = rightful_owner(draft, slice);
    if (home == kNobody || slice.count < 1 || draft.shares_machine(slice, home)) continue;
    Worker& heir = expectant[home];
    if (!fits(heir, slice.count) || heir.finish_s(slice.work) > limit_s) continue;
    heir.work += slice.work;
    heir.owned += slice.count;
    for (size_t c = slice.begin; c < slice.end; ++c) draft.cells[c].home = kNobody;
    if (!draft.can_copy(slice, home)) continue;
    draft.add_backup(slice, home);
    slice.heir = home;
  }
}

}  // namespace driftwell::balance
