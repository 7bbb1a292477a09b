#include "balance/partition/hot_bins.h"

#include <queue>

#include "balance/partition/cuts.h"

namespace driftwell::balance {

void deal_hot_bins(Draft& draft) {
  double total = 0;
  double speed = 0;
  for (const Worker& worker : draft.workers) {
    total += worker.hot_work;
    speed += worker.may_own() ? worker.speed : 0;
  }
  if (total < 1) return;
  const double even_s = time_to_do(total, [&](double time_s) {
    double room = 0;
    for (const Worker& worker : draft.workers) {
      if (worker.may_own()) room += std::max(0.0, time_s - worker.finish_s()) * worker.speed;
    }
    return room;
  });
  const double level_s = (1 + kDealOverfill) * std::max(even_s, (draft.ideal_s() - total / speed) * (1 + kMinDeal));

  // The work that each server has time for, which is negative if it is late.
  std::vector<double> room;
  std::vector<bool> late;
  for (const Worker& worker : draft.workers) {
    room.push_back((level_s - worker.finish_s(worker.hot_work)) * worker.speed);
    late.push_back(-room.back() > (kDealLateness * level_s + kNegligibleS) * worker.speed);
  }
  std::vector<DraftBin*> released;  // Against the direction of the curve.
  for (auto bin = draft.bins.rbegin(); bin != draft.bins.rend(); ++bin) {
    if (!bin->hot || !late[bin->assignee] || room[bin->assignee] + bin->work / 2 >= 0) continue;
    room[bin->assignee] += bin->work;
    released.push_back(&*bin);
  }

  std::priority_queue<std::pair<double, WorkerIndex>> takers;
  for (WorkerIndex i = 0; i < draft.workers.size(); ++i) {
    if (draft.workers[i].may_own() && draft.workers[i].has_room_for(0)) takers.emplace(room[i], i);
  }
  while (!released.empty() && !takers.empty()) {
    const WorkerIndex taker = takers.top().second;
    takers.pop();
    do {
      room[taker] -= released.back()->work;
      draft.assign(*released.back(), taker);
      released.pop_back();
    } while (!released.empty() && released.back()->work / 2 < room[taker]);
    takers.emplace(room[taker], taker);
  }
}

}  // namespace driftwell::balance
