#include "cli/local/processes.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include "platform/files.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// All that a server has acknowledged is on its disk, so a kill after this time loses nothing.
constexpr auto kGrace = 2s;
// A killed process lingers until its writes are done and its memory is freed.
constexpr auto kTimeout = 20s;
constexpr int kCannotExecute = 127;

pid_t spawn(const std::vector<std::string>& command, const std::filesystem::path& log) {
  const Descriptor input(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const Descriptor output(::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!output) throw DiskError("cannot write {}: {}", log.string(), std::strerror(errno));
  std::vector<char*> arguments(command.size() + 1);
  std::transform(command.begin(), command.end(), arguments.begin(),
                 [](const std::string& word) { return const_cast<char*>(word.c_str()); });

  const pid_t parent = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) throw Error("cannot start a server: {}", std::strerror(errno));
  if (pid > 0) {
    ::setpgid(pid, pid);  // On both sides, so that it holds whichever runs first.
    return pid;
  }
  ::setpgid(0, 0);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::dup2(input.get(), STDIN_FILENO);
  ::dup2(output.get(), STDOUT_FILENO);
  ::dup2(output.get(), STDERR_FILENO);
  ::closefrom(STDERR_FILENO + 1);
  if (::getppid() == parent) ::execv(arguments[0], arguments.data());
  ::_exit(kCannotExecute);
}

// The folder that a process serves, if it is a `driftwell server`.
std::string served_dir(const std::filesystem::path& process) {
  std::ifstream file(process / "cmdline");
  std::array<std::string, 9> words;
  for (std::string& word : words) std::getline(file, word, '\0');
  const size_t first = words[1] == "--argv0" ? 6 : 1;  // After the words that packaging/launcher.c adds.
  return words[first] == "server" && words[first + 1] == "--dir" ? words[first + 2] : "";
}

// A group that the server does not lead is its caller's, and is left alone.
void signal_server(pid_t pid, int signal) { ::kill(::getpgid(pid) == pid ? -pid : pid, signal); }

template <class Done>
void wait_until(std::chrono::seconds limit, const Done& done) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (!done() && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(10ms);
}

}  // namespace

ServerProcesses::ServerProcesses(const RunFolder& folder, std::vector<LocalServer> servers)
    : servers_(std::move(servers)) {
  std::filesystem::create_directories(folder.logs());
  for (LocalServer& server : servers_) {
    server.pid = spawn(server.command, folder.log_file(server.name));
    children_.push_back(server.pid);
  }
}

std::vector<ServerProcesses::Exit> ServerProcesses::reap() {
  std::vector<Exit> exits;
  for (siginfo_t info{}; ::waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT) == 0 && info.si_pid != 0; info = {}) {
    if (std::erase(children_, info.si_pid) > 0) {
      ::kill(-info.si_pid, SIGKILL);  // Before it is reaped, while its number cannot be anyone else's.
      const auto server = std::find_if(servers_.begin(), servers_.end(), [&](auto& s) { return s.pid == info.si_pid; });
      const bool exited = info.si_code == CLD_EXITED;
      exits.push_back({server->name, exited && info.si_status != 0,
                       fmt::format("{} {}", exited ? "ended with status" : "was killed by signal", info.si_status)});
    }
    ::waitpid(info.si_pid, nullptr, 0);
  }
  return exits;
}

std::vector<pid_t> ServerProcesses::running() const {
  std::set<std::string> dirs;
  for (const LocalServer& server : servers_) dirs.insert(server.dir);
  std::set<pid_t> pids(children_.begin(), children_.end());
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; !error && entry != end; entry.increment(error)) {
    const pid_t pid = std::atoi(entry->path().filename().c_str());
    if (pid > 0 && dirs.contains(served_dir(entry->path()))) pids.insert(pid);
  }
  return {pids.begin(), pids.end()};
}

void ServerProcesses::stop() {
  if (servers_.empty()) return;
  for (const pid_t pid : running()) {
    ::kill(pid, SIGINT);  // SIGTERM would make it hand its work over first.
    signal_server(pid, SIGCONT);
  }
  const auto all_gone = [&] {
    reap();
    siginfo_t info{};
    return ::waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT) != 0 && running().empty();
  };
  wait_until(kGrace, all_gone);
  for (const pid_t pid : running()) signal_server(pid, SIGKILL);
  wait_until(kTimeout, all_gone);
  servers_.clear();
  children_.clear();
}

}  // namespace driftwell
