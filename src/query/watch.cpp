#include "query/watch.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace driftwell {
namespace {

HttpError stopping() { return {503, "this server is stopping; ask another"}; }

bool should_wake(const std::function<bool(const PoolView&)>& ready, const PoolView& view) try {
  return ready(view);
} catch (const std::exception&) {
  return true;  // The waiting thread will meet the error itself.
}

}  // namespace

ViewWatch::ViewWatch(Clock& clock, Threads& threads)
    : clock_(clock), threads_(threads), stopping_(threads), view_(empty_view()) {}

// To wake hundreds of long polls for every view, only for each to find no news, would take a share of the CPU.
void ViewWatch::update(ViewPtr view) {
  const std::lock_guard lock(mutex_);
  view_.swap(view);
  for (const Waiter& waiter : waiters_) {
    if (should_wake(waiter.ready, *view_)) waiter.woken->notify_all();
  }
}

ViewPtr ViewWatch::view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

ViewPtr ViewWatch::trusted_view() const {
  ViewPtr newest = view();
  if (!newest->is_in_touch(now())) throw out_of_touch(*newest);
  return newest;
}

ViewPtr ViewWatch::wait(Duration longest, const std::function<bool(const PoolView&)>& ready) const {
  std::unique_lock lock(mutex_);
  const auto waiter = waiters_.insert(waiters_.end(), {ready, threads_.make_condition()});
  const std::shared_ptr<void> leave(nullptr, [&](void*) { waiters_.erase(waiter); });
  waiter->woken->wait_for(lock, longest, [&] { return stopped_ || ready(*view_); });
  if (stopped_) throw stopping();
  return view_;
}

void ViewWatch::sleep(Duration duration) const {
  if (stopping_.wait_for(duration)) throw stopping();
}

void ViewWatch::await(Latch& latch, const Task& meanwhile) const {
  while (true) {
    if (meanwhile) meanwhile();
    if (latch.wait_for(std::chrono::milliseconds(500))) return;
    throw_if_stopped();
  }
}

void ViewWatch::stop() {
  const std::lock_guard lock(mutex_);
  stopped_ = true;
  for (const Waiter& waiter : waiters_) waiter.woken->notify_all();
  stopping_.open();
}

void ViewWatch::throw_if_stopped() const {
  if (stopped()) throw stopping();
}

bool ViewWatch::stopped() const {
  const std::lock_guard lock(mutex_);
  return stopped_;
}

HttpError out_of_touch(const PoolView& view) {
  std::string why = view.caught_up ? "this server is out of touch with the pool"
                                   : "this server has not heard from a majority of the pool since it started";
  if (!view.waiting.empty()) why += ": " + view.waiting;
  const auto is_named = [&](const std::string& server) { return view.waiting.find(server) != std::string::npos; };
  if (!std::ranges::all_of(view.waiting_for, is_named)) {
    why += fmt::format(" (it waits for {})", fmt::join(view.waiting_for, ", "));
  }
  return {503, "{}", why};
}

bool has_shown(const PoolView& view, Step step) {
  return !view.history().empty() && view.history().newest().step() >= step.value;
}

}  // namespace driftwell
