#include "query/slice_cache.h"

#include <algorithm>
#include <bit>

namespace driftwell {
namespace {

constexpr std::chrono::seconds kKeptUnused(30);
constexpr uint64_t kBytesPerParticle = 80;  // The columns, and the table of IDs.
constexpr size_t kMostVersions = 4;         // Of one slice.
constexpr size_t kCheapToCopy = 20000;      // Particles.

// An open-addressing table of IDs. A slot is 0, or a particle's index plus one under as many bits of its ID's hash as
// are left, so that looking for an absent ID, which is by far the usual case, reads the table alone.
struct TableShape {
  explicit TableShape(size_t particles)
      : slots(2 * particles + 1), index_mask(static_cast<uint32_t>(std::bit_ceil(particles + 1) - 1)) {}

  size_t home(uint64_t hash) const { return static_cast<size_t>(static_cast<__uint128_t>(hash) * slots >> 64); }
  size_t after(size_t slot) const { return slot + 1 == slots ? 0 : slot + 1; }
  uint32_t tag(uint64_t hash) const { return static_cast<uint32_t>(hash) & ~index_mask; }

  size_t slots;
  uint32_t index_mask;
};

// Not the hash of the subsample alone, or a list of sampled IDs would crowd into one end of the table.
uint64_t table_hash(uint64_t id) { return std::rotl(scatter_id(id), 32); }

std::vector<uint32_t> make_table(const std::vector<uint64_t>& ids) {
  constexpr size_t kLookAhead = 16;
  const TableShape shape(ids.size());
  std::vector<uint32_t> table(shape.slots);
  for (size_t index = 0; index < ids.size(); ++index) {
    if (index + kLookAhead < ids.size()) __builtin_prefetch(&table[shape.home(table_hash(ids[index + kLookAhead]))]);
    const uint64_t hash = table_hash(ids[index]);
    size_t slot = shape.home(hash);
    while (table[slot] != 0) slot = shape.after(slot);
    table[slot] = shape.tag(hash) | static_cast<uint32_t>(index + 1);
  }
  return table;
}

}  // namespace

std::vector<uint32_t> CachedSlice::find(std::span<const uint64_t> ids) const {
  std::call_once(indexed_, [&] { table_ = make_table(particles().id); });
  const TableShape shape(particles().size());
  for (const uint64_t id : ids) __builtin_prefetch(&table_[shape.home(table_hash(id))]);
  std::vector<uint32_t> found;
  for (const uint64_t id : ids) {
    const uint64_t hash = table_hash(id);
    for (size_t slot = shape.home(hash); table_[slot] != 0; slot = shape.after(slot)) {
      const uint32_t index = (table_[slot] & shape.index_mask) - 1;
      if ((table_[slot] & ~shape.index_mask) == shape.tag(hash) && particles().id[index] == id) found.push_back(index);
    }
  }
  return found;
}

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
