#include "balance/shifts.h"

#include <cmath>

namespace driftwell::balance {
namespace {

// The particles that a server may send and receive in one step, as shares of those that it owns. Moving a particle
// costs about as much as a step of it, so a step may lose about what six steps will gain.
constexpr double kBudgetForImbalance = 6;
constexpr double kLeastBudget = 0.06;
constexpr double kLeastBudgetIfHot = 0.2;  // A moving hot spot leaves a trail of scattered cells, which must not grow.
constexpr double kMostBudget = 0.8;

// Neighbouring cells with one owner and one home.
struct Run {
  size_t begin = 0;
  size_t end = 0;
  WorkerIndex from = kNobody;
  WorkerIndex to = kNobody;
  double count = 0;
  double work = 0;
};

std::vector<Run> runs_away_from_home(const std::vector<DraftCell>& cells) {
  std::vector<Run> runs;
  for (size_t c = 0; c < cells.size(); ++c) {
    const DraftCell& cell = cells[c];
    if (cell.home == kNobody || cell.home == cell.owner) continue;
    if (runs.empty() || runs.back().end != c || runs.back().from != cell.owner || runs.back().to != cell.home) {
      runs.push_back({c, c, cell.owner, cell.home});
    }
    ++runs.back().end;
    runs.back().count += cell.count;
    runs.back().work += cell.work;
  }
  return runs;
}

// The share of the step that would be saved if every run were home.
double imbalance(const Draft& draft, const std::vector<Run>& runs) {
  std::vector<double> change = draft.hot_work();
  for (double& work : change) work = -work;
  const auto latest_s = [&] {
    double latest = 0;
    for (size_t i = 0; i < change.size(); ++i) {
      if (draft.workers[i].may_own()) latest = std::max(latest, draft.workers[i].finish_s(change[i]));
    }
    return latest;
  };
  const double now_s = latest_s();
  for (const Run& run : runs) {
    const Worker& from = draft.workers[run.from];
    if (from.owned > from.most_owned) return 1;
    change[run.from] -= run.work;
    change[run.to] += run.work;
  }
  return (now_s - latest_s()) / draft.ideal_s();
}

double hot_share(const std::vector<DraftCell>& cells) {
  double hot = 0;
  double all = 0;
  for (const DraftCell& cell : cells) {
    hot += cell.hot ? cell.work : 0;
    all += cell.work;
  }
  return hot > 0 ? hot / all : 0;
}

double affordable_fraction(const Draft& draft, const std::vector<Run>& runs) {
  std::vector<double> sent(draft.workers.size());
  std::vector<double> received(draft.workers.size());
  for (const Run& run : runs) {
    sent[run.from] += run.count;
    received[run.to] += run.count;
  }
  // The dealing of hot cells makes up for as much imbalance as they are of the work.
  const double hot = hot_share(draft.cells);
  const double least = hot > 0 ? kLeastBudgetIfHot : kLeastBudget;
  const double budget = std::clamp(kBudgetForImbalance * (imbalance(draft, runs) - hot), least, kMostBudget);
  double fraction = 1;
  for (size_t i = 0; i < draft.workers.size(); ++i) {
    const double owned = draft.workers[i].owned;
    const double allowed = budget * std::max({owned, owned + received[i] - sent[i], draft.mean_owned});
    if (sent[i] + received[i] > allowed) fraction = std::min(fraction, allowed / (sent[i] + received[i]));
  }
  return fraction;
}

// Moves about `work`, from the end of the run that touches its new owner if one does. Returns what was moved.
double shift(Draft& draft, const Run& run, double work, bool at_least_one) {
  const auto owned_by = [&](size_t c, WorkerIndex owner) {
    return c < draft.cells.size() && draft.cells[c].owner == owner;
  };
  const bool joins_left = owned_by(run.begin - 1, run.to);
  const bool from_right = !joins_left && (owned_by(run.end, run.to) || owned_by(run.begin - 1, run.from));
  double moved = 0;
  for (size_t i = 0; i < run.end - run.begin; ++i) {
    DraftCell& cell = draft.cells[from_right ? run.end - 1 - i : run.begin + i];
    if (moved + cell.work / 2 > work && !(at_least_one && moved == 0)) break;
    draft.move_cell(cell, run.to);
    moved += cell.work;
  }
  return moved;
}

}  // namespace

void shift_home(Draft& draft) {
  const std::vector<Run> runs = runs_away_from_home(draft.cells);
  if (runs.empty()) return;
  const double fraction = affordable_fraction(draft, runs);
  const Run& largest = *std::max_element(runs.begin(), runs.end(), [](auto& a, auto& b) { return a.work < b.work; });
  // Cells are whole, so each server's rounding errors are carried from one run to the next.
  std::vector<double> excess(draft.workers.size());
  for (const Run& run : runs) {
    const bool whole = fraction == 1 || !draft.workers[run.from].may_own();
    const double due = whole ? run.work : fraction * run.work;
    const double wanted = whole ? HUGE_VAL : std::max(0.0, due + (excess[run.from] - excess[run.to]) / 2);
    const double error = shift(draft, run, wanted, &run == &largest) - due;
    excess[run.from] -= error;
    excess[run.to] += error;
  }
}

}  // namespace driftwell::balance
