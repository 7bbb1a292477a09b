#include "store/sorted_files.h"

#include "env/cache_files.h"
#include "store/frame.h"

namespace driftwell {
namespace {

// The step comes first, since visitors are least likely to need the oldest steps again.
std::string file_name(const SliceInfo& info) {
  ByteWriter identity;
  identity.put(info.version);
  identity.put(info.slice);
  identity.put(info.tally);
  return fmt::format("{}{:020}-{:016x}", kCacheFilePrefix, info.version.step.value, checksum(identity.take()));
}

}  // namespace

void SortedFiles::adopt(const Catalog& catalog) {
  std::set<std::string> unclaimed;
  for (const std::string& name : disk_.list()) {
    if (is_cache_file(name)) unclaimed.insert(name);
  }
  if (unclaimed.empty()) return;
  for (const auto& [version, slices] : catalog.versions()) {
    const std::lock_guard lock(mutex_);
    for (const auto& [slice, entry] : slices) {
      if (auto found = unclaimed.extract(file_name(entry.info))) names_[{version, slice}] = std::move(found.value());
    }
  }
  for (const std::string& name : unclaimed) disk_.remove(name);
}

void SortedFiles::write(const SliceInfo& info, ByteView bytes) {
  std::string name = file_name(info);
  try {
    disk_.create(name)->append(std::array<ByteView, 2>{name, bytes});
  } catch (const DiskError&) {
    disk_.remove(name);
    throw;
  }
  const std::lock_guard lock(mutex_);
  names_[{info.version, info.slice}] = std::move(name);
}

std::optional<Bytes> SortedFiles::read(const Key& key, uint64_t offset, size_t size) {
  const std::optional<std::string> name = name_of(key);
  if (!name) return std::nullopt;
  // The start has the checksums of all the rest, so only it needs to prove whose it is.
  const std::string_view label = offset == 0 ? *name : std::string_view();
  std::optional<Bytes> bytes =
      read_unless_rotten(disk_, *name, name->size() + offset - label.size(), label.size() + size);
  if (bytes && bytes->size() > label.size() && bytes->starts_with(label)) {
    bytes->erase(0, label.size());
    return bytes;
  }
  remove(key);
  return std::nullopt;
}

void SortedFiles::remove(const Key& key) {
  std::unique_lock lock(mutex_);
  const auto removed = names_.extract(key);
  lock.unlock();
  if (removed) disk_.remove(removed.mapped());
}

std::vector<SortedFiles::Key> SortedFiles::list() const {
  const std::lock_guard lock(mutex_);
  std::vector<Key> keys;
  for (const auto& [key, name] : names_) keys.push_back(key);
  return keys;
}

std::optional<std::string> SortedFiles::name_of(const Key& key) const {
  const std::lock_guard lock(mutex_);
  const auto found = names_.find(key);
  return found == names_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace driftwell
