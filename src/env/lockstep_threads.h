// Threads in virtual time, for the simulator and for unit tests. Each is a real thread, but it runs only while the loop
// waits for it: a task of the clock hands it control, and it hands control back when it waits or ends. So exactly one
// thread runs at any moment, in an order that depends on the clock's tasks alone.
#pragma once

#include <list>

#include "env/threads.h"

namespace driftwell {

class LockstepThreads final : public Threads {
 public:
  explicit LockstepThreads(Clock& clock) : clock_(clock) {}
  ~LockstepThreads() override { kill_all(); }

  std::unique_ptr<Condition> make_condition() override;
  // The handle does nothing, since the loop cannot wait. Call `kill_all` before destroying what the threads use.
  Handle start(Task task) override;

  // Ends every thread where it waits, by an exception that is not a std::exception. Call it on the loop.
  void kill_all();

 private:
  struct Thread;
  class LockstepCondition;

  void resume(Thread& thread);
  void wake_after(Duration delay, const std::shared_ptr<Thread>& thread, bool only_if_ready);

  Clock& clock_;
  std::list<std::shared_ptr<Thread>> threads_;  // Those that have not ended.
  std::shared_ptr<Thread> running_;             // Null while the loop runs.
};

}  // namespace driftwell
