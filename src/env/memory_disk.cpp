#include "env/memory_disk.h"

#include <algorithm>
#include <utility>

namespace driftwell {
namespace {

// A real file system's journal commits now and then, so only recent removes can be undone.
constexpr size_t kUndoableRemoves = 32;

// A number below `limit`, and the state moves on.
uint64_t draw(uint64_t& state, uint64_t limit) {
  state = checksum({reinterpret_cast<const char*>(&state), sizeof state});
  return state % limit;
}

}  // namespace

class MemoryDisk::Writer : public Disk::Appender {
 public:
  Writer(MemoryDisk& disk, std::string name, uint64_t id)
      : disk_(disk), name_(std::move(name)), id_(id), boot_(disk.boots_) {}

  uint64_t append(std::span<const ByteView> parts) override {
    Bytes joined;
    for (const ByteView part : parts) joined += part;
    const uint64_t padded = Disk::padded(joined.size());

    const std::lock_guard lock(disk_.mutex_);
    File* file = begin(true);
    if (disk_.capacity_ != kUnlimited && disk_.used() + padded > disk_.capacity_) {
      throw DiskError("no space left on device");
    }
    const uint64_t offset = end_;
    end_ += padded;
    disk_.bytes_written_ += padded;
    if (file != nullptr && padded > 0) {
      file->appends.push_back({offset, share(std::move(joined))});
      disk_.file_bytes_ += end_ - std::exchange(file->size, end_);
    }
    return offset;
  }

  void sync() override {
    const std::lock_guard lock(disk_.mutex_);
    if (File* file = begin(false)) {
      file->synced = file->appends.size();
      disk_.unlinked_.erase(name_);
    }
  }

 private:
  // Null once the file has lost its name: as under POSIX, writing to it then succeeds, and is in vain.
  File* begin(bool needs_space) {
    if (boot_ != disk_.boots_) throw DiskError("{} was opened before a restart", name_);
    disk_.begin_operation(needs_space);
    const auto found = disk_.files_.find(name_);
    return found != disk_.files_.end() && found->second.id == id_ ? &found->second : nullptr;
  }

  MemoryDisk& disk_;
  std::string name_;
  uint64_t id_;
  uint64_t boot_;
  uint64_t end_ = 0;
};

void MemoryDisk::File::keep_first(size_t count) {
  if (count >= appends.size()) return;
  size = appends[count].offset;
  appends.resize(count);
}

void MemoryDisk::File::tear(uint64_t& random) {
  const size_t safe = synced.value_or(0);
  keep_first(safe + draw(random, appends.size() - safe + 1));
  for (size_t i = safe; i < appends.size(); ++i) {
    if (draw(random, 2) == 0) continue;
    Bytes bytes = *appends[i].bytes;
    const size_t from = draw(random, bytes.size());
    std::fill_n(bytes.data() + from, 1 + draw(random, bytes.size() - from), '\0');
    if (i + 1 == appends.size() && draw(random, 2) == 0) {
      bytes.resize(from + 1);
      size = appends[i].offset + bytes.size();
    }
    appends[i].bytes = share(std::move(bytes));
  }
}

MemoryDisk::MemoryDisk(const MemoryDisk& other) { *this = other; }

MemoryDisk& MemoryDisk::operator=(const MemoryDisk& other) {
  if (this == &other) return *this;
  const std::scoped_lock lock(mutex_, other.mutex_);
  files_ = other.files_;
  file_bytes_ = other.file_bytes_;
  unlinked_ = other.unlinked_;
  next_id_ = other.next_id_;
  ++boots_;
  return *this;
}

void MemoryDisk::check_readable() const {
  if (health_ == Health::failing) throw DiskError("input/output error");
}

void MemoryDisk::begin_operation(bool needs_space) {
  if (operations_left_ && (*operations_left_)-- == 0) {
    operations_left_.reset();
    health_ = Health::failing;
  }
  check_readable();
  if (needs_space && health_ == Health::full) throw DiskError("no space left on device");
}

void MemoryDisk::unlink(const std::string& name) {
  auto node = files_.extract(name);
  if (node.empty()) return;
  file_bytes_ -= node.mapped().size;
  if (!node.mapped().synced) return;
  if (unlinked_.size() >= kUndoableRemoves) {
    const auto older = [](const auto& a, const auto& b) { return a.second.id < b.second.id; };
    unlinked_.erase(std::min_element(unlinked_.begin(), unlinked_.end(), older));
  }
  unlinked_.insert(std::move(node));
}

std::unique_ptr<Disk::Appender> MemoryDisk::create(const std::string& name) {
  const std::lock_guard lock(mutex_);
  begin_operation(true);
  unlink(name);
  files_[name].id = next_id_;
  return std::make_unique<Writer>(*this, name, next_id_++);
}

Bytes MemoryDisk::read(const std::string& name, uint64_t offset, size_t size) {
  const std::lock_guard lock(mutex_);
  check_readable();
  const auto found = files_.find(name);
  if (found == files_.end() || offset >= found->second.size) return {};
  const File& file = found->second;
  Bytes bytes(std::min<uint64_t>(size, file.size - offset), '\0');
  auto append = std::partition_point(file.appends.begin(), file.appends.end(),
                                     [&](const Append& a) { return a.offset + a.bytes->size() <= offset; });
  for (; append != file.appends.end() && append->offset < offset + bytes.size(); ++append) {
    const uint64_t from = std::max(offset, append->offset);
    append->bytes->copy(bytes.data() + (from - offset), offset + bytes.size() - from, from - append->offset);
  }
  return bytes;
}

std::optional<uint64_t> MemoryDisk::size(const std::string& name) {
  const std::lock_guard lock(mutex_);
  check_readable();
  const auto found = files_.find(name);
  if (found == files_.end()) return std::nullopt;
  return found->second.size;
}

std::vector<std::string> MemoryDisk::list() {
  const std::lock_guard lock(mutex_);
  check_readable();
  std::vector<std::string> names;
  for (const auto& [name, file] : files_) names.push_back(name);
  return names;
}

void MemoryDisk::remove(const std::string& name) {
  const std::lock_guard lock(mutex_);
  begin_operation(false);
  unlink(name);
}

uint64_t MemoryDisk::bytes_written() const {
  const std::lock_guard lock(mutex_);
  return bytes_written_;
}

void MemoryDisk::settle() {
  file_bytes_ = 0;
  for (auto& [name, file] : files_) {
    file.synced = file.appends.size();
    file_bytes_ += file.size;
  }
  unlinked_.clear();
  ++boots_;
}

void MemoryDisk::power_cut(uint64_t seed) {
  const std::lock_guard lock(mutex_);
  std::erase_if(files_, [&](const auto& named) { return !named.second.synced && draw(seed, 2) == 0; });
  for (const auto& named : unlinked_) {
    if (draw(seed, 2) == 0) files_.insert(named);
  }
  for (auto& [name, file] : files_) file.tear(seed);
  settle();
}

void MemoryDisk::restart() {
  const std::lock_guard lock(mutex_);
  settle();
}

MemoryDisk MemoryDisk::durable() const {
  MemoryDisk copy(*this);
  std::erase_if(copy.files_, [](const auto& named) { return !named.second.synced; });
  for (auto& [name, file] : copy.files_) file.keep_first(*file.synced);
  copy.settle();
  return copy;
}

std::optional<std::string> MemoryDisk::corrupt(uint64_t seed) {
  const std::lock_guard lock(mutex_);
  std::vector<Files::value_type*> written;
  for (auto& named : files_) {
    if (!named.second.appends.empty()) written.push_back(&named);
  }
  if (written.empty()) return std::nullopt;
  auto& [name, file] = *written[draw(seed, written.size())];
  Append& append = file.appends[draw(seed, file.appends.size())];
  Bytes bytes = *append.bytes;
  char& byte = bytes[draw(seed, bytes.size())];
  byte = static_cast<char>(byte ^ (1 << draw(seed, 8)));
  append.bytes = share(std::move(bytes));
  return name;
}

std::optional<std::string> MemoryDisk::lose_file(uint64_t seed) {
  const std::lock_guard lock(mutex_);
  if (files_.empty()) return std::nullopt;
  const auto lost = files_.extract(std::next(files_.begin(), static_cast<ptrdiff_t>(draw(seed, files_.size()))));
  file_bytes_ -= lost.mapped().size;
  return lost.key();
}

void MemoryDisk::set_health(Health health) {
  const std::lock_guard lock(mutex_);
  health_ = health;
  operations_left_.reset();
}

void MemoryDisk::fail_after(uint64_t operations) {
  const std::lock_guard lock(mutex_);
  operations_left_ = operations;
}

uint64_t MemoryDisk::used() const { return ballast_ + file_bytes_; }

uint64_t MemoryDisk::bytes_stored() const { return space().used; }

Disk::Space MemoryDisk::space() const {
  const std::lock_guard lock(mutex_);
  return {used(), capacity_};
}

void MemoryDisk::set_ballast(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  ballast_ = bytes;
}

void MemoryDisk::set_capacity(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  capacity_ = bytes;
}

}  // namespace driftwell
