#include "balance/draft.h"

#include <map>
#include <string_view>
#include <tuple>

#include "balance/work.h"

namespace driftwell::balance {
namespace {

constexpr double kCopiedShare = 0.3;  // Of a server's particles, in one step.
constexpr double kMinRoom = 1.1;      // The limits of all servers together, over what they must hold.

std::map<std::string_view, uint32_t> numbered(const WorkerSet& worker_set, std::string ServerTraits::*name) {
  std::map<std::string_view, uint32_t> numbers;
  for (const ServerTraits& server : worker_set.servers) numbers[server.*name];
  uint32_t next = 0;
  for (auto& entry : numbers) entry.second = next++;
  return numbers;
}

double particles_in(uint64_t limit_bytes, double bytes_each) {
  return limit_bytes == 0 ? std::numeric_limits<double>::infinity() : static_cast<double>(limit_bytes) / bytes_each;
}

}  // namespace

double Worker::duties() const { return kStepWork + followed * kBackupWork; }

Draft::Draft(const WorkerSet& worker_set, const std::vector<Rating>& ratings) {
  const auto lab_numbers = numbered(worker_set, &ServerTraits::lab);
  const auto machine_numbers = numbered(worker_set, &ServerTraits::machine);
  labs = static_cast<uint32_t>(lab_numbers.size());
  copies = std::min(std::max(worker_set.copies, 2U), static_cast<uint32_t>(machine_numbers.size()));
  for (size_t i = 0; i < worker_set.servers.size(); ++i) {
    const ServerTraits& server = worker_set.servers[i];
    Worker worker{ratings[i], server.id, lab_numbers.at(server.lab), machine_numbers.at(server.machine)};
    worker.voter = server.voter;
    worker.draining = server.draining;
    worker.most_held = particles_in(server.disk_bytes, kDiskBytesHeld);
    worker.most_owned = std::min(particles_in(server.memory_bytes, kMemoryBytesOwned), worker.most_held / copies);
    workers.push_back(worker);
  }
  std::sort(workers.begin(), workers.end(), [](const Worker& a, const Worker& b) {
    return std::tie(a.lab, a.machine, a.id) < std::tie(b.lab, b.machine, b.id);
  });
  for (WorkerIndex i = 0; i < workers.size(); ++i) indices_[workers[i].id] = i;
  leader = find(worker_set.leader);
  DW_CHECK(leader != kNobody);

  // Somebody has to do the work: first the slow, and failing them those who wish to leave.
  for (bool Worker::*excuse : std::initializer_list<bool Worker::*>{&Worker::benched, &Worker::draining}) {
    if (std::any_of(workers.begin(), workers.end(), [](const Worker& worker) { return worker.may_own(); })) break;
    for (Worker& worker : workers) worker.*excuse = false;
  }
}

void Draft::load(const Plan& plan, const std::vector<Cell>& cost_profile) {
  cells.reserve(cost_profile.size());
  for (size_t i = 0; i < plan.slices.size(); ++i) {
    DraftSlice slice{.id = plan.slices[i].id, .begin = cells.size(), .owner = find(plan.slices[i].owner)};
    DW_CHECK(slice.owner != kNobody);
    const bool is_last = i + 1 == plan.slices.size();
    while (cells.size() < cost_profile.size() &&
           (is_last || cost_profile[cells.size()].from < plan.slices[i + 1].from)) {
      cells.push_back({cost_profile[cells.size()], slice.owner});
    }
    slice.end = cells.size();
    for (const ServerId id : plan.slices[i].backups) {
      const WorkerIndex backup = find(id);
      if (backup == kNobody || shares_machine(slice, backup)) continue;
      slice.backups.push_back(backup);
      introduce(slice.owner, backup);
    }
    slices.push_back(std::move(slice));
  }
  recount();

  double count = 0;
  double owners = 0;
  for (const Worker& worker : workers) {
    count += worker.owned;
    owners += worker.may_own() ? 1 : 0;
  }
  mean_owned = count / owners;
  loosen_limits(count);
}

// If the particles do not fit, every limit is overstepped by the same factor.
void Draft::loosen_limits(double count) {
  double room = 0;
  for (const Worker& worker : workers) room += worker.may_own() ? worker.most_owned : 0;
  const double factor = std::max(1.0, kMinRoom * count / room);
  for (Worker& worker : workers) {
    worker.most_owned *= factor;
    worker.most_held *= factor;
  }
}

void Draft::recount() {
  for (Worker& worker : workers) worker.work = worker.owned = worker.followed = 0;
  for (DraftSlice& slice : slices) {
    slice.count = slice.work = 0;
    for (size_t c = slice.begin; c < slice.end; ++c) {
      slice.count += cells[c].count;
      slice.work += cells[c].work;
    }
    workers[slice.owner].owned += slice.count;
    workers[slice.owner].work += slice.work;
    for (const WorkerIndex backup : slice.backups) workers[backup].followed += slice.count;
  }
}

std::vector<SlicePlan> Draft::slice_plans() const {
  std::vector<SlicePlan> plans;
  plans.reserve(slices.size());
  for (const DraftSlice& slice : slices) {
    plans.push_back({slice.id, cells[slice.begin].from, workers[slice.owner].id});
    for (const WorkerIndex backup : slice.backups) plans.back().backups.push_back(workers[backup].id);
  }
  return plans;
}

WorkerIndex Draft::find(ServerId server) const {
  const auto entry = indices_.find(server);
  return entry == indices_.end() ? kNobody : entry->second;
}

void Draft::swap_owner(DraftSlice& slice, WorkerIndex backup) {
  for (size_t c = slice.begin; c < slice.end; ++c) move_cell(cells[c], backup);
  workers[backup].followed -= slice.count;
  workers[slice.owner].followed += slice.count;
  std::swap(*std::find(slice.backups.begin(), slice.backups.end(), backup), slice.owner);
}

void Draft::add_backup(DraftSlice& slice, WorkerIndex backup) {
  slice.backups.push_back(backup);
  introduce(slice.owner, backup);
  workers[backup].followed += slice.count;
  if (slice.fresh) return;
  workers[backup].copied += slice.count;
  workers[slice.owner].copied += slice.count;
}

void Draft::drop_backup(DraftSlice& slice, WorkerIndex backup) {
  std::erase(slice.backups, backup);
  workers[backup].followed -= slice.count;
}

void Draft::move_cell(DraftCell& cell, WorkerIndex to) {
  workers[cell.owner].work -= cell.work;
  workers[cell.owner].owned -= cell.count;
  cell.owner = to;
  workers[to].work += cell.work;
  workers[to].owned += cell.count;
}

bool Draft::are_partners(WorkerIndex a, WorkerIndex b) const {
  return std::find(workers[a].partners.begin(), workers[a].partners.end(), b) != workers[a].partners.end();
}

void Draft::introduce(WorkerIndex a, WorkerIndex b) {
  if (are_partners(a, b)) return;
  workers[a].partners.push_back(b);
  workers[b].partners.push_back(a);
}

bool Draft::shares_machine(const DraftSlice& slice, WorkerIndex worker, WorkerIndex except) const {
  const auto clashes = [&](WorkerIndex holder) {
    return holder != except && workers[holder].machine == workers[worker].machine;
  };
  return clashes(slice.owner) || std::any_of(slice.backups.begin(), slice.backups.end(), clashes);
}

bool Draft::can_copy(const DraftSlice& slice, WorkerIndex to) const {
  const auto has_time = [&](const Worker& worker) {
    return worker.copied == 0 || worker.copied + slice.count <= kCopiedShare * std::max(worker.owned, mean_owned);
  };
  return has_time(workers[slice.owner]) && has_time(workers[to]);
}

std::vector<double> Draft::hot_work() const {
  std::vector<double> work(workers.size());
  for (const DraftCell& cell : cells) work[cell.owner] += cell.hot ? cell.work : 0;
  return work;
}

double Draft::ideal_s() const {
  double work = 0;
  double speed = 0;
  for (const Worker& worker : workers) {
    work += worker.work + (worker.may_own() ? worker.duties() : 0);
    speed += worker.may_own() ? worker.speed_now : 0;
  }
  return work / speed;
}

}  // namespace driftwell::balance
