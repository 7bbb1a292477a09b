#include "balance/hand_offs.h"

#include <cmath>
#include <numeric>

#include "balance/work.h"

namespace driftwell::balance {
namespace {

constexpr double kTolerance = 0.025;  // Of a step, on top of the doubt about a server's speed.
constexpr double kLeastPiece = 0.04;  // Of a step, for a piece that makes a new stretch.
constexpr double kMovedShare = 0.3;   // Of the mean server's particles, sent or received in one step.
constexpr size_t kMostStretches = 3;

struct Stretch {
  size_t begin;
  size_t end;
  WorkerIndex owner;
};

}  // namespace

void hand_off(Draft& draft) {
  std::vector<Stretch> stretches;
  std::vector<size_t> counts(draft.workers.size());
  for (size_t c = 0; c < draft.cells.size(); ++c) {
    const WorkerIndex owner = draft.cells[c].owner;
    if (stretches.empty() || stretches.back().owner != owner) {
      stretches.push_back({c, c, owner});
      ++counts[owner];
    }
    ++stretches.back().end;
  }
  for (WorkerIndex i = 0; i < counts.size(); ++i) {
    if (counts[i] == 0) stretches.push_back({draft.cells.size(), draft.cells.size(), i});
  }

  const double ideal_s = draft.ideal_s();
  const std::vector<double> hot = draft.hot_work();
  const double cold_s = ideal_s * (1 - std::accumulate(hot.begin(), hot.end(), 0.0) /
                                           std::accumulate(draft.workers.begin(), draft.workers.end(), 1.0,
                                                           [](double sum, const Worker& w) { return sum + w.work; }));
  const auto lateness = [&](WorkerIndex i) { return draft.workers[i].finish_s(-hot[i]) / cold_s - 1; };
  std::vector<size_t> order(stretches.size());
  std::iota(order.begin(), order.end(), 0);
  // The latest first, and of its stretches the shortest, which may then vanish.
  const auto rank = [&](size_t s) {
    return std::pair(-lateness(stretches[s].owner), stretches[s].end - stretches[s].begin);
  };
  std::stable_sort(order.begin(), order.end(), [&](size_t a, size_t b) { return rank(a) < rank(b); });

  std::vector<double> moved(draft.workers.size());
  const auto has_time = [&](WorkerIndex i) { return moved[i] < kMovedShare * draft.mean_owned; };
  for (const size_t s : order) {
    Stretch& stretch = stretches[s];
    const WorkerIndex giver = stretch.owner;
    const auto must_give = [&] { return !draft.workers[giver].may_own() || (lateness(giver) > 0 && has_time(giver)); };
    if (draft.workers[giver].may_own() && lateness(giver) < kTolerance + draft.workers[giver].doubt) continue;
    for (size_t far = 2; far < 2 * stretches.size() && must_give() && stretch.begin < stretch.end; ++far) {
      const bool left = far % 2 == 0;
      const size_t other = left ? s - far / 2 : s + far / 2;
      if (other >= stretches.size()) continue;
      const WorkerIndex taker = stretches[other].owner;
      const bool touches = far / 2 == 1;
      if (!draft.workers[taker].may_own() || draft.workers[taker].faltering() || !has_time(taker)) continue;
      if (!touches && (counts[taker] >= kMostStretches || lateness(taker) > -kLeastPiece)) continue;
      if (!touches && lateness(giver) < kLeastPiece && draft.workers[giver].may_own()) break;
      counts[taker] += touches ? 0 : 1;
      while (stretch.begin < stretch.end && must_give() && has_time(taker) && lateness(taker) < 0) {
        DraftCell& cell = draft.cells[left ? stretch.begin++ : --stretch.end];
        if (cell.hot || cell.rescued) continue;
        draft.move_cell(cell, taker);
        moved[giver] += cell.count;
        moved[taker] += cell.count;
      }
    }
  }
  for (DraftCell& cell : draft.cells) cell.home = cell.owner;
}

}  // namespace driftwell::balance
