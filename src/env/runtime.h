// Time and background work. A server's state machines all run on one thread, the loop, and never block it.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

namespace driftwell {

using Duration = std::chrono::microseconds;
using Instant = std::chrono::microseconds;  // Since an arbitrary start. Never compared between servers.
using Task = std::function<void()>;

inline double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

class Clock {
 public:
  virtual ~Clock() = default;

  // Never goes back. Any thread.
  virtual Instant now() const = 0;
  // Runs `task` on the loop after `delay`. Any thread.
  virtual void after(Duration delay, Task task) = 0;
  // The CPU time that the calling thread has used. It stays at zero where time is simulated.
  virtual Duration thread_cpu_time() const { return {}; }
};

// Each queue runs its jobs one at a time, in order. Different queues run side by side.
enum class Queue {
  compute,        // The step itself. Jobs may use all compute threads.
  plan,           // The leader's planning.
  store,          // Durable writes of slices.
  metadata,       // Small durable writes of promises and commits.
  background,     // Folding, scrubbing and copying, which nobody waits for.
  small_queries,  // Short pieces of work, for which a researcher waits.
  wide_queries,   // Longer ones, which give way to the step.
  bulk_queries,   // Pieces of large downloads, which give way to everything.
  lookups,        // Short reads from logs, for which a researcher waits.
  preparing,      // Replays and sorts without which a small query cannot go on.
  answering,      // Making wide answers from the holders' sums.
  indexing,       // Laying slices out for queries.
  side,           // The first of kSideQueues. Each is to one side run what `compute` is to the active run.
};
constexpr size_t kSideQueues = 64;
constexpr size_t kQueues = static_cast<size_t>(Queue::side) + kSideQueues;
inline Queue side_queue(size_t index) { return static_cast<Queue>(static_cast<size_t>(Queue::side) + index); }

// What the work of a queue that gives way may take while the step computes.
enum class Precedence {
  none,   // It may stand still until the step next waits.
  share,  // A client waits for it, so it gets the queries' share.
  urgent  // Only its niceness holds it back.
};

// What a queue is doing. The two numbers mean something only by whether they change.
struct QueueActivity {
  bool has_job = false;
  uint64_t ended_jobs = 0;
  uint64_t effort =
      0;  // It changes while a thread of the queue runs or waits for a core, but not while all are blocked.
};

class Executor {
 public:
  virtual ~Executor() = default;

  // Runs `job` off the loop, then `done` on it. Neither may throw. `job` is destroyed before the queue's next starts.
  virtual void submit(Queue queue, Task job, Task done) = 0;
  // Whether the queue has a job that is running or waiting.
  virtual bool is_busy(Queue queue) const = 0;
  // On the loop.
  virtual QueueActivity activity(Queue) { return {}; }
  // While both have work, a side queue gets about `weight` times as much CPU as Queue::compute. Side queues are used
  // only from the loop.
  virtual void set_weight(Queue, double /*weight*/) {}
  // The CPU time that a queue's jobs have used so far. That of their helpers counts only for a side queue.
  virtual Duration core_time(Queue) const { return {}; }
  // For a queue that gives way to the step, and its running job too. While Queue::compute is urgent, no other one is.
  virtual void set_precedence(Queue, Precedence) {}
  // Keeps one thread busy for about `span`, without delaying any job. Then tells `done`, on the loop, for what share of
  // that time the machine let this process run: 1 if it had at least one whole core.
  virtual void cpu_probe(Duration span, std::function<void(double share)> done) = 0;
  // The CPU time that all threads of this process have used so far. Any thread.
  virtual Duration process_cpu_time() const = 0;
};

}  // namespace driftwell
