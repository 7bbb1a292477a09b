#include "platform/http/http_threads.h"

#include <boost/asio/post.hpp>
#include <utility>

namespace driftwell {

void HttpInbox::post(std::function<void()> work) {
  const std::lock_guard lock(mutex_);
  if (context_ != nullptr) boost::asio::post(*context_, std::move(work));
}

void HttpInbox::close() {
  const std::lock_guard lock(mutex_);
  context_ = nullptr;
}

void BlockingJobs::start(std::function<void()> job) {
  // The job is destroyed on its own thread as soon as it has run, since it may hold memory and reservations.
  jobs_.push_back(std::async(std::launch::async, [job = std::move(job)]() mutable { std::exchange(job, nullptr)(); }));
}

void BlockingJobs::reap() {
  jobs_.remove_if([](const auto& job) { return job.wait_for(std::chrono::seconds(0)) == std::future_status::ready; });
}

}  // namespace driftwell
