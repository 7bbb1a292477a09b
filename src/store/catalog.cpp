#include "store/catalog.h"

#include <algorithm>

namespace driftwell {
namespace {

// Reading and unpacking a base costs about as much as applying this many changes, for it has that many more bytes.
constexpr size_t kChangesPerBase = 6;

}  // namespace

bool follows(const Version& child, const Version& parent) {
  return child.run == parent.run && child.step > parent.step && child.step == parent.step + 1;
}

const Catalog::Entry* Catalog::find(SliceId slice, const Version& version) const {
  const auto slices = versions_.find(version);
  if (slices == versions_.end()) return nullptr;
  const auto entry = slices->second.find(slice);
  return entry == slices->second.end() ? nullptr : &entry->second;
}

const Catalog::Entry& Catalog::parent_of(const Entry& entry) const {
  return versions_.at(entry.parent).at(entry.info.slice);
}

std::vector<Catalog::Entry*> Catalog::children_of(const SliceInfo& parent) {
  std::vector<Entry*> children;
  auto next = versions_.lower_bound({parent.version.run, parent.version.step + 1, Epoch{}});
  for (; next != versions_.end() && follows(next->first, parent.version); ++next) {
    const auto child = next->second.find(parent.slice);
    if (child != next->second.end() && child->second.change && child->second.parent == parent.version) {
      children.push_back(&child->second);
    }
  }
  return children;
}

void Catalog::place(std::optional<Location>& slot, const std::optional<Location>& location) {
  if (slot && --payloads_in_.at(slot->file) == 0) payloads_in_.erase(slot->file);
  slot = location;
  if (slot) ++payloads_in_[slot->file];
}

bool Catalog::add(const StoredRecord& record) {
  const SliceInfo& info = record.info;
  if (record.parent && !(follows(info.version, *record.parent) && find(info.slice, *record.parent))) return false;
  Entry& entry = versions_[info.version][info.slice];
  entry.info = info;
  entry.made_here |= record.made_here;
  place(record.parent ? entry.change : entry.base, record.location);
  if (record.parent) {
    entry.parent = *record.parent;
    entry.was_replayed = false;
  }
  return true;
}

void Catalog::note_replayed(const StoredRecord& record) {
  const Entry* entry = find(record.info.slice, record.info.version);
  if (entry == nullptr || entry->change != record.location) return;
  versions_.at(record.info.version).at(record.info.slice).was_replayed = true;
}

void Catalog::erase(SliceId slice, Version version) {
  std::vector<Version> doomed{version};
  while (!doomed.empty()) {
    const auto slices = versions_.find(doomed.back());
    doomed.pop_back();
    Entry& entry = slices->second.at(slice);
    for (Entry* child : children_of(entry.info)) {
      place(child->change, std::nullopt);
      if (!child->base) doomed.push_back(child->info.version);
    }
    place(entry.base, std::nullopt);
    place(entry.change, std::nullopt);
    slices->second.erase(slice);
    if (slices->second.empty()) versions_.erase(slices);
  }
}

bool Catalog::drop(const StoredRecord& record) {
  if (find(record.info.slice, record.info.version) == nullptr) return false;
  Entry& entry = versions_.at(record.info.version).at(record.info.slice);
  std::optional<Location>& slot = record.parent ? entry.change : entry.base;
  if (slot != record.location) return false;
  place(slot, std::nullopt);
  if (!entry.base && !entry.change) erase(record.info.slice, record.info.version);
  return true;
}

void Catalog::erase_unless_needed(SliceId slice, const Version& version) {
  const Entry* entry = find(slice, version);
  if (entry == nullptr) return;
  const auto has_base = [](const Entry* child) { return child->base.has_value(); };
  if (std::ranges::all_of(children_of(entry->info), has_base)) erase(slice, version);
}

void Catalog::prune(const Retention& retention) {
  std::vector<std::pair<SliceId, Version>> expired;
  for (const auto& [version, slices] : versions_) {
    if (retention.holds(version.run, version.step)) continue;
    for (const auto& entry : slices) expired.emplace_back(entry.first, version);
  }
  // Children go first, so that a whole chain goes at once.
  for (auto entry = expired.rbegin(); entry != expired.rend(); ++entry)
    erase_unless_needed(entry->first, entry->second);
}

std::set<uint64_t> Catalog::files_needed_for(const Retention& retention) const {
  std::set<uint64_t> files;
  std::set<std::pair<SliceId, Version>> parents;
  for (auto version = versions_.rbegin(); version != versions_.rend(); ++version) {
    const bool is_held = retention.holds(version->first.run, version->first.step);
    for (const auto& [slice, entry] : version->second) {
      if (parents.erase({slice, version->first}) == 0 && !is_held) continue;
      if (entry.base) files.insert(entry.base->file);
      if (!entry.base) parents.emplace(slice, entry.parent);
      if (entry.change && (!entry.base || retention.holds(entry.parent.run, entry.parent.step))) {
        files.insert(entry.change->file);
      }
    }
  }
  return files;
}

size_t Catalog::depth(const Entry& entry) const {
  size_t depth = 0;
  for (const Entry* at = &entry; !at->base; at = &parent_of(*at)) ++depth;
  return depth;
}

uint64_t Catalog::bytes_freed_by_a_base(const Entry& entry, const Retention& retention) const {
  if (entry.base) return 0;
  uint64_t bytes = 0;
  const Entry* at = &entry;
  for (; !at->base; at = &parent_of(*at)) {
    bytes += at->change->size;
    if (retention.holds(at->parent.run, at->parent.step)) return bytes;
  }
  return bytes + at->base->size;
}

std::vector<StoredRecord> Catalog::delta_chain(const Entry& entry, const SliceInfo* start) const {
  std::vector<StoredRecord> records;
  const Entry* at = &entry;
  const auto step_back = [&] {
    records.push_back({at->info, at->parent, *at->change});
    at = &parent_of(*at);
  };
  if (start != nullptr) {
    const size_t worthwhile = depth(entry) + kChangesPerBase;
    while (at->info != *start && at->change && records.size() < worthwhile) step_back();
  }
  if (start == nullptr || at->info != *start) {
    records.clear();
    at = &entry;
    while (!at->base) step_back();
    records.push_back({at->info, std::nullopt, *at->base});
  }
  std::reverse(records.begin(), records.end());
  return records;
}

}  // namespace driftwell
