#include "balance/shifts.h"

namespace driftwell::balance {
namespace {

// The particles that a server may send and receive in one step, as a share of those that the mean server owns.
constexpr double kMendedShare = 0.15;

}  // namespace

void shift_home(Draft& draft) {
  std::vector<DraftCell>& cells = draft.cells;
  std::vector<double> moved(draft.workers.size());
  for (size_t begin = 0, end = 0; begin < cells.size(); begin = end) {
    const WorkerIndex from = cells[begin].owner;
    const WorkerIndex to = cells[begin].home;
    double count = 0;
    for (; end < cells.size() && cells[end].owner == from && cells[end].home == to; ++end) count += cells[end].count;
    if (to == kNobody || to == from) continue;

    const auto has_time = [&](WorkerIndex worker) {
      return moved[worker] == 0 || moved[worker] + count <= kMendedShare * draft.mean_owned;
    };
    const Worker& owner = draft.workers[from];
    const bool urgent = !owner.may_own() || owner.owned > owner.most_owned;
    if (!urgent && !(has_time(from) && has_time(to))) continue;
    for (size_t c = begin; c < end; ++c) draft.move_cell(cells[c], to);
    moved[from] += count;
    moved[to] += count;
  }
}

}  // namespace driftwell::balance
