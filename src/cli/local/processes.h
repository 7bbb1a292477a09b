// The server processes of a run. Each leads a process group, and none outlives this process, however it ends.
#pragma once

#include <string>
#include <vector>

#include "cli/local/run_folder.h"

namespace driftwell {

// Use it from the main thread only: the kernel ties a child's life to the thread that started it.
class ServerProcesses {
 public:
  struct Exit {
    std::string name;
    bool gave_up;  // It ended with an error of its own, and not by a signal.
    std::string how;
  };

  // Starts each one's command, with its output going to its log.
  ServerProcesses(const RunFolder& folder, std::vector<LocalServer> servers);
  ~ServerProcesses() { stop(); }
  ServerProcesses(const ServerProcesses&) = delete;
  ServerProcesses& operator=(const ServerProcesses&) = delete;

  // With their process IDs.
  const std::vector<LocalServer>& servers() const { return servers_; }

  // Those that have ended since the last call. Never blocks.
  std::vector<Exit> reap();
  // Ends them all, and any that someone has started again from its command. Returns once they are gone.
  void stop();

 private:
  std::vector<pid_t> running() const;

  std::vector<LocalServer> servers_;
  std::vector<pid_t> children_;  // Not yet reaped.
};

}  // namespace driftwell
