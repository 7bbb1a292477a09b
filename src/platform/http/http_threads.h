// The threads of an HTTP server: one that serves all connections, and one for each job that blocks.
#pragma once

#include <boost/asio/io_context.hpp>
#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <string>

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

// Runs each job on a thread that it may block. Threads are started when none is free, and end after a while without
// work. A job waits only if `max_threads` are busy. Used on the server's thread.
class BlockingJobs {
 public:
  // A higher `niceness` makes its threads give way to the process's others.
  explicit BlockingJobs(size_t max_threads, int niceness = 0) : max_threads_(max_threads), niceness_(niceness) {}
  // Waits for the jobs that are running.
  ~BlockingJobs();

  // Throws std::system_error if the system has no thread to give.
  void start(const std::string& owner, std::function<void()> job);
  // Whether that owner has fewer jobs than there are threads left, apart from the operators' part. So no owner takes
  // over half of what the others leave (Choudhury and Hahne 1998), and one with no job gets any thread that is left.
  bool has_room_for(const std::string& owner);
  // Frees what is left of the threads that have ended.
  void reap();

 private:
  struct Job {
    std::string owner;
    std::function<void()> run;
  };

  void work();

  const size_t max_threads_;
  const int niceness_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<Job> jobs_;                         // There is a free thread for each, unless no more may be started.
  std::map<std::string, size_t> jobs_of_owner_;  // Waiting or running. It lists no owner without one.
  size_t busy_threads_ = 0;
  size_t free_threads_ = 0;
  bool stopping_ = false;
  std::list<std::future<void>> threads_;  // Destroying one waits for its thread.
};

}  // namespace driftwell
