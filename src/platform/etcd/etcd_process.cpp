#include "platform/etcd/etcd_process.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <sstream>

#include "platform/etcd/params.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kScheme = "unix://";

std::vector<std::string> etcd_arguments(uint64_t generation, const std::string& address,
                                        const std::vector<EtcdMember>& members) {
  using namespace etcd_params;
  std::vector<std::string> others;
  for (const EtcdMember& member : members) {
    if (member.address != address)
      others.push_back(fmt::format(",{}={}", member.address, etcd_peer_url(member.address)));
  }
  return {find_etcd(), "--name=" + address, "--data-dir=data",
          fmt::format("--initial-cluster={}={}{}", address, etcd_peer_url(address), fmt::join(others, "")),
          fmt::format("--initial-cluster-state={}", members.empty() ? "new" : "existing"),
          fmt::format("--initial-cluster-token={:016x}", generation),
          "--initial-advertise-peer-urls=" + etcd_peer_url(address),
          fmt::format("--listen-peer-urls={}{}", kScheme, kEtcdPeerSocket),
          fmt::format("--listen-client-urls={}{}", kScheme, kEtcdClientSocket),
          fmt::format("--advertise-client-urls={}{}", kScheme, kEtcdClientSocket), "--enable-grpc-gateway=false",
          fmt::format("--heartbeat-interval={}", kHeartbeat.count()),
          fmt::format("--election-timeout={}", kElectionTimeout.count()), "--pre-vote",
          // The pool's leader knows who is alive. etcd's own check refuses any change for 5 s after the last.
          "--strict-reconfig-check=false",
          // A member never restarts from its folder, so syncing it would protect nothing.
          "--unsafe-no-fsync", fmt::format("--max-request-bytes={}", kMaxRequestBytes),
          // Only the newest values matter.
          fmt::format("--auto-compaction-retention={}s", kHistory.count()),
          fmt::format("--quota-backend-bytes={}", kDatabaseQuotaBytes),
          fmt::format("--snapshot-count={}", kWritesPerSnapshot), "--max-snapshots=1", "--max-wals=1", "--logger=zap",
          "--log-outputs=stderr", "--log-level=panic"};
}

// vfork, because fork would copy the page tables of a server's gigabytes, and posix_spawn cannot tie the child's life
// to its parent's.
[[gnu::noinline]] pid_t spawn(char* const* arguments, char* const* environment, int directory) {
  const pid_t parent = ::getpid();
  const rlimit memory{etcd_params::kMaxMemoryBytes, etcd_params::kMaxMemoryBytes};
  const pid_t child = ::vfork();
  if (child != 0) return child;
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent && ::fchdir(directory) == 0) {
    ::setrlimit(RLIMIT_DATA, &memory);
    ::close_range(STDERR_FILENO + 1, ~0U, 0);
    ::execve(arguments[0], arguments, environment);
  }
  ::_exit(EXIT_FAILURE);
}

std::vector<char*> pointers(std::vector<std::string>& strings) {
  std::vector<char*> result;
  for (std::string& text : strings) result.push_back(text.data());
  result.push_back(nullptr);
  return result;
}

}  // namespace

std::string etcd_peer_url(const std::string& address) { return fmt::format("{}{}", kScheme, address); }

std::string address_in_peer_url(const std::string& url) { return url.substr(std::min(url.size(), kScheme.size())); }

bool etcd_has_started(const EtcdFolder& folder) {
  return ::access(folder.path_of("data/member/wal").c_str(), F_OK) == 0;
}

fs::path find_etcd() {
  std::error_code ignored;
  const char* const path = std::getenv("PATH");
  std::istringstream folders(fs::read_symlink("/proc/self/exe", ignored).parent_path().string() + ":" +
                             (path ? path : "/usr/bin"));
  for (std::string folder; std::getline(folders, folder, ':');) {
    const fs::path program = fs::path(folder) / "etcd";
    if (fs::is_regular_file(program, ignored) && ::access(program.c_str(), X_OK) == 0) return fs::absolute(program);
  }
  throw Error("etcd is neither beside this program nor on the PATH: install Debian's etcd-server");
}

EtcdProcess::EtcdProcess(const EtcdFolder& folder, uint64_t generation, const std::string& address,
                         const std::vector<EtcdMember>& members) {
  std::vector<std::string> arguments = etcd_arguments(generation, address, members);
  // Nothing is inherited: etcd would obey any ETCD_* variable, and any proxy. The memory limit here only makes it
  // collect its garbage sooner.
  std::vector<std::string> environment = {"GOMAXPROCS=1",
                                          fmt::format("GOMEMLIMIT={}", etcd_params::kMaxMemoryBytes * 3 / 4)};
  pid_ = spawn(pointers(arguments).data(), pointers(environment).data(), folder.descriptor());
  if (pid_ < 0) throw Error("cannot start etcd: {}", std::strerror(errno));
}

EtcdProcess::~EtcdProcess() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  while (::waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) continue;
}

bool EtcdProcess::is_running() {
  int status = 0;
  if (pid_ == 0 || ::waitpid(pid_, &status, WNOHANG) == 0) return pid_ != 0;
  pid_ = 0;
  if (WIFSIGNALED(status)) {
    spdlog::warn("this server's etcd was ended by signal {}", WTERMSIG(status));
  } else if (WEXITSTATUS(status) == EXIT_SUCCESS) {
    spdlog::info("this server's etcd has stopped, as it does when it is removed from its cluster");
  } else {
    spdlog::error("this server's etcd gave up with status {}; it says why on stderr, and `driftwell doctor` may too",
                  WEXITSTATUS(status));
  }
  return false;
}

}  // namespace driftwell
