#include "run/delta_replicator.h"

#include <algorithm>

#include "run/params.h"

namespace driftwell {

// Sends each record to those of its holders for which `test(info, holder)` is true.
template <class Test>
void DeltaReplicator::send_if(const Test& test) {
  for (Delivery& delivery : unsent_) {
    std::vector<ServerId> due;
    std::erase_if(delivery.holders, [&](ServerId holder) {
      const bool is_due = test(delivery.record.info, holder);
      if (is_due) due.push_back(holder);
      return is_due;
    });
    if (due.empty()) continue;
    if (delivery.fills && delivery.holders.empty()) host_.event("backup filled");
    host_.store(due, delivery.record);
  }
  std::erase_if(unsent_, [](const Delivery& delivery) { return delivery.holders.empty(); });
}

void DeltaReplicator::end_step(Step step, double busy_s, std::vector<Delivery> deliveries) {
  DW_CHECK(!idle_since_);
  std::move(deliveries.begin(), deliveries.end(), std::back_inserter(unsent_));
  step_ = step + 1;
  last_busy_time_ = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(busy_s));
  waited_ = {};
  is_early_ = false;
}

void DeltaReplicator::busy() {
  if (idle_since_) waited_ += clock_.now() - *std::exchange(idle_since_, std::nullopt);
  wait_.reset();
}

void DeltaReplicator::idle() {
  if (idle_since_) return;
  idle_since_ = clock_.now();
  wait_.emplace();
  if (is_early_) {
    send_to_early_holders();
  } else {
    once_waited(std::chrono::duration_cast<Duration>(kWaitOfAnEarlyServer * last_busy_time_),
                [this] { become_early(); });
  }
  // The pool may be waiting for these very records.
  if (!unsent_.empty()) once_waited(last_busy_time_ + kLongestWaitForAHolder, [this] { send_all(); });
}

void DeltaReplicator::idle_until_walk() {
  idle();
  if (!is_early_) become_early();
}

void DeltaReplicator::become_early() {
  if (std::exchange(is_early_, true)) return;
  became_early_();
  send_to_early_holders();
}

// Runs the task when this step's waits add up to `total`, if the current wait lasts so long.
void DeltaReplicator::once_waited(Duration total, Task task) {
  clock_.after(std::max(total - waited_, Duration::zero()), wait_->guard(std::move(task)));
}

void DeltaReplicator::holder_is_early(ServerId holder, Step step) {
  early_holders_[holder] = step;
  if (is_early_ && idle_since_) send_to_early_holders();
}

void DeltaReplicator::send_to_early_holders() {
  send_if([&](const SliceInfo&, ServerId holder) {
    const auto early = early_holders_.find(holder);
    return holder == self_ || (early != early_holders_.end() && early->second >= step_);
  });
}

void DeltaReplicator::send_all() {
  send_if([](const SliceInfo&, ServerId) { return true; });
}

void DeltaReplicator::send_before(Step step) {
  const auto is_overdue = [&](const Delivery& delivery) { return delivery.record.info.version.step < step; };
  if (std::none_of(unsent_.begin(), unsent_.end(), is_overdue)) return;
  host_.event("records sent at their deadline");
  send_if([&](const SliceInfo& info, ServerId) { return info.version.step < step; });
}

void DeltaReplicator::send_slice(SliceId slice) {
  send_if([&](const SliceInfo& info, ServerId) { return info.slice == slice; });
}

}  // namespace driftwell
