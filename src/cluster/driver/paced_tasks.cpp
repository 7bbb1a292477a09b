#include "cluster/driver/paced_tasks.h"

#include <algorithm>
#include <utility>

namespace driftwell {
namespace {

constexpr Duration kTurn = std::chrono::milliseconds(50);   // Far below the time after which a peer is suspected.
constexpr Duration kLongestRest = std::chrono::seconds(1);  // The process may have been paused during a task.

}  // namespace

void PacedTasks::add(Task task) {
  waiting_.push_back(std::move(task));
  if (!is_resting_) work();
}

void PacedTasks::work() {
  while (!waiting_.empty() && worked_ < kTurn) {
    const Task task = std::move(waiting_.front());
    waiting_.pop_front();
    const Instant began = clock_.now();
    task();
    worked_ += clock_.now() - began;
  }
  is_resting_ = worked_ >= kTurn;
  if (is_resting_)
    clock_.after(std::min(std::exchange(worked_, {}), kLongestRest), lifetime_.guard([this] { work(); }));
}

}  // namespace driftwell
