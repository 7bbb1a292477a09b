#include "balance/slicing.h"

#include <cmath>
#include <utility>

namespace driftwell::balance {
namespace {

// Each slice costs a record on two disks in every step, which is not worth it for fewer than a few buckets.
constexpr double kMinCount = 16384;

// Sizes, over the usual. A slice stops growing well before it would be split, so splits are rare: they move particles
// that would not have moved otherwise.
constexpr double kSliverSize = 0.25;
constexpr double kMergedSize = 1.25;
constexpr double kGrownSize = 1.5;
constexpr double kSplitSize = 2.25;
constexpr double kTooManySlices = 1.5;
constexpr double kTidiedSize = 0.25;  // A server stops splitting and merging for the step once it has moved this much.

class Slicer {
 public:
  Slicer(Draft& draft, SliceIds& ids) : draft_(draft), ids_(ids), tidied_(draft.workers.size()) {}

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
    return std::max(owned / kSlicesPerServer, kMinCount);
  }

  bool may_tidy(WorkerIndex owner) const { return tidied_[owner] < kTidiedSize * usual_count(owner); }

  // One part for each run of cells with one owner. The largest that stays with the slice's owner keeps its identity.
  void break_up(DraftSlice slice) {
    size_t store_worker = SIZE_MAX;
    for (size_t c = slice.begin; c < slice.end;) {
      DraftSlice part{.begin = c, .owner = draft_.cells[c].owner, .fresh = true};
      for (; c < slice.end && draft_.cells[c].owner == part.owner; ++c) part.count += draft_.cells[c].count;
      part.end = c;
      if (part.owner == slice.owner && (store_worker == SIZE_MAX || part.count > parts_[store_worker].count))
        store_worker = parts_.size();
      parts_.push_back(part);
    }
    if (store_worker == SIZE_MAX) return;
    slice.begin = parts_[store_worker].begin;
    slice.end = parts_[store_worker].end;
    slice.count = parts_[store_worker].count;
    parts_[store_worker] = std::move(slice);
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
    std::vector<double> counts(draft_.workers.size());
    for (const DraftSlice& part : parts_) ++counts[part.owner];
    join_where([&](const DraftSlice& a, const DraftSlice& b) {
      if (a.heir != kNobody || b.heir != kNobody) return false;
      const double smaller = std::min(a.count, b.count);
      if (smaller < 1) return true;
      const double usual = usual_count(a.owner);
      const bool crowded = counts[a.owner] > kTooManySlices * std::ceil(draft_.workers[a.owner].owned / usual);
      if (!may_tidy(a.owner) || a.count + b.count > kMergedSize * usual) return false;
      if (!crowded && smaller > kSliverSize * usual) return false;
      tidied_[a.owner] += smaller;
      return true;
    });
  }

  // A fresh slice is divided evenly. An oversized one gives up one piece a step, since that piece has to move.
  void split_and_keep(DraftSlice slice) {
    const double size = slice.count / usual_count(slice.owner);
    // One that is about to lose cells to another seat will shrink by itself.
    const bool settled =
        draft_.cells[slice.begin].home == slice.owner && draft_.cells[slice.end - 1].home == slice.owner;
    const bool oversized = !slice.fresh && size > kSplitSize && settled && may_tidy(slice.owner);
    if (oversized) tidied_[slice.owner] += slice.count / size;
    const double pieces = slice.fresh ? std::max(1.0, std::round(size)) : oversized ? 2 : 1;
    const double piece_count = oversized ? slice.count - slice.count / size : slice.count / pieces;
    const size_t end = slice.end;
    double count = 0;
    double made = 1;
    for (size_t c = slice.begin; c < end && made < pieces; count += draft_.cells[c++].count) {
      if (c == slice.begin || count + draft_.cells[c].count / 2 < made * piece_count) continue;
      slice.end = c;
      keep(std::exchange(slice, {.begin = c, .end = end, .owner = slice.owner, .fresh = true}));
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
  std::vector<double> tidied_;  // For each worker, the particles moved by splits and merges.
};

}  // namespace

size_t slices_for(double count) {
  return static_cast<size_t>(std::clamp<double>(count / kMinCount, 1, kSlicesPerServer));
}

void reslice(Draft& draft, SliceIds& ids) { Slicer(draft, ids).run(); }

}  // namespace driftwell::balance
