#include "query/holder/slice_cache.h"

#include <algorithm>

namespace driftwell {
namespace {

constexpr std::chrono::seconds kKeptUnused(30);
constexpr std::chrono::seconds kInDemandFor(8);
constexpr uint64_t kBytesPerParticle = 80;  // The columns, and the aids to searching.
constexpr int kMaxVersions = 4;             // Of one slice.
constexpr size_t kCheapToCopy = 20000;      // Particles.

}  // namespace

SliceCache::SliceCache(const ViewWatch& watch, Store& store, uint64_t most_bytes)
    : watch_(watch), store_(store), most_bytes_(most_bytes) {}

std::shared_ptr<const CachedSlice> SliceCache::get(const Physics& physics, SliceId slice, const Version& version,
                                                   Use use) {
  const Name name{slice, version};
  std::unique_lock lock(mutex_);
  loaded_.wait(lock, [&] { return entries_.contains(name) || !loading_.contains(slice); });
  if (entries_.contains(name)) return lend(name, use);
  if (!store_.holds(slice, version)) throw DataError("slice {} is not held", slice);

  loading_.insert(slice);
  std::shared_ptr<CachedSlice> loaded;
  std::exception_ptr failure;
  try {
    std::optional<SliceState> start = take_start(name, use, lock);
    loaded = std::make_shared<CachedSlice>(store_.load(physics, slice, version, std::move(start)));
  } catch (...) {
    failure = std::current_exception();
  }
  if (!lock) lock.lock();
  loading_.erase(slice);
  loaded_.notify_all();
  if (failure) std::rethrow_exception(failure);
  entries_[name].slice = std::move(loaded);
  auto lent = lend(name, use);
  make_room(slice);
  return lent;
}

// The entry stays while it has readers. They give it back under the lock, so it is then safe to use up.
std::shared_ptr<const CachedSlice> SliceCache::lend(const Name& name, Use use) {
  Entry& entry = entries_.at(name);
  if (use != Use::ahead || entry.use == Use::ahead) entry.used = watch_.now();
  entry.use = std::max(entry.use, use);
  ++entry.readers;
  return {entry.slice.get(), [this, &entry](const CachedSlice*) {
            const std::lock_guard lock(mutex_);
            --entry.readers;
          }};
}

bool SliceCache::is_in_demand(SliceId slice) {
  const std::lock_guard lock(mutex_);
  return std::any_of(entries_.begin(), entries_.end(), [&](const auto& named) {
    return named.first.first == slice && named.second.use != Use::ahead &&
           watch_.now() < named.second.used + kInDemandFor;
  });
}

void SliceCache::prepare(const Physics& physics, SliceId slice, const Version& version) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<const CachedSlice> current;
  if (const auto before = predecessor({slice, version}); before != entries_.end()) {
    current = lend(before->first, Use::ahead);
    const Version newer = before->first.second;
    std::erase_if(entries_, [&](const auto& named) {
      return named.first.first == slice && named.first.second < newer && named.second.use != Use::lasting &&
             named.second.readers == 0;
    });
  }
  const bool has_room = bytes_held() + (current ? current->particles().size() * kBytesPerParticle : 0) <= most_bytes_;
  lock.unlock();
  if (!has_room) return;
  const auto next = get(physics, slice, version, Use::ahead);
  if (current) next->make_aids_like(*current);
}

// The same slice at the nearest earlier step, or the end.
SliceCache::Entries::iterator SliceCache::predecessor(const Name& name) {
  const auto after = entries_.lower_bound({name.first, Version{name.second.run, name.second.step}});
  return after == entries_.lower_bound({name.first, Version{name.second.run}}) ? entries_.end() : std::prev(after);
}

uint64_t SliceCache::bytes_held() const {
  uint64_t bytes = 0;
  for (const auto& [name, entry] : entries_) bytes += entry.slice->particles().size() * kBytesPerParticle;
  return bytes;
}

// Returns with `lock` released.
std::optional<SliceState> SliceCache::take_start(const Name& name, Use use, std::unique_lock<std::mutex>& lock) {
  const auto before = predecessor(name);
  if (before == entries_.end()) {
    lock.unlock();
    return std::nullopt;
  }
  const std::shared_ptr<CachedSlice> slice = before->second.slice;
  // Only the next latest step supersedes one.
  const bool use_up = use == Use::passing && before->second.use != Use::lasting && before->second.readers == 0 &&
                      slice->particles().size() > kCheapToCopy;
  if (use_up) entries_.erase(before);
  lock.unlock();
  if (use_up) return std::move(slice->state_);
  return slice->state_;
}

void SliceCache::make_room(SliceId newcomer) {
  while (true) {
    const uint64_t bytes = bytes_held();
    const auto versions = std::count_if(entries_.begin(), entries_.end(),
                                        [&](const auto& named) { return named.first.first == newcomer; });
    auto victim = entries_.end();
    for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
      const bool excess = versions > kMaxVersions ? entry->first.first == newcomer : bytes > most_bytes_;
      if (!excess || entry->second.readers > 0) continue;
      if (victim == entries_.end() || entry->second.used < victim->second.used) victim = entry;
    }
    if (victim == entries_.end()) return;
    entries_.erase(victim);
  }
}

bool SliceCache::sweep() {
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_, [&](const auto& named) {
    return named.second.readers == 0 && watch_.now() > named.second.used + kKeptUnused;
  });
  return !entries_.empty();
}

}  // namespace driftwell
