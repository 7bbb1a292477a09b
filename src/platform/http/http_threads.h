// The threads of an HTTP server: one that serves all connections, and one for each job that blocks.
#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <future>
#include <list>
#include <memory>
#include <mutex>

namespace driftwell {

// Passes work to the server's thread from any other. It may outlive the server, and then drops the work.
class HttpInbox {
 public:
  explicit HttpInbox(boost::asio::io_context& context) : context_(&context) {}

  void post(std::function<void()> work);
  void close();

 private:
  std::mutex mutex_;
  boost::asio::io_context* context_;
};

// Used on the server's thread. The limit on requests in progress is what bounds the number of threads.
class BlockingJobs {
 public:
  // Throws std::system_error if the system has no thread to give.
  void start(std::function<void()> job);
  // Frees the threads of the jobs that have ended.
  void reap();

 private:
  std::list<std::future<void>> jobs_;  // Destroying one waits for its job.
};

}  // namespace driftwell
