// Bounds how many requests of one kind a server works on at a time, and so the memory and disk that they take.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <set>
#include <string>

namespace driftwell {

// Any thread.
class Slots {
 public:
  using Ticket = std::shared_ptr<void>;  // The slot is free again when the last copy goes.

  explicit Slots(size_t count) : count_(count) {}

  // Waits briefly, and throws a 429 if none comes free. No user gets them all.
  Ticket take(const std::string& user);

 private:
  const size_t count_;
  std::mutex mutex_;
  std::condition_variable freed_;
  std::multiset<std::string> users_;
};

}  // namespace driftwell
