#include "balance/shifts.h"

namespace driftwell::balance {
namespace {

// The particles that a server may send and receive in one step, as a share of those that the mean server owns.
constexpr double kMendedShare = 0.15;

// Neighbouring cells with one owner, which all belong to one other server.
struct Stray {
  size_t begin = 0;
  size_t end = 0;
  WorkerIndex from = kNobody;
  WorkerIndex to = kNobody;
  double count = 0;
};

std::vector<Stray> strays_in(const std::vector<DraftCell>& cells) {
  std::vector<Stray> strays;
  for (size_t end = 0; end < cells.size();) {
    Stray run{.begin = end, .from = cells[end].owner, .to = cells[end].home};
    for (; end < cells.size() && cells[end].owner == run.from && cells[end].home == run.to; ++end) {
      run.count += cells[end].count;
    }
    run.end = end;
    if (run.to != kNobody && run.to != run.from) strays.push_back(run);
  }
  return strays;
}

bool is_urgent(const Worker& owner) { return !owner.may_own() || owner.owned > owner.most_owned; }

// Whether the receiver's new stretch stays in one piece if it grows from the end of this run, and not from its start.
bool goes_from_the_end(const std::vector<DraftCell>& cells, const Stray& stray) {
  if (stray.begin > 0 && cells[stray.begin - 1].owner == stray.to) return false;
  return stray.end < cells.size() && cells[stray.end].home == stray.to;
}

}  // namespace

void shift_home(Draft& draft) {
  std::vector<double> moved(draft.workers.size());
  for (const Stray& stray : strays_in(draft.cells)) {
    const auto has_time = [&](WorkerIndex worker) {
      return moved[worker] == 0 || moved[worker] + stray.count <= kMendedShare * draft.mean_owned;
    };
    if (!is_urgent(draft.workers[stray.from]) && !(has_time(stray.from) && has_time(stray.to))) continue;
    for (size_t c = stray.begin; c < stray.end; ++c) draft.move_cell(draft.cells[c], stray.to);
    moved[stray.from] += stray.count;
    moved[stray.to] += stray.count;
  }
}

void shift_share_home(Draft& draft, double share) {
  for (const Stray& stray : strays_in(draft.cells)) {
    const bool backward = goes_from_the_end(draft.cells, stray);
    const bool whole = share >= 1 || !draft.workers[stray.from].may_own();
    double left = share * stray.count;
    for (size_t i = 0; i < stray.end - stray.begin; ++i) {
      DraftCell& cell = draft.cells[backward ? stray.end - 1 - i : stray.begin + i];
      if (!whole && cell.count / 2 > left) break;
      left -= cell.count;
      draft.move_cell(cell, stray.to);
    }
  }
}

}  // namespace driftwell::balance
