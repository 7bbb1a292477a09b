// Runs tasks on the loop, in order and at once if it can. But they get only about half of the loop's time, in short
// turns, so that a flood of them cannot make this server seem silent.
#pragma once

#include <deque>

#include "env/lifetime.h"
#include "env/runtime.h"

namespace driftwell {

class PacedTasks {
 public:
  explicit PacedTasks(Clock& clock) : clock_(clock) {}

  void add(Task task);
  void clear() { waiting_.clear(); }

 private:
  void work();

  Clock& clock_;
  std::deque<Task> waiting_;
  Duration worked_{};  // Since the last rest.
  bool is_resting_ = false;
  Lifetime lifetime_;
};

}  // namespace driftwell
