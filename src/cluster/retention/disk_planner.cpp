#include "cluster/retention/disk_planner.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <utility>

#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

bool lacks_headroom(const pb::DiskReport* report) {
  if (!report) return false;
  const double limit = kFullShare * static_cast<double>(report->usable_bytes());
  return static_cast<double>(report->used_bytes()) + kMinHeadroomBytes > limit;
}

// Every slice needs a second machine and a second lab, so no such place can store more than all the others together.
double room_for_two_copies(const std::map<std::string, double>& bytes_of_place) {
  double sum = 0;
  double largest = 0;
  for (const auto& [place, bytes] : bytes_of_place) {
    sum += bytes;
    largest = std::max(largest, bytes);
  }
  return bytes_of_place.size() < 2 ? sum : std::min(sum, 2 * std::max(sum - largest, 1.0));
}

}  // namespace

void DiskPlanner::take(const pb::DiskReport& report) {
  reports_[report.server()] = report;
  uint64_t& most = most_usable_bytes_[report.server()];
  most = std::max(most, report.usable_bytes());
}

void DiskPlanner::set_guests(std::set<ServerId> guests) {
  for (const ServerId before : std::exchange(guests_, std::move(guests))) {
    if (guests_.contains(before)) continue;
    reports_.erase(before);
    most_usable_bytes_.erase(before);
  }
}

// Whether another program has taken most of the space that the server had.
bool DiskPlanner::has_shrunk(ServerId server) const {
  const pb::DiskReport* report = report_of(server);
  return report && report->usable_bytes() < most_usable_bytes_.at(server) / 2;
}

const pb::DiskReport* DiskPlanner::report_of(ServerId server) const {
  const auto found = reports_.find(server);
  return found == reports_.end() ? nullptr : &found->second;
}

double DiskPlanner::used_share(ServerId server) const {
  const pb::DiskReport* report = report_of(server);
  if (!report) return 0;
  return static_cast<double>(report->used_bytes()) / static_cast<double>(std::max<uint64_t>(report->usable_bytes(), 1));
}

bool DiskPlanner::refuses_writes(ServerId server) const {
  const pb::DiskReport* report = report_of(server);
  return report && report->refuses_writes();
}

bool DiskPlanner::is_relieved(ServerId server) const {
  return full_.contains(server) && (!outlook_.full || refuses_writes(server));
}

double DiskPlanner::store_limit_bytes(ServerId server, double step_s) const {
  const pb::DiskReport* report = report_of(server);
  const double speed = report ? report->write_bytes_per_s() : 0;
  // If all disks are slow, moving data between them gains nothing.
  const bool is_slow = speed > 0 && speed < std::min(kSlowDiskBytesPerSecond, median_bytes_per_s_ / kSlowDiskFactor);
  return is_slow ? kSlowDiskBusyShare * speed * step_s : 0;
}

std::vector<ServerId> DiskPlanner::slow_to_sync() const {
  std::vector<ServerId> slow;
  for (const auto& [server, report] : reports_) {
    if (report.sync_s() > kSlowSyncS || is_slow(server)) slow.push_back(server);
  }
  std::ranges::stable_sort(slow, std::greater(), [&](ServerId server) { return reports_.at(server).sync_s(); });
  return slow;
}

void DiskPlanner::review_speeds(const std::map<ServerId, std::string>& machines) {
  std::vector<float> speeds;
  for (const auto& entry : machines) {
    const pb::DiskReport* report = report_of(entry.first);
    if (report && report->write_bytes_per_s() > 0) speeds.push_back(report->write_bytes_per_s());
  }
  const auto middle = speeds.begin() + std::ssize(speeds) / 2;
  std::ranges::nth_element(speeds, middle);
  median_bytes_per_s_ = speeds.empty() ? 0 : *middle;
}

// A disk that another program has filled counts with the size that it had, or it would cost the pool its kept steps.
double DiskPlanner::room_for_two_labs(double typical_bytes) const {
  std::map<std::string, double> usable;
  for (const auto& [server, lab] : labs_) {
    const auto most = most_usable_bytes_.find(server);
    usable[lab] += most == most_usable_bytes_.end() ? typical_bytes : static_cast<double>(most->second);
  }
  return usable.size() < 2 ? HUGE_VAL : room_for_two_copies(usable);
}

double DiskPlanner::excess_bytes(const std::map<ServerId, std::string>& machines) const {
  std::multimap<double, std::string> excesses;
  for (const auto& [server, machine] : machines) {
    const pb::DiskReport* report = report_of(server);
    if (!report) continue;
    const double limit = kCrowdedShare * static_cast<double>(report->usable_bytes());
    excesses.emplace(static_cast<double>(report->used_bytes()) - limit, machine);
  }
  for (const auto& [excess, machine] : excesses) {
    if (machine != excesses.begin()->second) return excess * static_cast<double>(machines.size());
  }
  return 0;
}

double DiskPlanner::share_elsewhere(const std::map<ServerId, std::string>& machines,
                                    const CanDoWithout& can_do_without) const {
  std::set<ServerId> crowded;
  std::map<std::string, double> usable;
  std::map<std::string, double> free;
  for (const auto& [server, machine] : machines) {
    if (full_.contains(server) || used_share(server) > kCrowdedShare) crowded.insert(server);
    const pb::DiskReport* report = report_of(server);
    if (!report) continue;
    const auto bytes = static_cast<double>(report->usable_bytes());
    usable[machine] += bytes;
    free[machine] += full_.contains(server) ? 0 : (kFullShare - used_share(server)) * bytes;
  }
  if (outlook_.full || (!crowded.empty() && !(can_do_without && can_do_without(crowded)))) return 0;
  const double pooled_share = kFullShare - room_for_two_copies(free) / std::max(room_for_two_copies(usable), 1.0);
  return std::max(outlook_.used_share - pooled_share, 0.0);
}

uint64_t DiskPlanner::reachable_bytes(const std::set<ServerId>& servers, const CanDoWithout& can_do_without) const {
  std::vector<std::pair<uint64_t, ServerId>> sizes;
  for (const ServerId server : servers) {
    const pb::DiskReport* report = report_of(server);
    if (report && !guests_.contains(server)) sizes.emplace_back(most_usable_bytes_.at(server), server);
  }
  if (sizes.empty()) return outlook_.usable_bytes;
  std::ranges::sort(sizes);
  const auto may_fill_up = [&](const std::pair<uint64_t, ServerId>& last) {
    std::set<ServerId> full;
    for (const auto& size : sizes) {
      if (size <= last) full.insert(size.second);
    }
    return can_do_without(full);
  };
  return bytes_up_to(std::partition_point(sizes.begin(), sizes.end() - 1, may_fill_up)->first);
}

// The machines and labs without which the pool would still have a majority.
std::vector<std::set<ServerId>> DiskPlanner::bearable_losses() const {
  std::vector<std::set<ServerId>> losses;
  for (const auto* place_of : {&machines_, &labs_}) {
    std::map<std::string_view, std::set<ServerId>> places;
    for (const auto& [server, place] : *place_of) places[place].insert(server);
    for (auto& entry : places) {
      if (2 * entry.second.size() < labs_.size()) losses.push_back(std::move(entry.second));
    }
  }
  return losses;
}

bool DiskPlanner::is_tight(ServerId server) const {
  return used_share(server) > kTightShare || lacks_headroom(report_of(server));
}

// Whether recent steps are about to fill disks that the run needs, or would need after a loss.
bool DiskPlanner::is_a_needed_disk_tight(const CanDoWithout& can_do_without) const {
  std::set<ServerId> tight;
  for (const auto& entry : machines_) {
    if (is_tight(entry.first) && !has_shrunk(entry.first) && !full_.contains(entry.first)) tight.insert(entry.first);
  }
  if (tight.empty()) return false;
  const auto leaves_two_machines = [&](const std::set<ServerId>& lost) {
    std::set<std::string_view> left;
    for (auto at = machines_.begin(); at != machines_.end() && left.size() < 2; ++at) {
      if (!lost.contains(at->first) && !tight.contains(at->first)) left.insert(at->second);
    }
    return left.size() == 2;
  };
  return (can_do_without && !can_do_without(tight)) || !std::ranges::all_of(bearable_losses(), leaves_two_machines);
}

// A disk that is full already is no reserve, so no kept step is given up for its sake.
uint64_t DiskPlanner::bytes_to_outlast_a_loss(double needed_bytes) const {
  std::vector<std::pair<uint64_t, ServerId>> sizes;
  for (const auto& entry : machines_) {
    if (report_of(entry.first) && !full_.contains(entry.first))
      sizes.emplace_back(most_usable_bytes_.at(entry.first), entry.first);
  }
  std::ranges::sort(sizes, std::greater());
  uint64_t level = UINT64_MAX;
  for (const std::set<ServerId>& lost : bearable_losses()) {
    const std::string* first_machine = nullptr;
    uint64_t second_size = 0;
    double for_second_copies = 0;
    for (const auto& [size, server] : sizes) {
      if (lost.contains(server)) continue;
      if (!first_machine) first_machine = &machines_.at(server);
      if (machines_.at(server) == *first_machine) continue;
      second_size = std::max(second_size, size);
      for_second_copies += static_cast<double>(size);
      if (2 * for_second_copies < needed_bytes) continue;
      level = std::min(level, second_size);
      break;
    }
  }
  return bytes_up_to(level);
}

// What the pool has if no disk counts for more than this.
uint64_t DiskPlanner::bytes_up_to(uint64_t level) const {
  double bytes = 0;
  for (const auto& entry : machines_) {
    if (report_of(entry.first)) bytes += static_cast<double>(std::min(most_usable_bytes_.at(entry.first), level));
  }
  return std::min(outlook_.usable_bytes, static_cast<uint64_t>(std::min(bytes * members_per_report_, 1e18)));
}

void DiskPlanner::review(const std::map<ServerId, std::string>& machines, size_t members, Instant now,
                         const CanDoWithout& can_do_without) {
  machines_ = machines;
  review_speeds(machines);
  review_fullness(machines, members, now);
  outlook_.tight = outlook_.tight || is_a_needed_disk_tight(can_do_without);
  outlook_.share_elsewhere = share_elsewhere(machines, can_do_without);
}

void DiskPlanner::review_fullness(const std::map<ServerId, std::string>& machines, size_t members, Instant now) {
  const auto are_many = [&](size_t servers) { return 3 * servers > machines.size(); };
  // A server that was full rests until it is no longer crowded, unless the run cannot do without it.
  std::set<ServerId> was_full = std::exchange(full_, {});
  const auto is_full = [&](ServerId server) {
    return refuses_writes(server) || used_share(server) > (was_full.contains(server) ? kCrowdedShare : kFullShare);
  };
  const auto have_two_machines_room = [&] {
    std::set<std::string> with_room;
    for (const auto& [server, machine] : machines) {
      if (!is_full(server)) with_room.insert(machine);
    }
    return with_room.size() >= 2;
  };
  if (!have_two_machines_room()) was_full.clear();
  std::ranges::copy_if(guests_, std::inserter(full_, full_.end()), is_full);
  std::vector<double> shares;
  std::vector<double> own_shares;
  size_t beyond_full = 0;
  double usable_bytes = 0;
  double used_bytes = 0;
  std::map<std::string, double> usable_of_machine;
  size_t reported = 0;
  size_t tight = 0;
  for (const auto& [server, machine] : machines) {
    const double share = used_share(server);
    shares.push_back(share);
    // A full server gets no new steps, so readers can add nothing to its disk.
    if (!has_shrunk(server) && !is_full(server)) own_shares.push_back(share);
    beyond_full += share > kFullShare || refuses_writes(server);
    if (const pb::DiskReport* report = report_of(server)) {
      usable_bytes += static_cast<double>(report->usable_bytes());
      usable_of_machine[machine] += static_cast<double>(report->usable_bytes());
      used_bytes += static_cast<double>(std::min(report->used_bytes(), report->usable_bytes()));
      ++reported;
    }
    if (is_full(server)) full_.insert(server);
    tight += is_tight(server) ? 1 : 0;
  }
  const double mean_share = used_bytes / std::max(usable_bytes, 1.0);
  const bool is_pool_crowded = mean_share > kCrowdedShare;
  const double in_two_labs = room_for_two_labs(usable_bytes / static_cast<double>(std::max<size_t>(reported, 1)));
  usable_bytes = room_for_two_copies(usable_of_machine);
  double largest = 0;
  for (const auto& entry : usable_of_machine) largest = std::max(largest, entry.second);
  outlook_.share_at_risk = usable_of_machine.size() < 3 ? 0 : std::min(largest / std::max(usable_bytes, 1.0), 0.5);
  // The disks of absent members, and those that have not been reported yet, are probably like the others.
  members_per_report_ =
      static_cast<double>(std::max(members, machines.size())) / static_cast<double>(std::max<size_t>(reported, 1));
  outlook_.usable_bytes = static_cast<uint64_t>(std::min({usable_bytes * members_per_report_, in_two_labs, 1e18}));
  outlook_.servers = static_cast<uint32_t>(reported);
  std::ranges::sort(shares, std::greater());
  outlook_.used_share = shares.empty() ? 0 : shares[shares.size() / 3];
  // One odd disk in a large pool must not cost all readers their steps.
  constexpr size_t kServersForEachOddDisk = 32;
  std::ranges::sort(own_shares, std::greater());
  outlook_.fullest_share = own_shares.empty() ? 0 : own_shares[own_shares.size() / kServersForEachOddDisk];
  outlook_.above_mean = outlook_.used_share - mean_share;
  outlook_.crowded = outlook_.used_share > kCrowdedShare && is_pool_crowded;
  // A few disks that fill up do not cost the whole pool its recent steps. They hand over their work when they are full.
  outlook_.tight = are_many(tight);

  // Full servers hand their work to the others. If they are many, and the pool as a whole is crowded, that would only
  // fill the others too. The run then first waits for evicted steps to be deleted, and after that goes on with whoever
  // has room.
  const bool can_do_without = have_two_machines_room();
  if (!are_many(beyond_full) && (can_do_without || beyond_full == 0)) {
    many_full_since_.reset();
    outlook_.full = false;
    return;
  }
  many_full_since_ = many_full_since_.value_or(now);
  if (!outlook_.full) next_stuck_ = now + 2 * retention_;  // Only the time in which the run has waited counts.
  outlook_.full = !can_do_without || (is_pool_crowded && now - *many_full_since_ < retention_);
  outlook_.tight = outlook_.crowded = true;
  outlook_.used_share = std::max(outlook_.used_share, kFullShare);
  outlook_.excess_bytes = excess_bytes(machines);

  // Another program may take whatever room is freed. It must not cost the run all of its kept steps.
  constexpr double kClearlyLess = 0.98;
  const bool was_in_vain =
      now < last_stuck_ + kRestAfterVainThinning &&
      static_cast<double>(outlook_.usable_bytes) < kClearlyLess * static_cast<double>(usable_when_stuck_);
  if (outlook_.full && now >= next_stuck_ && !was_in_vain) {
    outlook_.stuck = true;
    next_stuck_ = now + 2 * retention_;
    last_stuck_ = now;
    usable_when_stuck_ = outlook_.usable_bytes;
  }
}

DiskOutlook DiskPlanner::take_outlook() {
  const DiskOutlook outlook = outlook_;
  outlook_.stuck = false;
  return outlook;
}

}  // namespace driftwell
