#include "balance/seats.h"

#include <map>

#include "balance/keys.h"
#include "balance/shifts.h"

namespace driftwell::balance {
namespace {

// A pause of 10 s or a restart, at a step a second, with time to rejoin.
constexpr int kTimeoutSteps = 24;
// One slice too many makes 1.125 and two make 1.25. Anything worse is not worth waiting out.
constexpr double kBearableImbalance = 1.35;

constexpr double kDutiesGain = 0.05;

constexpr double kLargeMove = 0.1;  // Of all particles.
constexpr int kLongestCalm = 1000000;

bool is_bearable(const Draft& draft) {
  const double limit_s = kBearableImbalance * draft.ideal_s();
  return std::all_of(draft.workers.begin(), draft.workers.end(), [&](const Worker& worker) {
    return worker.work == 0 || (worker.finish_s() <= limit_s && worker.owned <= worker.most_owned);
  });
}

double typical_duties_per_speed(const Draft& draft) {
  double duties = 0;
  double speed = 0;
  for (const Worker& worker : draft.workers) {
    duties += worker.duties();
    speed += worker.may_own() ? worker.speed : 0;
  }
  return duties / speed;
}

}  // namespace

Seats::Seats(const Plan& plan, const Draft& draft) {
  std::map<ServerId, std::pair<size_t, Key>> longest;
  for (size_t begin = 0, end = 0; begin < plan.slices.size(); begin = end) {
    const SlicePlan& first = plan.slices[begin];
    while (end < plan.slices.size() && plan.slices[end].owner == first.owner) ++end;
    if (end - begin > longest[first.owner].first) longest[first.owner] = {end - begin, first.from};
  }
  for (const auto& [server, run] : longest) seats_.push_back({server, run.second});
  std::sort(seats_.begin(), seats_.end(), [](const Seat& a, const Seat& b) { return a.from < b.from; });
  if (!seats_.empty()) seats_.front().from = Key{};
  group_by_lab(draft);
}

// The seats stay, and the servers change places. An absent server, whose lab is unknown, goes with its neighbour.
void Seats::group_by_lab(const Draft& draft) {
  std::vector<std::vector<ServerId>> groups(1);
  std::map<uint32_t, size_t> group_of_lab;
  size_t group = 0;
  for (const Seat& seat : seats_) {
    if (const WorkerIndex worker = draft.find(seat.server); worker != kNobody) {
      group = group_of_lab.try_emplace(draft.workers[worker].lab, group_of_lab.size()).first->second;
      groups.resize(group_of_lab.size());
    }
    groups[group].push_back(seat.server);
  }
  auto seat = seats_.begin();
  for (const std::vector<ServerId>& servers : groups) {
    for (const ServerId server : servers) (seat++)->server = server;
  }
}

void Seats::mark_as_guess() { calm_steps_ = kLongestCalm; }

std::vector<Key> Seats::starts() const {
  std::vector<Key> keys;
  for (const Seat& seat : seats_) keys.push_back(seat.from);
  return keys;
}

std::vector<WorkerIndex> Seats::order(const Draft& draft) const {
  std::vector<WorkerIndex> workers;
  for (const Seat& seat : seats_) workers.push_back(draft.find(seat.server));
  std::erase(workers, kNobody);
  return workers;
}

std::vector<size_t> Seats::bounds(const Draft& draft) const {
  std::vector<size_t> result;
  size_t cell = 0;
  for (const Seat& seat : seats_) {
    while (cell < draft.cells.size() && draft.cells[cell].from < seat.from) ++cell;
    result.push_back(cell);
  }
  result.push_back(draft.cells.size());
  return result;
}

WorkerIndex Seats::occupant(const Seat& seat, const Draft& draft) {
  const WorkerIndex worker = draft.find(seat.server);
  return worker != kNobody && draft.workers[worker].may_own() ? worker : kNobody;
}

// One slow step may be a false alarm, so a server that falters is waited for too, unless others cannot wait.
bool Seats::is_kept(const Seat& seat, const Draft& draft) const {
  if (seat.steps_absent > 0) return seat.steps_absent <= kTimeoutSteps;
  const WorkerIndex worker = occupant(seat, draft);
  return bearable_ && worker != kNobody && draft.workers[worker].faltering();
}

bool Seats::update_members(const Draft& draft) {
  bearable_ = is_bearable(draft);
  const int impatience = bearable_ ? 0 : kTimeoutSteps;
  const std::vector<size_t> first_cells = bounds(draft);
  std::vector<bool> seated(draft.workers.size());
  std::vector<Seat> remaining;
  bool vacancies = false;
  for (size_t i = 0; i < seats_.size(); ++i) {
    Seat& seat = seats_[i];
    const bool absent = draft.find(seat.server) == kNobody;
    seat.steps_absent = absent ? std::clamp(seat.steps_absent, impatience, kTimeoutSteps) + 1 : 0;
    const WorkerIndex worker = occupant(seat, draft);
    const auto is_occupied = [](const DraftCell& cell) { return !cell.hot && cell.count > 0; };
    const DraftCell* cells = draft.cells.data();
    if (worker != kNobody) seated[worker] = true;
    if (worker != kNobody || std::any_of(cells + first_cells[i], cells + first_cells[i + 1], is_occupied)) {
      remaining.push_back(seat);
    }
    vacancies = vacancies || worker == kNobody;
  }
  seats_ = std::move(remaining);
  if (!seats_.empty()) seats_.front().from = Key{};

  std::vector<WorkerIndex> newcomers;
  for (WorkerIndex worker = 0; worker < draft.workers.size(); ++worker) {
    if (!seated[worker] && draft.workers[worker].may_own()) newcomers.push_back(worker);
  }
  seat_newcomers(draft, newcomers);
  return vacancies || !newcomers.empty();
}

// Each gets an empty seat just before the most loaded one of its lab, or else at the start of the curve.
void Seats::seat_newcomers(const Draft& draft, const std::vector<WorkerIndex>& newcomers) {
  if (newcomers.empty()) return;
  struct Place {
    uint32_t lab;
    double load_s;
  };
  std::vector<Place> places;
  const std::vector<size_t> first_cells = bounds(draft);
  for (size_t i = 0; i < seats_.size(); ++i) {
    const WorkerIndex worker = occupant(seats_[i], draft);
    double work = 0;
    for (size_t c = first_cells[i]; c < first_cells[i + 1]; ++c) work += draft.cells[c].work;
    // A vacant seat is of no lab.
    places.push_back(worker == kNobody ? Place{draft.labs, 0}
                                       : Place{draft.workers[worker].lab, work / draft.workers[worker].speed});
  }
  for (const WorkerIndex newcomer : newcomers) {
    const Worker& worker = draft.workers[newcomer];
    const auto need = [&](const Place& place) { return place.lab == worker.lab ? place.load_s : -1; };
    const auto host = std::max_element(places.begin(), places.end(),
                                       [&](const Place& a, const Place& b) { return need(a) < need(b); });
    const bool has_host = host != places.end() && host->lab == worker.lab;
    const auto seat = seats_.begin() + (host - places.begin());
    seats_.insert(seat, {worker.id, has_host ? seat->from : Key{}});
    if (has_host) host->load_s /= 2;
    places.insert(host, {worker.lab, has_host ? host->load_s : 0});
  }
}

std::vector<Claimant> Seats::claimants(const Draft& draft) {
  const double duties_per_speed = typical_duties_per_speed(draft);
  std::vector<Claimant> result(seats_.size());
  for (size_t i = 0; i < seats_.size(); ++i) {
    Seat& seat = seats_[i];
    if (occupant(seat, draft) == kNobody) continue;
    const Worker& worker = draft.workers[draft.find(seat.server)];
    const double typical = duties_per_speed * worker.speed;
    seat.duties += kDutiesGain * std::min(worker.duties() / typical - seat.duties, seat.duties);
    result[i] = {&worker, seat.duties * typical};
  }
  return result;
}

bool Seats::resize(Draft& draft) {
  // A large move is expensive, and the next step will show how slow they really are.
  const auto falters = [](const Worker& worker) { return worker.faltering(); };
  hesitated_ = !hesitated_ && !bearable_ && std::any_of(draft.workers.begin(), draft.workers.end(), falters);
  if (hesitated_) return false;

  const Sums sums(draft.cells);
  const std::vector<Claimant> all = claimants(draft);
  const std::vector<size_t> before = bounds(draft);
  std::vector<size_t> after = before;
  int strides = 1;
  // The seats between two that are kept settle it among themselves.
  for (size_t begin = 0, end = 0; begin < seats_.size(); begin = ++end) {
    while (end < seats_.size() && !is_kept(seats_[end], draft)) ++end;
    const std::vector<Claimant> row(all.data() + begin, all.data() + end);
    if (std::none_of(row.begin(), row.end(), [](const Claimant& claimant) { return claimant.worker; })) continue;
    const Setting setting{calm_steps_, static_cast<double>(seats_.size() - row.size())};
    const Partition moved = repartition(sums, row, {&before[begin], &before[end] + 1}, setting);
    std::copy(moved.bounds.begin(), moved.bounds.end(), &after[begin]);
    strides = std::max(strides, moved.strides);
  }
  calm_steps_ = std::min(calm_steps_ + 1, kLongestCalm);
  if (after == before) return false;

  double moved = 0;
  for (size_t i = 0; i < seats_.size(); ++i) {
    seats_[i].from = after[i] < draft.cells.size() ? draft.cells[after[i]].from : kLastKey;
    const WorkerIndex worker = occupant(seats_[i], draft);
    for (size_t c = after[i]; c < after[i + 1] && worker != kNobody; ++c) {
      DraftCell& cell = draft.cells[c];
      if (c >= before[i] && c < before[i + 1]) continue;
      moved += cell.count;
      if (strides > 1) continue;
      if (!cell.hot && !cell.rescued) draft.move_cell(cell, worker);
      cell.home = kNobody;
    }
  }
  if (strides > 1) strides_left_ = strides;
  if (moved > kLargeMove * sums.count.back()) calm_steps_ = 0;
  return true;
}

void Seats::stride(Draft& draft) {
  mark_homes(draft);
  shift_share_home(draft, 1.0 / strides_left_);
  --strides_left_;
}

void Seats::mark_homes(Draft& draft) const {
  const std::vector<size_t> first_cells = bounds(draft);
  for (size_t i = 0; i < seats_.size(); ++i) {
    WorkerIndex home = occupant(seats_[i], draft);
    if (home != kNobody && draft.workers[home].faltering()) home = kNobody;
    for (size_t c = first_cells[i]; c < first_cells[i + 1]; ++c) {
      DraftCell& cell = draft.cells[c];
      cell.home = cell.hot || cell.rescued ? kNobody : home;
      if (!cell.hot && cell.home == kNobody) draft.workers[cell.owner].stands_in = true;
    }
  }
  if (under_way()) return;
  // One that stands in for another may have passed on slices of its own to make room.
  for (DraftCell& cell : draft.cells) {
    if (cell.home != kNobody && cell.home != cell.owner && draft.workers[cell.home].stands_in) cell.home = kNobody;
  }
}

}  // namespace driftwell::balance
