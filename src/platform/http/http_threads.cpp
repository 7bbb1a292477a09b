#include "platform/http/http_threads.h"

#include <pthread.h>

#include <boost/asio/post.hpp>
#include <utility>

#include "platform/http/params.h"
#include "platform/machine.h"

namespace driftwell {

void HttpInbox::post(std::function<void()> work) {
  const std::lock_guard lock(mutex_);
  if (context_ != nullptr) boost::asio::post(*context_, std::move(work));
}

void HttpInbox::close() {
  const std::lock_guard lock(mutex_);
  context_ = nullptr;
}

BlockingJobs::~BlockingJobs() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  has_work_.notify_all();
}

void BlockingJobs::start(const std::string& owner, std::function<void()> job) {
  std::unique_lock lock(mutex_);
  if (jobs_.size() >= free_threads_ && busy_threads_ + free_threads_ < max_threads_) {
    threads_.push_back(std::async(std::launch::async, [this] { work(); }));
    ++free_threads_;
  }
  jobs_.push_back({owner, std::move(job)});
  ++jobs_of_owner_[owner];
  lock.unlock();
  has_work_.notify_one();
}

bool BlockingJobs::has_room_for(const std::string& owner) {
  const std::lock_guard lock(mutex_);
  const auto found = jobs_of_owner_.find(owner);
  const size_t own = found == jobs_of_owner_.end() ? 0 : found->second;
  return busy_threads_ + jobs_.size() + own < max_threads_ - max_threads_ / http_params::kOperatorShareOfThreads;
}

void BlockingJobs::work() {
  ::pthread_setname_np(::pthread_self(), "request");
  set_thread_niceness(niceness_);
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait_for(lock, http_params::kThreadIdleTime, [this] { return stopping_ || !jobs_.empty(); });
    --free_threads_;
    if (jobs_.empty()) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    ++busy_threads_;
    lock.unlock();
    job.run();
    job.run = nullptr;  // It may hold memory and reservations.
    lock.lock();
    if (--jobs_of_owner_[job.owner] == 0) jobs_of_owner_.erase(job.owner);
    --busy_threads_;
    ++free_threads_;
  }
}

void BlockingJobs::reap() {
  threads_.remove_if(
      [](const auto& thread) { return thread.wait_for(std::chrono::seconds(0)) == std::future_status::ready; });
}

}  // namespace driftwell
