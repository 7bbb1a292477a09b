#include "balance/draft.h"

#include <cmath>
#include <map>
#include <string_view>
#include <tuple>

#include "balance/byte_ceiling.h"

namespace driftwell::balance {
namespace {

std::map<std::string_view, uint32_t> numbered(const WorkerSet& worker_set, std::string ServerTraits::*name) {
  std::map<std::string_view, uint32_t> numbers;
  for (const ServerTraits& server : worker_set.servers) numbers[server.*name];
  uint32_t next = 0;
  for (auto& entry : numbers) entry.second = next++;
  return numbers;
}

double particles_in(double limit_bytes, double bytes_each) {
  return limit_bytes > 0 ? std::max(limit_bytes / bytes_each, 1e-3) : HUGE_VAL;
}

// Limits that a large pool only just meets would give every server the same count, whatever its speed. Its stores keep
// shorter logs and fewer steps instead, as if their disks were so many times larger.
double stretch_of_disks(const WorkerSet& worker_set, double particles_held) {
  if (worker_set.servers.size() < kFewestServersForACeiling) return 1;
  double room = 0;
  for (const ServerTraits& server : worker_set.servers)
    room += particles_in(static_cast<double>(server.disk_bytes), kDiskBytesHeld);
  return std::clamp(kRoomOnDisks * particles_held / room, 1.0, kMaxStretchOfDisks);
}

}  // namespace

Draft::Draft(const WorkerSet& worker_set, const std::vector<SpeedEstimate>& speeds, double particles) {
  double room_of_the_fit = 0;
  const auto lab_numbers = numbered(worker_set, &ServerTraits::lab);
  const auto machine_numbers = numbered(worker_set, &ServerTraits::machine);
  labs = static_cast<uint32_t>(lab_numbers.size());
  copies = std::min(std::max(worker_set.copies, 2U), static_cast<uint32_t>(machine_numbers.size()));
  const double stretch = stretch_of_disks(worker_set, particles * copies);
  for (size_t i = 0; i < worker_set.servers.size(); ++i) {
    const ServerTraits& server = worker_set.servers[i];
    Worker worker{speeds[i], server.id, lab_numbers.at(server.lab), machine_numbers.at(server.machine)};
    worker.voter = server.voter;
    worker.draining = server.draining;
    worker.is_guest = server.is_guest;
    if (server.only_backs_up) worker.fitness = Fitness::resting;
    worker.slow_disk = server.store_limit_bytes > 0;
    const double in_memory = particles_in(static_cast<double>(server.memory_bytes), kMemoryBytesOwned);
    if (!worker.draining && worker.fitness == Fitness::fit) room_of_the_fit += in_memory;
    const double disk_bytes = stretch * static_cast<double>(server.disk_bytes);
    worker.max_held =
        std::min(particles_in(disk_bytes, kDiskBytesHeld), particles_in(server.store_limit_bytes, kStoredBytes));
    worker.max_owned = std::min({in_memory, particles_in(disk_bytes, kDiskBytesOwned * copies), worker.max_held});
    const double other_s = std::isnormal(server.other_cpu_s) ? std::max(server.other_cpu_s, 0.0) : 0;
    worker.fixed_work = kStepWork + other_s / std::max(server.threads, 1U) * worker.speed;
    workers.push_back(worker);
  }
  std::sort(workers.begin(), workers.end(), [](const Worker& a, const Worker& b) {
    return std::tie(a.lab, a.machine, a.id) < std::tie(b.lab, b.machine, b.id);
  });
  for (WorkerIndex i = 0; i < workers.size(); ++i) indices_[workers[i].id] = i;
  leader = find(worker_set.leader);
  DW_CHECK(leader != kNobody);

  // Somebody has to do the work: first the slow servers, and failing them those that are leaving. The slow ones are
  // also needed if the others lack the memory.
  if (std::ranges::none_of(workers, &Worker::may_own) || room_of_the_fit < kMinRoom * particles) {
    for (Worker& worker : workers) worker.fitness = Fitness::fit;
  }
  if (std::ranges::none_of(workers, &Worker::may_own)) {
    for (const ServerTraits& server : worker_set.servers) workers[find(server.id)].draining = server.is_distrusted;
  }
  // Even then there has to be a plan, though no step may be computed by it.
  if (std::ranges::none_of(workers, &Worker::may_own)) {
    for (Worker& worker : workers) worker.draining = false;
  }
}

void Draft::load(const Plan& plan, const std::vector<Bin>& profile) {
  bins.reserve(profile.size());
  for (size_t i = 0; i < plan.slices.size(); ++i) {
    DraftSlice slice{.id = plan.slices[i].id, .begin = bins.size(), .owner = find(plan.slices[i].owner)};
    DW_CHECK(slice.owner != kNobody);
    const bool is_last = i + 1 == plan.slices.size();
    while (bins.size() < profile.size() && (is_last || profile[bins.size()].from < plan.slices[i + 1].from)) {
      bins.push_back({profile[bins.size()], slice.owner});
    }
    slice.end = bins.size();
    for (const ServerId id : plan.slices[i].backups) {
      const WorkerIndex backup = find(id);
      if (backup == kNobody || shares_machine(slice, backup)) continue;
      slice.backups.push_back(backup);
      make_partners(slice.owner, backup);
    }
    slices.push_back(std::move(slice));
  }
  recount();

  const auto owners = static_cast<double>(std::ranges::count_if(workers, &Worker::may_own));
  for (const Worker& worker : workers) {
    mean_owned += worker.owned / owners;
    mean_work += worker.work / owners;
  }
  const double ceiling = byte_ceiling(*this);
  for (Worker& worker : workers) worker.max_owned = std::min(worker.max_owned, ceiling);
  loosen_limits(&Worker::max_owned, mean_owned * owners);
  loosen_limits(&Worker::max_held, mean_owned * owners * copies);
}

void Draft::charge_leader() {
  const double leading = kLeaderWorkPerServer * static_cast<double>(workers.size()) * mean_work;
  workers[leader].fixed_work += std::min(leading, kMaxLeaderShare * ideal_s() * workers[leader].speed);
}

// If the particles do not fit, every server's limit is exceeded by the same factor.
void Draft::loosen_limits(double Worker::*limit, double needed) {
  double room = 0;
  for (const Worker& worker : workers) room += worker.may_own() ? worker.*limit : 0;
  for (Worker& worker : workers) worker.*limit *= std::max(1.0, kMinRoom * needed / room);
}

void Draft::count_bin(const DraftBin& bin, double sign) {
  Worker& worker = workers[bin.assignee];
  (bin.hot ? worker.hot_work : worker.work) += sign * bin.work;
  worker.owned += sign * bin.count;
}

void Draft::recount() {
  for (Worker& worker : workers) worker.work = worker.hot_work = worker.owned = worker.backed_up = 0;
  for (DraftSlice& slice : slices) {
    slice.count = slice.work = 0;
    for (size_t b = slice.begin; b < slice.end; ++b) {
      count_bin(bins[b], 1);
      slice.count += bins[b].count;
      slice.work += bins[b].hot ? 0 : bins[b].work;
    }
    for (const WorkerIndex backup : slice.backups) workers[backup].backed_up += slice.count;
  }
}

std::vector<SlicePlan> Draft::slice_plans() const {
  std::vector<SlicePlan> plans;
  plans.reserve(slices.size());
  for (const DraftSlice& slice : slices) {
    plans.push_back({slice.id, bins[slice.begin].from, workers[slice.owner].id});
    for (const WorkerIndex backup : slice.backups) plans.back().backups.push_back(workers[backup].id);
  }
  return plans;
}

void Draft::assign(DraftBin& bin, WorkerIndex to) {
  if (bin.assignee == to) return;
  count_bin(bin, -1);
  bin.assignee = to;
  count_bin(bin, 1);
}

void Draft::assign(const DraftSlice& slice, WorkerIndex to) {
  for (size_t b = slice.begin; b < slice.end; ++b) assign(bins[b], to);
}

void Draft::promote(DraftSlice& slice, WorkerIndex backup) {
  for (size_t b = slice.begin; b < slice.end; ++b) {
    if (bins[b].assignee == slice.owner) assign(bins[b], backup);
  }
  workers[backup].backed_up -= slice.count;
  workers[slice.owner].backed_up += slice.count;
  std::swap(*std::ranges::find(slice.backups, backup), slice.owner);
  slice.in_transit = true;
}

void Draft::add_backup(DraftSlice& slice, WorkerIndex backup) {
  slice.backups.push_back(backup);
  make_partners(slice.owner, backup);
  workers[backup].backed_up += slice.count;
  if (slice.fresh) return;
  if (slice.new_backup == kNobody) slice.new_backup = backup;
  workers[backup].copied += slice.count;
  workers[slice.owner].copied += slice.count;
}

void Draft::drop_backup(DraftSlice& slice, WorkerIndex backup) {
  std::erase(slice.backups, backup);
  workers[backup].backed_up -= slice.count;
}

WorkerIndex Draft::find(ServerId server) const {
  const auto entry = indices_.find(server);
  return entry == indices_.end() ? kNobody : entry->second;
}

bool Draft::are_partners(WorkerIndex a, WorkerIndex b) const { return std::ranges::count(workers[a].partners, b) > 0; }

void Draft::make_partners(WorkerIndex a, WorkerIndex b) {
  if (are_partners(a, b)) return;
  workers[a].partners.push_back(b);
  workers[b].partners.push_back(a);
}

bool Draft::shares_machine(const DraftSlice& slice, WorkerIndex worker, WorkerIndex except) const {
  const auto clashes = [&](WorkerIndex holder) {
    return holder != except && workers[holder].machine == workers[worker].machine;
  };
  return clashes(slice.owner) || std::ranges::any_of(slice.backups, clashes);
}

bool Draft::can_copy(const DraftSlice& slice, WorkerIndex to) const {
  const auto has_time = [&](const Worker& worker) {
    return worker.copied == 0 || worker.copied + slice.count <= kCopyBudget * std::max(worker.owned, mean_owned);
  };
  return has_time(workers[slice.owner]) && has_time(workers[to]);
}

double Draft::ideal_s() const {
  double work = 0;
  double speed = 0;
  for (const Worker& worker : workers) {
    work += worker.work + worker.hot_work + (worker.may_own() ? worker.overhead() : 0);
    speed += worker.may_own() ? worker.speed : 0;
  }
  return work / speed;
}

double Draft::mean_noise() const {
  double noise = 0;
  for (const Worker& worker : workers) noise += worker.noise / static_cast<double>(workers.size());
  return noise;
}

double Draft::sharpness() const {
  return std::sqrt(2 * std::log(static_cast<double>(workers.size()) + 1)) / std::max(mean_noise(), kMinNoise);
}

}  // namespace driftwell::balance
