#include "run/hot_slices.h"

#include <malloc.h>

#include <algorithm>
#include <span>
#include <utility>

#include "base/errors.h"
#include "dynamics/replay.h"
#include "dynamics/substeps.h"
#include "run/params.h"
#include "store/base_record.h"
#include "store/seal.h"

namespace driftwell {
namespace {

// Returns false if a record is bad, and `state` is then spoilt.
bool follow(const Physics& physics, std::span<const SliceRecord> route, SliceState& state) try {
  std::vector<ByteView> changes;
  for (const SliceRecord& record : route) {
    state.info = record.info;
    if (!record.parent) {
      read_base_payload(*record.payload, state);
      if (!fits_its_seal(record)) return false;
      continue;
    }
    for (const ByteView change : split_changes(physics, {record.payload.get(), 1})) changes.push_back(change);
    if (changes.size() < kMaxLagOfHotSlices && &record != &route.back()) continue;
    apply_changes(physics, changes, state.particles, state.last_kicks);
    changes.clear();
  }
  return true;
} catch (const DataError&) {
  return false;
}

// A server's heap otherwise keeps all that is freed, and the step's large arrays may not fit in the gaps.
void return_free_memory() { ::malloc_trim(0); }

}  // namespace

uint64_t HotSlices::Entry::bytes() const {
  uint64_t total = state ? state->particles.size() * kHotBytesPerParticle : 0;
  for (const auto& [version, record] : records) total += record.payload->size();
  return total;
}

std::optional<std::vector<SliceRecord>> HotSlices::Entry::route_to(const Version& version) const {
  std::vector<SliceRecord> route;
  for (Version at = version; !state || state->info.version != at;) {
    const auto found = records.find(at);
    if (found == records.end()) return std::nullopt;
    const SliceRecord& record = route.emplace_back(found->second);
    if (!record.parent) break;
    if (record.parent->step >= at.step) return std::nullopt;
    at = *record.parent;
  }
  std::ranges::reverse(route);
  return route;
}

void HotSlices::add(const SliceRecord& record) {
  if (store_.holds(record.info.slice, record.info.version)) return;  // The store will ignore it too.
  const std::lock_guard lock(mutex_);
  if (bytes_ + record.payload->size() > room_) {
    was_short_ = true;
    return;
  }
  bytes_ += record.payload->size();
  arrived_.push_back(record);
}

uint64_t HotSlices::bytes() const {
  const std::lock_guard lock(mutex_);
  return bytes_;
}

bool HotSlices::is_hot(SliceId slice) const {
  const std::lock_guard lock(mutex_);
  return hot_.contains(slice);
}

// Files the records that have arrived, counts the bytes anew, and drops what does not fit.
void HotSlices::settle() {
  std::unique_lock lock(mutex_);
  for (const SliceRecord& record : std::exchange(arrived_, {})) {
    entries_[record.info.slice].records.try_emplace(record.info.version, record);
  }
  std::erase_if(entries_, [](const auto& each) { return !each.second.state && each.second.records.empty(); });
  room_ = std::min(most_room_, claim_.room());
  bytes_ = 0;
  for (const auto& [slice, entry] : entries_) bytes_ += entry.bytes();
  bool has_dropped_particles = false;
  for (; bytes_ > room_; entries_.erase(entries_.begin())) {
    const Entry& dropped = entries_.begin()->second;
    bytes_ -= dropped.bytes();
    has_dropped_particles |= dropped.state.has_value();
    was_short_ = true;
  }
  hot_.clear();
  const auto is_base = [](const auto& each) { return !each.second.parent; };
  for (const auto& [slice, entry] : entries_) {
    if (entry.state || std::ranges::any_of(entry.records, is_base)) hot_.insert(slice);
  }
  claim_.set(bytes_);
  lock.unlock();
  if (has_dropped_particles) return_free_memory();
}

void HotSlices::set_room(uint64_t bytes) {
  most_room_ = bytes;
  settle();
}

void HotSlices::clear() {
  entries_.clear();
  no_reading_before_ = {};
  std::unique_lock lock(mutex_);
  arrived_.clear();
  hot_.clear();
  was_short_ = false;
  const uint64_t freed = std::exchange(bytes_, 0);
  lock.unlock();
  claim_.set(0);
  if (freed > 0) return_free_memory();
}

bool HotSlices::has_room_for(uint64_t particles) const {
  const std::lock_guard lock(mutex_);
  return static_cast<double>(bytes_ + particles * kHotBytesPerParticle) <
         kShareOfRoomToAdmit * static_cast<double>(room_);
}

void HotSlices::put(SliceState state) {
  if (!has_room_for(state.particles.size())) return;
  Entry& entry = entries_[state.info.slice];
  entry.sum_of_kicks = checksum(state.last_kicks);
  entry.state = std::move(state);
  settle();
}

// Returns whether the slice is hot.
bool HotSlices::advance(const Physics& physics, Entry& entry, const SliceInfo& target, uint64_t& particles_done) {
  const std::optional<std::vector<SliceRecord>> route = entry.route_to(target.version);
  if (route && !entry.state && has_room_for(target.tally.count)) {
    entry.state.emplace();
    const std::lock_guard lock(mutex_);
    bytes_ += target.tally.count * kHotBytesPerParticle;
  }
  if (!route || !entry.state || !follow(physics, *route, *entry.state)) {
    entry.state.reset();
    return false;
  }
  if (!route->empty()) entry.sum_of_kicks = checksum(entry.state->last_kicks);
  particles_done += route->size() * physics.substeps * target.tally.count;
  return true;
}

HotSlices::Warmed HotSlices::warm(const Physics& physics, const Goal& goal) {
  settle();
  std::unique_lock lock(mutex_);
  // By then every slice has had a new base, from which it becomes hot for nothing.
  if (std::exchange(was_short_, false)) no_reading_before_ = goal.committed.step + store_.options().compaction_steps;
  lock.unlock();

  Warmed warmed;
  std::set<SliceId> put_off;
  uint64_t particles_done = 0;
  for (const SliceInfo& target : store_.slices(goal.committed)) {
    if (!goal.wanted.contains(target.slice) || target.slice == goal.being_read) continue;
    if (particles_done >= kParticlesOfAWarmingJob) {
      put_off.insert(target.slice);
    } else if (!advance(physics, entries_[target.slice], target, particles_done) && has_room_for(target.tally.count) &&
               goal.committed.step >= no_reading_before_) {
      warmed.to_read = target.slice;
    }
  }
  warmed.more = !put_off.empty();

  for (auto& [slice, entry] : entries_) {
    if (put_off.contains(slice) || slice == goal.being_read) continue;
    if (!goal.wanted.contains(slice)) entry.state.reset();
    std::erase_if(entry.records, [&](const auto& each) {
      return each.first.run != goal.committed.run || each.first.step <= goal.committed.step;
    });
  }
  settle();
  return warmed;
}

std::optional<SliceState> HotSlices::get(const Physics& physics, SliceId slice, const Version& version, Use use) {
  settle();
  Entry& entry = entries_[slice];
  const std::optional<std::vector<SliceRecord>> route = entry.route_to(version);
  const std::vector<SliceInfo> held = store_.slices(version);
  const auto info = std::ranges::find(held, slice, &SliceInfo::slice);
  if (info == held.end() || !route) return std::nullopt;

  SliceState state;
  if (entry.state) state = use == Use::take ? std::move(*entry.state) : SliceState(*entry.state);
  // The digest covers the last kicks only once a change has been decoded with them.
  const bool are_kicks_right = !route->empty() || checksum(state.last_kicks) == entry.sum_of_kicks;
  const bool is_right = are_kicks_right && follow(physics, *route, state) && tally(state.particles) == info->tally;
  if (use == Use::take || !is_right) entries_.erase(slice);
  settle();
  if (!is_right) return std::nullopt;
  state.info = *info;
  return state;
}

}  // namespace driftwell
