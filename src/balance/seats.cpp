#include "balance/seats.h"

#include <map>

#include "balance/partition.h"

namespace driftwell::balance {
namespace {

// A pause of 10 s or a restart, at a step a second, with time to rejoin.
constexpr int kPatienceSteps = 24;
// One slice too many makes 1.125 and two make 1.25. Anything worse is not worth waiting out.
constexpr double kBearableImbalance = 1.35;

constexpr double kDutiesGain = 0.05;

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

bool Seats::update_members(const Draft& draft) {
  std::vector<bool> seated(draft.workers.size());
  const std::vector<WorkerIndex> present = order(draft);
  for (const WorkerIndex worker : present) seated[worker] = true;
  std::vector<WorkerIndex> newcomers;
  for (WorkerIndex worker = 0; worker < draft.workers.size(); ++worker) {
    if (!seated[worker] && draft.workers[worker].may_own()) newcomers.push_back(worker);
  }

  const bool vacancies = present.size() < seats_.size();
  if (vacancies && steps_waited_ < kPatienceSteps && is_bearable(draft)) {
    ++steps_waited_;
    return false;
  }
  steps_waited_ = 0;
  const size_t unseated = std::erase_if(seats_, [&](const Seat& seat) {
    const WorkerIndex worker = draft.find(seat.server);
    return worker == kNobody || !draft.workers[worker].may_own();
  });
  if (!seats_.empty()) seats_.front().from = Key{};
  seat_newcomers(draft, newcomers);
  return unseated > 0 || !newcomers.empty();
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
    const Worker& worker = draft.workers[draft.find(seats_[i].server)];
    double work = 0;
    for (size_t c = first_cells[i]; c < first_cells[i + 1]; ++c) work += draft.cells[c].work;
    places.push_back({worker.lab, work / worker.speed});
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

bool Seats::resize(const Draft& draft) {
  if (steps_waited_ > 0) return false;
  const double duties_per_speed = typical_duties_per_speed(draft);
  std::vector<Claimant> claimants;
  for (Seat& seat : seats_) {
    const Worker& worker = draft.workers[draft.find(seat.server)];
    const double typical = duties_per_speed * worker.speed;
    seat.duties += kDutiesGain * std::min(worker.duties() / typical - seat.duties, seat.duties);
    claimants.push_back({&worker, seat.duties * typical});
  }
  const std::vector<size_t> first_cells = repartition(draft, claimants, bounds(draft));
  for (size_t i = 0; i < seats_.size(); ++i) seats_[i].from = draft.cells[first_cells[i]].from;
  return true;
}

void Seats::mark_homes(Draft& draft) const {
  const std::vector<size_t> first_cells = bounds(draft);
  for (size_t i = 0; i < seats_.size(); ++i) {
    WorkerIndex home = draft.find(seats_[i].server);
    if (home != kNobody && (!draft.workers[home].may_own() || draft.workers[home].faltering())) home = kNobody;
    for (size_t c = first_cells[i]; c < first_cells[i + 1]; ++c) {
      draft.cells[c].home = draft.cells[c].hot ? kNobody : home;
    }
  }
}

}  // namespace driftwell::balance
