#include "query/slice_cache.h"

namespace driftwell {
namespace {

constexpr std::chrono::seconds kKeptUnused(30);
constexpr uint64_t kBytesPerParticle = 80;  // The columns, and the aids to searching.
constexpr size_t kMostVersions = 4;         // Of one slice.
constexpr size_t kCheapToCopy = 20000;      // Particles.

}  // namespace

SliceCache::SliceCache(const ViewWatch& watch, Store& store, uint64_t most_bytes)
    : watch_(watch), store_(store), most_bytes_(most_bytes) {}

std::shared_ptr<const CachedSlice> SliceCache::get(const Physics& physics, SliceId slice, const Version& version,
                                                   bool lasting) {
  const Name name{slice, version};
  std::unique_lock lock(mutex_);
  loaded_.wait(lock, [&] { return entries_.contains(name) || !loading_.contains(slice); });
  if (entries_.contains(name)) return lend(name, lasting);
  if (!store_.holds(slice, version)) throw DataError("slice {} is not held", slice);

  loading_.insert(slice);
  std::shared_ptr<CachedSlice> loaded;
  std::exception_ptr failure;
  try {
    std::optional<SliceState> start = take_start(name, lock);
    loaded = std::make_shared<CachedSlice>(store_.load(physics, slice, version, std::move(start)));
  } catch (...) {
    failure = std::current_exception();
  }
  if (!lock) lock.lock();
  loading_.erase(slice);
  loaded_.notify_all();
  if (failure) std::rethrow_exception(failure);
  entries_[name].slice = std::move(loaded);
  auto lent = lend(name, lasting);
  make_room(slice);
  return lent;
}

// The entry stays while it has readers. They give it back under the lock, so it is then safe to use up.
std::shared_ptr<const CachedSlice> SliceCache::lend(const Name& name, bool lasting) {
  Entry& entry = entries_.at(name);
  entry.used = watch_.now();
  entry.lasting |= lasting;
  ++entry.readers;
  return {entry.slice.get(), [this, &entry](const CachedSlice*) {
            const std::lock_guard lock(mutex_);
            --entry.readers;
          }};
}

// Returns with `lock` released.
std::optional<SliceState> SliceCache::take_start(const Name& name, std::unique_lock<std::mutex>& lock) {
  auto before = entries_.lower_bound({name.first, Version{name.second.run, name.second.step}});
  if (before == entries_.begin() || (--before)->first < Name{name.first, Version{name.second.run}}) {
    lock.unlock();
    return std::nullopt;
  }
  const std::shared_ptr<CachedSlice> slice = before->second.slice;
  const bool use_up =
      before->second.readers == 0 && !before->second.lasting && slice->particles().size() > kCheapToCopy;
  if (use_up) entries_.erase(before);
  lock.unlock();
  if (use_up) return std::move(slice->state_);
  return slice->state_;
}

void SliceCache::make_room(SliceId newcomer) {
  while (true) {
    uint64_t bytes = 0;
    size_t versions = 0;
    for (const auto& [name, entry] : entries_) {
      bytes += entry.slice->particles().size() * kBytesPerParticle;
      versions += name.first == newcomer ? 1 : 0;
    }
    auto victim = entries_.end();
    for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
      const bool excess = versions > kMostVersions ? entry->first.first == newcomer : bytes > most_bytes_;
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
