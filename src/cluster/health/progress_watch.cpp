#include "cluster/health/progress_watch.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/runs.h"
#include "cluster/health/params.h"

namespace driftwell {

ProgressWatch::ProgressWatch(Context& context, const MetadataLog& metadata)
    : context_(context),
      metadata_(metadata),
      for_waiting_{health::kLongestWaitUnits * context.options.timing.suspicion},
      for_computing_{health::kLongestJobUnits * context.options.timing.suspicion},
      queues_{{Queue::background, "background", false},
              {Queue::plan, "planning"},
              {Queue::compute, "compute"},
              {Queue::store, "storing"},
              {Queue::metadata, "journal"}} {
  for (size_t i = 0; i < kSideQueues; ++i) queues_.push_back({side_queue(i), "side run", false});
}

void ProgressWatch::tick(Duration elapsed, uint64_t pieces_loaded) {
  note_advance();
  why_stuck_.clear();
  const Duration cpu_before = std::exchange(process_cpu_time_, context_.executor.process_cpu_time());
  const bool has_loaded = std::exchange(pieces_loaded_, pieces_loaded) != pieces_loaded;
  for (WatchedQueue& watched : queues_) {
    watch(watched, elapsed, process_cpu_time_ - cpu_before);
    if (has_loaded && watched.queue == Queue::compute) watched.computed = {};
  }
  if (measure(disk_, context_.disk.oldest_operation(), elapsed, for_waiting_)) {
    why_stuck_ = fmt::format("its disk fails: it has not answered in {:.0f} s", seconds(disk_.length));
  }
  if (!why_stuck_.empty() && !gave_up_at_advance_) gave_up_at_advance_ = advances_;

  for (Patience* patience : {&for_waiting_, &for_computing_}) {
    if (context_.now() > patience->raised_until && advances_ > patience->raised_until_advance)
      patience->limit = patience->usual;
  }
}

Duration ProgressWatch::longest_block() const {
  Duration longest{};
  for (const WatchedQueue& watched : queues_) {
    if (watched.queue == Queue::background) continue;
    longest = std::max({longest, watched.blocked.length, std::min(watched.running.length, disk_.length)});
  }
  return longest;
}

Duration ProgressWatch::WatchedQueue::spin() const {
  return computed > health::kMarginOverJobs * longest_computed ? computed : Duration{};
}

Duration ProgressWatch::longest_spin() const { return std::ranges::max(queues_, {}, &WatchedQueue::spin).spin(); }

void ProgressWatch::call_overdue(Duration blocked) {
  disk_.is_overdue |= disk_.length >= blocked;
  for (WatchedQueue& watched : queues_) {
    watched.blocked.is_overdue |= watched.queue != Queue::background && watched.blocked.length >= blocked;
    watched.running.is_overdue |= watched.spin() >= blocked;
  }
}

void ProgressWatch::watch(WatchedQueue& watched, Duration elapsed, Duration cpu_time) {
  const QueueActivity activity = context_.executor.activity(watched.queue);
  const bool has_worked = std::exchange(watched.effort, activity.effort) != activity.effort;
  const uint64_t job = activity.has_job ? activity.ended_jobs + 1 : 0;
  const uint64_t waiting_job = has_worked && !watched.is_urgent ? 0 : job;
  watched.longest_computed -=
      times(std::min(seconds(elapsed) / seconds(health::kJobsRemembered), 1.0), watched.longest_computed);
  if (watched.running.subject != job) {
    watched.longest_computed = std::max(watched.longest_computed, std::exchange(watched.computed, {}));
  } else if (job != 0 && has_worked && (watched.queue == Queue::compute || disk_.subject == 0)) {
    watched.computed += std::min(elapsed, cpu_time);
  }
  if (measure(watched.running, watched.is_urgent ? job : 0, elapsed, for_computing_)) {
    why_stuck_ =
        fmt::format("its {} thread has not finished a job in {:.0f} s", watched.name, seconds(watched.running.length));
  }
  if (measure(watched.blocked, waiting_job, has_worked ? Duration{} : elapsed, for_waiting_)) {
    why_stuck_ =
        fmt::format("its {} thread has been blocked for {:.0f} s", watched.name, seconds(watched.blocked.length));
  }
}

bool ProgressWatch::measure(Delay& delay, uint64_t subject, Duration elapsed, Patience& patience) {
  if (delay.subject != subject) {
    // A delay that ended in time shows what is normal here. One that was overdue shows nothing yet.
    if (!delay.is_overdue) {
      raise(patience, std::min(health::kMarginOverDelays * delay.length, std::max(2 * patience.usual, patience.limit)));
    }
    delay = {.subject = subject};
    return false;
  }
  if (subject == 0) return false;
  delay.length += elapsed;
  delay.is_overdue |= delay.length > patience.limit;
  if (delay.is_overdue) patience.longest_overdue = std::max(patience.longest_overdue, delay.length);
  return delay.is_overdue;
}

void ProgressWatch::raise(Patience& patience, Duration limit) {
  if (limit < patience.limit) return;
  patience.limit = limit;
  patience.raised_until = context_.now() + health::kRaisedLimitLasts * patience.usual;
  patience.raised_until_advance = advances_ + kRunAheadSteps;
}

void ProgressWatch::note_advance() {
  const std::pair newest(active_run(*metadata_.config()).id(), metadata_.history().end());
  if (std::exchange(newest_, newest) != newest) ++advances_;
}

// If the pool got no further without this server, it needs it, or the work takes as long on every other.
void ProgressWatch::rejoined() {
  if (!gave_up_at_advance_) return;
  note_advance();
  const bool was_in_vain = std::exchange(gave_up_at_advance_, std::nullopt) == advances_ &&
                           wants_steps(active_run(*metadata_.config()), metadata_.history());
  for (Patience* patience : {&for_waiting_, &for_computing_}) {
    const Duration overdue = std::exchange(patience->longest_overdue, {});
    if (was_in_vain) raise(*patience, 2 * overdue);
  }
}

}  // namespace driftwell
