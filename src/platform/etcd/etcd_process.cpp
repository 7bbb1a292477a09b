#include "platform/etcd/etcd_process.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <sstream>

namespace driftwell {
namespace {

namespace fs = std::filesystem;

// etcd takes only "host:port", even for a socket, which it then makes in its working folder.
constexpr const char* kSocket = "client:0";

std::string voter_url(ServerId voter) { return "unix://" + voter_socket(voter); }

std::vector<std::string> etcd_arguments(const EtcdConfig& config, const EtcdCluster& etcd_cluster) {
  std::vector<std::string> arguments = {
      find_etcd(), fmt::format("--name={:08x}", config.self), "--data-dir=data",
      fmt::format("--initial-cluster-token={:016x}", etcd_cluster.id), "--listen-peer-urls=" + voter_url(config.self),
      "--initial-advertise-peer-urls=" + voter_url(config.self), fmt::format("--listen-client-urls=unix://{}", kSocket),
      fmt::format("--advertise-client-urls=unix://{}", kSocket), "--enable-grpc-gateway=false",
      // An election takes one to two timeouts. This one is ten round trips between distant labs.
      "--heartbeat-interval=50", "--election-timeout=400", "--pre-vote",
      // A voter never restarts from its folder, so syncing it would protect nothing.
      "--unsafe-no-fsync",
      // Only the newest value matters.
      "--auto-compaction-retention=30s", "--snapshot-count=1000", "--max-snapshots=1", "--max-wals=1", "--logger=zap",
      "--log-outputs=stderr", "--log-level=panic"};

  std::vector<std::string> members;
  for (const EtcdCluster::Voter& voter : etcd_cluster.voters) {
    members.push_back(fmt::format("{:08x}={}", voter.server, voter_url(voter.server)));
  }
  arguments.push_back(fmt::format("--initial-cluster={}", fmt::join(members, ",")));
  return arguments;
}

// etcd has no flag for the size of its log files. But it leaves them sparse on a file system that cannot allocate room
// ahead, so this makes every file system answer like one of those. It lasts for this process and what it executes.
void refuse_fallocate() {
  sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fallocate, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EOPNOTSUPP),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(rules), rules};
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0) ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter);
}

// vfork, because fork would copy the page tables of a server's gigabytes, and posix_spawn cannot tie the child's life
// to its parent's.
[[gnu::noinline]] pid_t spawn(char* const* arguments, char* const* environment, int directory,
                              bool may_set_room_aside) {
  const pid_t parent = ::getpid();
  const pid_t child = ::vfork();
  if (child != 0) return child;
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent && ::fchdir(directory) == 0) {
    ::close_range(STDERR_FILENO + 1, ~0U, 0);
    if (!may_set_room_aside) refuse_fallocate();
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

// A new etcd opens its port, asks the others in the order of their URLs whether it has been a member before, and only
// then answers anyone. Started together, they would wait a second for each other in turn.
Duration head_start_to_give(const EtcdConfig& config, const EtcdCluster& etcd_cluster) {
  constexpr Duration kHeadStart = std::chrono::milliseconds(250);  // To be refused by four others, 40 ms away.
  const auto first = std::ranges::min_element(etcd_cluster.voters, {}, &EtcdCluster::Voter::server);
  return first == etcd_cluster.voters.end() || first->server == config.self ? Duration::zero() : kHeadStart;
}

EtcdProcess::EtcdProcess(const Clock& clock, const EtcdConfig& config, const EtcdCluster& etcd_cluster)
    : folder_(config.folder / fmt::format("{:016x}", etcd_cluster.id)) {
  std::error_code error;
  fs::create_directories(folder_, error);
  fs::permissions(folder_, fs::perms::owner_all, error);
  directory_ = Descriptor(::open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory_) throw DiskError("cannot make {}: {}", folder_.string(), error.message());
  gate_.emplace(clock, config, etcd_cluster, sockets());

  std::vector<std::string> arguments = etcd_arguments(config, etcd_cluster);
  // Nothing is inherited: etcd would obey any ETCD_* variable, and any proxy.
  std::vector<std::string> environment = {"GOMAXPROCS=1"};
  pid_ = spawn(pointers(arguments).data(), pointers(environment).data(), directory_.get(), config.may_set_room_aside);
  if (pid_ < 0) throw Error("cannot start etcd: {}", std::strerror(errno));
}

EtcdProcess::~EtcdProcess() {
  if (pid_ != 0) {
    ::kill(pid_, SIGKILL);
    while (::waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) continue;
  }
  gate_.reset();
  std::error_code ignored;
  fs::remove_all(folder_, ignored);
}

bool EtcdProcess::running() {
  int status = 0;
  if (pid_ == 0 || ::waitpid(pid_, &status, WNOHANG) == 0) return pid_ != 0;
  pid_ = 0;
  if (WIFSIGNALED(status)) {
    spdlog::warn("this server's etcd was ended by signal {}", WTERMSIG(status));
  } else {
    spdlog::error("this server's etcd gave up with status {}; it says why on stderr, and `driftwell doctor` may too",
                  WEXITSTATUS(status));
  }
  return false;
}

// Through the descriptor, since a socket's path can have only 108 bytes.
std::string EtcdProcess::sockets() const { return fmt::format("/proc/self/fd/{}", directory_.get()); }

std::string EtcdProcess::client_target() const { return fmt::format("unix:{}/{}", sockets(), kSocket); }

}  // namespace driftwell
