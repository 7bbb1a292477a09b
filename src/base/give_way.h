// Lets long work on a thread of low priority stop between its pieces, while something more urgent needs the CPU.
#pragma once

#include <functional>

namespace driftwell {

// Call it about once a millisecond in long work, while holding no lock that urgent work may need. It may block for
// seconds on a thread that has a pause. On any other it costs a few cycles.
void give_way();

// While it lives, `give_way` on this thread calls `pause`, or does nothing if that is empty.
class ThreadPause {
 public:
  explicit ThreadPause(std::function<void()> pause);
  ~ThreadPause();
  ThreadPause(const ThreadPause&) = delete;
  ThreadPause& operator=(const ThreadPause&) = delete;

 private:
  const std::function<void()> pause_;
  const std::function<void()>* const outer_;
};

}  // namespace driftwell
