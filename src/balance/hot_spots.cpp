#include "balance/hot_spots.h"

#include <cmath>
#include <numeric>
#include <queue>

#include "balance/partition.h"
#include "balance/work.h"

namespace driftwell::balance {
namespace {

// Work a particle, over the usual. Ordinary clustering makes up to 2, and stays with the seats.
constexpr double kHotDensity = 5;
constexpr double kStillHotDensity = 3.5;
constexpr double kMinHotWork = 0.5;    // Of one server's share.
constexpr double kBridgedGap = 0.125;  // Of a stretch's particles.
constexpr int kSmoothedSteps = 6;

// As shares of a step. Small deals would give more servers more peers, and gain little.
constexpr double kMinDeal = 0.06;
constexpr double kOverfill = 0.02;  // Lets the first takers use up the cells, so that small gaps stay unfilled.
constexpr double kLateness = 0.04;  // Tolerated before a server gives hot cells away.

// The lower quartile, by particles, so that it holds even if half of them are hot.
double usual_density(const std::vector<Cell>& cells) {
  constexpr size_t kSamples = 256;
  double total = 0;
  for (const Cell& cell : cells) total += cell.count;
  std::vector<double> densities;
  double count = 0;
  for (const Cell& cell : cells) {
    count += cell.count;
    while (count * kSamples > total * static_cast<double>(densities.size()))
      densities.push_back(cell.work / cell.count);
  }
  if (densities.empty()) return 0;
  std::sort(densities.begin(), densities.end());
  return densities[densities.size() / 4];
}

double overlap(double begin, double end, double other_begin, double other_end) {
  return std::max(0.0, std::min(end, other_end) - std::max(begin, other_begin));
}

// The hot cells that their owners have no time for, along the curve. `change` gets the work that each is rid of.
std::vector<DraftCell*> release_excess(Draft& draft, double level_s, std::vector<double>& change) {
  std::vector<DraftCell*> released;
  std::vector<bool> late(draft.workers.size());
  for (size_t i = 0; i < late.size(); ++i)
    late[i] = draft.workers[i].finish_s() > level_s * (1 + kLateness) + kNegligibleS;
  for (auto cell = draft.cells.rbegin(); cell != draft.cells.rend(); ++cell) {
    if (!cell->hot) continue;
    const Worker& owner = draft.workers[cell->owner];
    if (owner.may_own() && (!late[cell->owner] || owner.finish_s(change[cell->owner] - cell->work / 2) <= level_s))
      continue;
    change[cell->owner] -= cell->work;
    released.push_back(&*cell);
  }
  std::reverse(released.begin(), released.end());
  return released;
}

}  // namespace

std::vector<HotSpots::Stretch> HotSpots::find_stretches(const std::vector<Cell>& cells, size_t servers) const {
  const double threshold = usual_density_ * (stretches_.empty() ? kHotDensity : kStillHotDensity);
  std::vector<Stretch> found;
  std::vector<double> works;
  double place = 0;
  double share = 0;
  for (const Cell& cell : cells) {
    share += cell.work / static_cast<double>(servers);
    const double begin = place;
    place += cell.count;
    if (cell.count == 0 || cell.work <= threshold * cell.count) continue;
    const Stretch* last = found.empty() ? nullptr : &found.back();
    if (!last || begin - last->end.place > kBridgedGap * (last->end.place - last->begin.place)) {
      found.push_back({.begin = {begin}});
      works.push_back(0);
    }
    found.back().end.place = place;
    works.back() += cell.work;
    found.back().density = works.back() / (place - found.back().begin.place);
  }
  std::erase_if(found, [&](const Stretch& stretch) {
    return stretch.density * (stretch.end.place - stretch.begin.place) < kMinHotWork * share;
  });
  return found;
}

void HotSpots::observe(const std::vector<Cell>& cells, size_t servers) {
  usual_density_ = usual_density(cells);
  std::vector<Stretch> found = find_stretches(cells, servers);
  for (Stretch& stretch : found) {
    const double width = stretch.end.place - stretch.begin.place;
    const auto old = std::find_if(stretches_.begin(), stretches_.end(), [&](const Stretch& other) {
      const double common = overlap(stretch.begin.place, stretch.end.place, other.begin.place, other.end.place);
      return common > std::max(width, other.end.place - other.begin.place) / 3;
    });
    if (old == stretches_.end()) continue;
    stretch.age = std::min(old->age + 1, kSmoothedSteps);
    for (Edge Stretch::*side : {&Stretch::begin, &Stretch::end}) {
      const Edge& before = (*old).*side;
      Edge& edge = stretch.*side;
      edge.velocity = before.velocity + (edge.place - before.place - before.velocity) / stretch.age;
    }
  }
  stretches_ = std::move(found);
}

void HotSpots::predict(Draft& draft, double steps) const {
  for (const Stretch& stretch : stretches_) {
    const double begin = stretch.begin.place + steps * stretch.begin.velocity;
    const double end = stretch.end.place + steps * stretch.end.velocity;
    double place = 0;
    for (DraftCell& cell : draft.cells) {
      const double cell_begin = place;
      place += cell.count;
      const double was_hot = overlap(cell_begin, place, stretch.begin.place, stretch.end.place);
      const double will_be_hot = overlap(cell_begin, place, begin, end);
      if (will_be_hot > 0 || (cell.count == 0 && place > begin && place < end)) cell.hot = true;
      const double least = std::min(cell.work, cell.count * usual_density_);
      if (will_be_hot < was_hot) cell.work = least + (cell.work - least) * will_be_hot / was_hot;
      if (will_be_hot > was_hot) cell.work += (will_be_hot - was_hot) * (stretch.density - usual_density_);
    }
  }
  if (!stretches_.empty()) draft.recount();
}

void deal_hot_cells(Draft& draft) {
  const std::vector<double> hot_work = draft.hot_work();
  const double total = std::accumulate(hot_work.begin(), hot_work.end(), 0.0);
  if (total == 0) return;
  const auto has_room = [](const Worker& worker) { return worker.may_own() && worker.owned < worker.most_owned; };
  double speed = 0;
  for (const Worker& worker : draft.workers) speed += worker.may_own() ? worker.speed_now : 0;
  const double even_s = level_s(total, [&](double time_s) {
    double room = 0;
    for (size_t i = 0; i < hot_work.size(); ++i) {
      const Worker& worker = draft.workers[i];
      if (worker.may_own()) room += std::max(0.0, time_s - worker.finish_s(-hot_work[i])) * worker.speed_now;
    }
    return room;
  });
  const double level = (1 + kOverfill) * std::max(even_s, (draft.ideal_s() - total / speed) * (1 + kMinDeal));

  std::vector<double> change(draft.workers.size());
  const std::vector<DraftCell*> released = release_excess(draft, level, change);
  std::priority_queue<std::pair<double, WorkerIndex>> takers;
  const auto room = [&](WorkerIndex i) {
    return (level - draft.workers[i].finish_s(change[i])) * draft.workers[i].speed_now;
  };
  for (WorkerIndex i = 0; i < draft.workers.size(); ++i) {
    if (has_room(draft.workers[i])) takers.emplace(room(i), i);
  }
  for (size_t next = 0; next < released.size() && !takers.empty();) {
    const WorkerIndex taker = takers.top().second;
    takers.pop();
    do {
      DraftCell& cell = *released[next++];
      change[cell.owner] += cell.work;
      draft.move_cell(cell, taker);
    } while (next < released.size() && released[next]->work / 2 < room(taker));
    takers.emplace(room(taker), taker);
  }
}

}  // namespace driftwell::balance
