#include "balance/transfer/slicing.h"

#include <cmath>
#include <utility>

namespace driftwell::balance {
namespace {

class Slicer {
 public:
  Slicer(Draft& draft, SliceIds& ids, Tidying tidying)
      : draft_(draft), ids_(ids), may_tidy_(draft.workers.size(), tidying == Tidying::on) {}

  void run() {
    for (DraftSlice& slice : draft_.slices) break_up(std::move(slice));
    attach_fresh();
    merge_small();
    draft_.slices.clear();
    for (DraftSlice& part : parts_) split_and_keep(std::move(part));
    draft_.recount();
  }

 private:
  double usual_count(WorkerIndex owner) const {
    const double owned = std::max(draft_.workers[owner].owned, draft_.mean_owned / 2);
    return std::max(owned / kSlicesPerServer, kMinSliceCount);
  }

  bool may_tidy(const DraftSlice& slice) const { return may_tidy_[slice.owner] && !slice.lent && !slice.in_transit; }

  // One part for each run of bins with one owner. The largest that stays with the slice's owner keeps its identity.
  void break_up(DraftSlice slice) {
    size_t largest = SIZE_MAX;
    for (size_t c = slice.begin; c < slice.end;) {
      DraftSlice part{.begin = c, .owner = draft_.bins[c].assignee, .fresh = true};
      for (; c < slice.end && draft_.bins[c].assignee == part.owner; ++c) part.count += draft_.bins[c].count;
      part.end = c;
      if (part.owner == slice.owner && (largest == SIZE_MAX || part.count > parts_[largest].count))
        largest = parts_.size();
      parts_.push_back(part);
    }
    if (largest == SIZE_MAX) return;
    slice.begin = parts_[largest].begin;
    slice.end = parts_[largest].end;
    slice.count = parts_[largest].count;
    parts_[largest] = std::move(slice);
  }

  // Joins each pair of neighbours with one owner for which `should_join` holds.
  template <class Rule>
  void join_where(Rule should_join) {
    std::vector<DraftSlice> joined;
    for (DraftSlice& part : parts_) {
      if (joined.empty() || joined.back().owner != part.owner || !should_join(joined.back(), part)) {
        joined.push_back(std::move(part));
        continue;
      }
      DraftSlice& kept = joined.back();
      const size_t begin = kept.begin;
      const size_t end = part.end;
      const double count = kept.count + part.count;
      if (std::pair(!part.fresh, part.count) > std::pair(!kept.fresh, kept.count)) kept = std::move(part);
      kept.begin = begin;
      kept.end = end;
      kept.count = count;
    }
    parts_ = std::move(joined);
  }

  void attach_fresh() {
    join_where([](const DraftSlice& a, const DraftSlice& b) { return a.fresh && b.fresh; });
    join_where([&](const DraftSlice& a, const DraftSlice& b) {
      return a.fresh != b.fresh && a.count + b.count <= kGrownSize * usual_count(a.owner);
    });
  }

  void merge_small() {
    join_where([&](const DraftSlice& a, const DraftSlice& b) {
      if (a.in_transit || b.in_transit) return false;
      const double smaller = std::min(a.count, b.count);
      if (smaller < 1) return true;
      const double usual = usual_count(a.owner);
      if (!may_tidy(a) || !may_tidy(b)) return false;
      if (smaller > kSliverSize * usual || a.count + b.count > kMergedSize * usual) return false;
      may_tidy_[a.owner] = false;
      return true;
    });
  }

  // A fresh slice is divided evenly. An oversized one gives up one piece a step, since that piece has to move.
  void split_and_keep(DraftSlice slice) {
    const double size = slice.count / usual_count(slice.owner);
    const bool is_unwieldy =
        !slice.in_transit &&
        slice.count > kUnwieldySize * std::max(draft_.mean_owned / kSlicesPerServer, kMinSliceCount);
    const bool oversized = !slice.fresh && size > kSplitSize && (may_tidy(slice) || is_unwieldy);
    if (oversized) may_tidy_[slice.owner] = false;
    const double pieces = slice.fresh ? std::max(1.0, std::round(size)) : oversized ? 2 : 1;
    const double piece_count = oversized ? slice.count - slice.count / size : slice.count / pieces;
    const size_t end = slice.end;
    double count = 0;
    double made = 1;
    for (size_t c = slice.begin; c < end && made < pieces; count += draft_.bins[c++].count) {
      if (c == slice.begin || count + draft_.bins[c].count / 2 < made * piece_count) continue;
      slice.end = c;
      keep(std::exchange(slice, {.begin = c, .end = end, .owner = slice.owner, .lent = slice.lent, .fresh = true}));
      ++made;
    }
    keep(std::move(slice));
  }

  void keep(DraftSlice slice) {
    if (slice.fresh) slice.id = ids_.next();
    draft_.slices.push_back(std::move(slice));
  }

  Draft& draft_;
  SliceIds& ids_;
  std::vector<DraftSlice> parts_;
  std::vector<bool> may_tidy_;  // For each worker, whether it may still split or merge a slice in this step.
};

}  // namespace

void reslice(Draft& draft, SliceIds& ids, Tidying tidying) { Slicer(draft, ids, tidying).run(); }

}  // namespace driftwell::balance
