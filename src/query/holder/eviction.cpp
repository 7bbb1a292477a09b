#include "query/holder/eviction.h"

#include <spdlog/spdlog.h>

#include "query/params.h"

namespace driftwell {
namespace {

constexpr uint64_t kSortedParticleBytes = 38;  // With the table of IDs and the sample.

}  // namespace

Eviction::Eviction(SliceCache& cache, Store& store, const Physics& physics, const SliceKey& key, uint64_t particles,
                   bool is_pinned, bool spares_disk)
    : cache_(cache), store_(store), key_(key), spares_disk_(spares_disk) {
  const SliceCache::Shortage shortage = cache_.make_room(particles * kSortedParticleBytes);
  has_room_ = !shortage.remains;
  for (const SliceKey& old : shortage.leaving) add(old, physics);
  if (!has_room_ && is_pinned) add(key_, physics);
}

void Eviction::add(const SliceKey& key, const Physics& physics) {
  if (cache_.is_busy(key.slice) || (!spares_disk_ && store_.can_afford_base(key.slice, key.version))) {
    return leaving_.push_back({.key = key, .slice = cache_.find(key)});
  }
  const std::vector<StoredRecord> records = store_.records_of(key.slice, key.version);
  const bool will_be_followed = records.size() > 1 && key.version.run == key_.version.run &&
                                records.back().info.tally.count >= query_params::kMinParticlesToFollow;
  if (!will_be_followed) return cache_.end_reservation(key);
  const SliceKey base{records.front().info.version, key.slice};
  std::shared_ptr<IndexedLog> log = cache_.find_log(base);
  if (!log) log = std::make_shared<IndexedLog>(store_, physics, key.slice);
  leaving_.push_back({.key = key, .base = base, .log = std::move(log)});
}

void Eviction::run(const std::shared_ptr<ServedSlice>& built) {
  for (Leaving& leaving : leaving_) {
    try {
      if (leaving.log) {
        leaving.log->prepare(leaving.key.version);
      } else {
        (leaving.slice ? leaving.slice : built)->write(store_);
      }
    } catch (const Error& error) {
      // The next query about it rebuilds the slice, which tells the store of any damage.
      spdlog::debug("slice {} of step {} leaves the memory unprepared: {}", leaving.key.slice,
                    leaving.key.version.step.value, error.what());
      leaving.log.reset();
    }
  }
}

void Eviction::finish(const std::shared_ptr<ServedSlice>& built) {
  for (const Leaving& leaving : leaving_) cache_.end_reservation(leaving.key);
  for (const Leaving& leaving : leaving_) {
    if (leaving.log) cache_.put_log(leaving.base, leaving.log);
  }
  has_room_ && !built->is_in_store() ? cache_.reserve(key_, built) : cache_.put(key_, built, true);
}

}  // namespace driftwell
