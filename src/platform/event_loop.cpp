#include "platform/event_loop.h"

#include <tbb/global_control.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>
#include <tbb/task_scheduler_observer.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cmath>
#include <ctime>
#include <list>

#include "base/give_way.h"
#include "platform/machine.h"
#include "platform/thread_activity.h"

namespace driftwell {
namespace asio = boost::asio;
namespace {

// Against an ordinary thread, Linux gives one at niceness 5 a third of the weight. One at 15 gets a tenth of
// that, so the threads that have it delay a step little. A still lower priority would starve them on a core that
// another program uses too. journal/decisions/priority-of-queries.md has the figures.
constexpr int kComputeNiceness = 5;
constexpr int kBackgroundNiceness = 15;
// The gate holds these threads to their share. Urgent work, which it lets pass, gets two fifths of a busy core.
constexpr int kGatedNiceness = 7;

// Each level of niceness takes a fifth off a thread's weight. No computing may rank with the loop.
int niceness_for(double weight) {
  return static_cast<int>(std::clamp(std::round(kComputeNiceness - std::log(weight) / std::log(1.25)), 1.0, 19.0));
}

int threads_allowed() {
  const size_t limit = tbb::global_control::active_value(tbb::global_control::max_allowed_parallelism);
  return std::min(static_cast<int>(limit), tbb::this_task_arena::max_concurrency());
}

// A new thread inherits its parent's niceness for good. So oneTBB must start its threads before a side queue needs
// them.
void start_helper_threads() {
  const int threads = threads_allowed();
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(100);
  std::atomic<int> started = 0;
  const auto await_others = [&](int) {
    for (++started; started < threads && std::chrono::steady_clock::now() < deadline;)
      std::this_thread::sleep_for(std::chrono::microseconds(100));
  };
  tbb::parallel_for(0, threads, await_others, tbb::simple_partitioner());
}

double process_cpu_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

bool gives_way(Queue queue) {
  return queue == Queue::background || queue == Queue::wide_queries || queue == Queue::bulk_queries ||
         queue == Queue::answering || queue == Queue::indexing;
}

void spin_briefly() {
  const auto end = std::chrono::steady_clock::now() + std::chrono::microseconds(100);
  while (std::chrono::steady_clock::now() < end) continue;
}

void await_signal(asio::signal_set& signals, const Task& handler) {
  signals.async_wait([&signals, handler](const boost::system::error_code& cancelled, int) {
    if (cancelled) return;
    await_signal(signals, handler);
    handler();
  });
}

}  // namespace

struct EventLoop::Impl {
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> never_done = asio::make_work_guard(context);
  std::list<asio::signal_set> signals;
};

EventLoop::EventLoop() : impl_(std::make_unique<Impl>()) {}
EventLoop::~EventLoop() = default;

// Unlike steady_clock, this clock goes on while the machine is suspended, as the rest of the pool does.
Instant EventLoop::now() const {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::duration_cast<Instant>(std::chrono::seconds(time.tv_sec) +
                                             std::chrono::nanoseconds(time.tv_nsec));
}

void EventLoop::after(Duration delay, Task task) {
  if (delay <= Duration::zero()) return asio::post(impl_->context, std::move(task));
  auto timer = std::make_shared<asio::steady_timer>(impl_->context, delay);
  timer->async_wait([timer, task = std::move(task)](const boost::system::error_code&) { task(); });
}

Duration EventLoop::thread_cpu_time() const {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::duration_cast<Duration>(std::chrono::seconds(time.tv_sec) +
                                              std::chrono::nanoseconds(time.tv_nsec));
}

void EventLoop::on_signal(int signal, Task handler) {
  await_signal(impl_->signals.emplace_back(impl_->context, signal), handler);
}

void EventLoop::run() {
  ask_for_short_time_slices();
  impl_->context.run();
  impl_->context.restart();
}

void EventLoop::stop() { impl_->context.stop(); }

JobThread::JobThread(const char* name, int niceness)
    : thread_([this, name, niceness] {
        ::pthread_setname_np(::pthread_self(), name);
        set_thread_niceness(niceness);
        while (const Task job = take()) job();
      }) {}

JobThread::~JobThread() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void JobThread::submit(Task job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  changed_.notify_one();
}

void JobThread::stay_awake(Duration span) {
  {
    const std::lock_guard lock(mutex_);
    awake_until_ = std::chrono::steady_clock::now() + span;
  }
  changed_.notify_one();
}

Duration JobThread::cpu_time() {
  clockid_t clock{};
  return ::pthread_getcpuclockid(thread_.native_handle(), &clock) == 0 ? read_cpu_clock(clock) : Duration{};
}

Task JobThread::take() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock,
                [this] { return stopping_ || !jobs_.empty() || std::chrono::steady_clock::now() < awake_until_; });
  if (stopping_) return nullptr;
  if (jobs_.empty()) return spin_briefly;
  Task job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

// Bounds oneTBB's threads, and gives each the priority of the compute queue.
class ThreadWorkers::ComputePool final : tbb::task_scheduler_observer {
 public:
  explicit ComputePool(unsigned threads) : limit_(tbb::global_control::max_allowed_parallelism, threads) {}
  ~ComputePool() override { observe(false); }

  void watch_this_threads_arena() { observe(true); }

 private:
  void on_scheduler_entry(bool worker) override {
    thread_local bool lowered = false;
    if (worker && !std::exchange(lowered, true)) set_thread_niceness(kComputeNiceness);
  }

  tbb::global_control limit_;
};

ThreadWorkers::ThreadWorkers(Clock& clock, unsigned threads, double others_share)
    : clock_(clock),
      pool_(std::make_unique<ComputePool>(threads)),
      gate_(clock, std::max(others_share * threads, static_cast<double>(available_cores()) - threads)) {
  start(Queue::compute, "compute", kComputeNiceness);
  threads_[static_cast<size_t>(Queue::compute)]->submit([this] { gate_.watch_this_thread(); });
  start(Queue::plan, "plan", 0);
  start(Queue::store, "store", 0);
  start(Queue::metadata, "metadata", 0);
  start(Queue::background, "background", kBackgroundNiceness);
  start(Queue::small_queries, "small queries", 0);
  start(Queue::wide_queries, "wide queries", kGatedNiceness);
  start(Queue::bulk_queries, "bulk queries", kGatedNiceness);
  start(Queue::lookups, "lookups", 0);
  start(Queue::preparing, "preparing", 0);
  start(Queue::answering, "answering", kGatedNiceness);
  start(Queue::indexing, "indexing", kGatedNiceness);
  // Some server is always late, and a wide query needs them all. So its work keeps a share, and only longer work waits.
  for (const Queue queue : {Queue::bulk_queries, Queue::indexing})
    waiters_[static_cast<size_t>(queue)].most_if_late = Precedence::none;
  // Most of their jobs take less than a time slice, for which each would otherwise wait.
  for (const Queue queue : {Queue::small_queries, Queue::lookups, Queue::wide_queries}) {
    threads_[static_cast<size_t>(queue)]->submit(ask_for_short_time_slices);
  }
  threads_[static_cast<size_t>(Queue::compute)]->submit([this] { pool_->watch_this_threads_arena(); });
  threads_[static_cast<size_t>(Queue::compute)]->submit(start_helper_threads);
}

void ThreadWorkers::start(Queue queue, const char* name, int niceness) {
  const auto index = static_cast<size_t>(queue);
  activities_[index] = std::make_unique<ThreadActivity>();
  threads_[index] = std::make_unique<JobThread>(name, niceness);
  threads_[index]->submit([activity = activities_[index].get()] { activity->watch_this_thread(); });
}

// The weight decides the niceness of the queue's thread, and how many helpers it gets while another run computes too.
Task ThreadWorkers::as_side_job(Queue queue, Task job) {
  const auto index = static_cast<size_t>(queue);
  Weight& weight = weights_[index];
  if (weight.of_thread != weight.wanted && !is_busy(queue)) {
    // A thread cannot lower its niceness, so a new one takes over. The loop must not wait for the old one to end.
    const auto old = std::make_shared<std::pair<std::unique_ptr<ThreadActivity>, std::unique_ptr<JobThread>>>(
        std::move(activities_[index]), std::move(threads_[index]));
    start(queue, "side run", niceness_for(weight.wanted));
    threads_[index]->submit([old] {
      old->second.reset();
      old->first.reset();
    });
    weight.of_thread = weight.wanted;
  }
  // Helpers serve several queues, so each is taken to have worked as long as this thread, if the process has.
  job = [this, index, unmetered = std::move(job)] {
    const Duration own = clock_.thread_cpu_time(), all = process_cpu_time();
    unmetered();
    const Duration most = (clock_.thread_cpu_time() - own) * threads_allowed();
    core_us_[index] += std::min(most, process_cpu_time() - all).count();
  };
  return [this, queue, weight = weight.of_thread, job = std::move(job)] {
    if (weight >= 1) return job();
    thread_local tbb::task_arena narrow(std::max(1, static_cast<int>(std::lround(weight * threads_allowed()))));
    thread_local tbb::task_arena wide(threads_allowed(), 1, tbb::task_arena::priority::low);
    bool is_alone = !is_busy(Queue::compute);
    for (size_t i = 0; i < kSideQueues; ++i) is_alone &= side_queue(i) == queue || !is_busy(side_queue(i));
    (is_alone ? wide : narrow).execute(job);
  };
}

ThreadWorkers::~ThreadWorkers() { gate_.open(); }

void ThreadWorkers::submit(Queue queue, Task job, Task done) {
  const auto index = static_cast<size_t>(queue);
  if (queue >= Queue::side) job = as_side_job(queue, std::move(job));
  ++unfinished_[index];
  if (queue == Queue::compute) {
    // The step keeps the right of way until the loop has had the chance to give it its next job.
    gate_.step_job_began();
    done = [this, then = std::move(done)] {
      if (then) then();
      gate_.step_job_ended();
    };
  }
  threads_[index]->submit([this, queue, index, job = std::move(job), done = std::move(done)]() mutable {
    const ThreadPause pause(gives_way(queue) ? Task([this, index] { gate_.pass(waiters_[index]); }) : nullptr);
    if (job) std::exchange(job, nullptr)();
    ++ended_[index];
    --unfinished_[index];
    if (done) clock_.after(Duration::zero(), std::move(done));
  });
}

Duration ThreadWorkers::core_time(Queue queue) const {
  const auto index = static_cast<size_t>(queue);
  return queue >= Queue::side ? Duration(core_us_[index].load()) : threads_[index]->cpu_time();
}

void ThreadWorkers::set_precedence(Queue queue, Precedence precedence) {
  if (queue == Queue::compute) return gate_.set_late(precedence == Precedence::urgent);
  waiters_[static_cast<size_t>(queue)].precedence = precedence;
}

QueueActivity ThreadWorkers::activity(Queue queue) {
  const auto index = static_cast<size_t>(queue);
  if (!is_busy(queue)) return {};
  return {.has_job = true, .ended_jobs = ended_[index], .effort = activities_[index]->effort()};
}

Duration ThreadWorkers::process_cpu_time() const {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(process_cpu_s()));
}

// The whole process's time counts, so that its own queries and stores are not taken for a slow machine.
// The spinning ends by itself, as in a throttled process it can keep the loop from running.
void ThreadWorkers::cpu_probe(Duration span, std::function<void(double)> done) {
  threads_[static_cast<size_t>(Queue::compute)]->stay_awake(span);
  clock_.after(span, [this, began = clock_.now(), cpu_s = process_cpu_s(), done = std::move(done)] {
    const double share = (process_cpu_s() - cpu_s) / seconds(clock_.now() - began);
    done(std::min(share, 1.0));
  });
}

}  // namespace driftwell
