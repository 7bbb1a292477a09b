// Remembers recent results. Threads that want the same result at the same time share one computation of it.
#pragma once

#include <algorithm>
#include <functional>
#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>

#include "query/watch.h"

namespace driftwell {

// Any thread.
template <class Value>
class Memo {
 public:
  using Shared = std::shared_ptr<const Value>;
  using Callback = std::function<void(const Shared&)>;
  static constexpr Duration kOnlyIfUnderWay{-1};  // A `max_age` that no finished result meets.

  Memo(const ViewWatch& watch, size_t most_bytes, std::function<size_t(const Value&)> bytes_of)
      : watch_(watch), most_bytes_(most_bytes), bytes_of_(std::move(bytes_of)) {}

  // Calls `make` unless a result is under way, or was begun within `max_age`. Failures are shared but not kept.
  Shared get(const std::string& key, Duration max_age, const std::function<Value()>& make) {
    std::unique_lock lock(mutex_);
    if (const auto found = index_.find(key); found != index_.end()) {
      if (!found->second->done || watch_.now() - found->second->begun <= max_age) {
        const auto result = found->second->result;
        const std::shared_ptr<Latch> made = found->second->made;
        lock.unlock();
        watch_.await(*made);
        return result.get();
      }
      erase(found->second);
    }
    std::packaged_task<Shared()> task([&] { return std::make_shared<const Value>(make()); });
    const auto made = std::make_shared<Latch>(watch_.threads());
    const auto entry = entries_.insert(entries_.end(), Entry{key, watch_.now(), task.get_future().share(), made});
    index_[entry->key] = entry;
    lock.unlock();
    task();
    made->open();
    lock.lock();
    const std::shared_future<Shared> result = entry->result;
    const std::vector<Callback> callbacks = std::move(entry->callbacks);
    const Shared value = finish(entry);
    lock.unlock();
    for (const Callback& callback : callbacks) callback(value);
    return result.get();
  }

  // Does not block. The callback gets the result at once, or on the thread that is making it. It gets null if there is
  // none and none is under way, or if making it fails.
  void when_done(const std::string& key, Callback callback) {
    std::unique_lock lock(mutex_);
    const auto found = index_.find(key);
    if (found != index_.end() && !found->second->done) return found->second->callbacks.push_back(std::move(callback));
    const Shared value = found != index_.end() ? found->second->result.get() : nullptr;
    lock.unlock();
    callback(value);
  }

  // Null unless the result is there already.
  Shared find(const std::string& key) {
    const std::lock_guard lock(mutex_);
    const auto found = index_.find(key);
    return found != index_.end() && found->second->done ? found->second->result.get() : nullptr;
  }

  // Forgets results older than `max_age`, and returns whether any are left.
  bool sweep(Duration max_age) {
    const std::lock_guard lock(mutex_);
    erase_oldest([&](const Entry& entry) { return watch_.now() - entry.begun > max_age; });
    return !entries_.empty();
  }

 private:
  static constexpr size_t kEntryBytes = 512;  // Bookkeeping, roughly.

  struct Entry {
    std::string key;
    Instant begun;
    std::shared_future<Shared> result;
    std::shared_ptr<Latch> made;
    bool done = false;
    size_t bytes = 0;
    std::vector<Callback> callbacks;
  };
  using Position = typename std::list<Entry>::iterator;

  // Null if it has failed.
  Shared finish(Position entry) {
    Shared value;
    try {
      value = std::shared_future(entry->result).get();
    } catch (...) {
      erase(entry);
      return nullptr;
    }
    entry->done = true;
    entry->bytes = kEntryBytes + entry->key.size() + bytes_of_(*value);
    bytes_ += entry->bytes;
    if (entry->bytes > most_bytes_ / 2) erase(entry);
    erase_oldest([&](const Entry&) { return bytes_ > most_bytes_; });
    return value;
  }

  template <class Condition>
  void erase_oldest(const Condition& condition) {
    for (auto entry = entries_.begin(); entry != entries_.end() && condition(*entry);) {
      const Position oldest = entry++;
      if (oldest->done) erase(oldest);
    }
  }

  void erase(Position entry) {
    bytes_ -= entry->bytes;
    index_.erase(entry->key);
    entries_.erase(entry);
  }

  const ViewWatch& watch_;
  const size_t most_bytes_;
  const std::function<size_t(const Value&)> bytes_of_;
  std::mutex mutex_;
  std::list<Entry> entries_;  // Oldest first.
  std::unordered_map<std::string_view, Position> index_;
  size_t bytes_ = 0;
};

}  // namespace driftwell
