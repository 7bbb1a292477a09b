#include "formats/isolated_file.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/own_program.h"
#include "formats/hdf5.h"

namespace driftwell {
namespace {

// For opening the file or reading one batch, which take well under a second. A slow disk does not count against it.
constexpr time_t kMaxCpuSeconds = 20;
// The child has no output of its own, so its socket to the parent takes that place.
constexpr int kChildSocket = STDOUT_FILENO;
// This marks the child.
constexpr const char* kChildVariable = "DRIFTWELL_ISOLATED_READER";

// With a size of 0, the path of the file to open follows.
struct Request {
  uint64_t first;
  uint64_t size;
  uint64_t type;
};

// One end of a socket pair. It throws DataError once the other end has gone.
class Channel {
 public:
  explicit Channel(int socket) : socket_(socket) {}
  Channel(const Channel&) = delete;
  ~Channel() { ::close(socket_); }

  template <Plain T>
  void put(const T& value) const {
    write(&value, sizeof value);
  }
  template <class List>
  void put_list(const List& list) const {
    put(list.size());
    write(list.data(), list.size() * sizeof list[0]);
  }

  template <Plain T>
  T get() const {
    T value;
    read(&value, sizeof value);
    return value;
  }
  template <class List>
  void get_list(List& list) const {
    list.resize(get<size_t>());
    read(list.data(), list.size() * sizeof list[0]);
  }

 private:
  void write(const void* bytes, size_t size) const {
    for (size_t done = 0; done < size;) {
      done += moved(::send(socket_, static_cast<const char*>(bytes) + done, size - done, MSG_NOSIGNAL));
    }
  }
  void read(void* bytes, size_t size) const {
    for (size_t done = 0; done < size;) {
      done += moved(::recv(socket_, static_cast<char*>(bytes) + done, size - done, MSG_WAITALL));
    }
  }
  static size_t moved(ssize_t result) {
    if (result > 0) return result;
    if (result < 0 && errno == EINTR) return 0;
    throw DataError("it is corrupt: the HDF5 library crashed or hung on it");
  }

  int socket_;
};

template <class Visit>
void for_each_column(Batch& batch, const Visit& visit) {
  visit(batch.id);
  visit(batch.mass);
  visit(batch.position);
  visit(batch.velocity);
  visit(batch.residual);
}

// Does a piece of the child's work, and sends why it failed, or nothing. Returns whether it succeeded.
bool attempt(const Channel& parent, const std::function<void()>& work) {
  const itimerval limit{.it_value = {.tv_sec = kMaxCpuSeconds}};
  ::setitimer(ITIMER_PROF, &limit, nullptr);
  std::string failure;
  try {
    work();
  } catch (const std::exception& error) {
    failure = *error.what() != '\0' ? error.what() : "it cannot be read";
  }
  parent.put_list(failure);
  return failure.empty();
}

// The child's whole life.
[[noreturn]] void serve(const Channel& parent, const FileOpener& open) {
  const rlimit no_core{};
  ::setrlimit(RLIMIT_CORE, &no_core);
  ::dup2(::open("/dev/null", O_WRONLY), STDERR_FILENO);  // The parent has the one thing to say.
  std::unique_ptr<SnapshotFile> file;
  try {
    for (Batch batch;;) {
      const auto request = parent.get<Request>();
      if (request.size == 0) {
        std::string path;
        parent.get_list(path);
        if (!attempt(parent, [&] { file = open(path); })) break;
        parent.put(file->header());
        continue;
      }
      batch.type = static_cast<uint8_t>(request.type);
      batch.resize(request.size);
      if (!attempt(parent, [&] { file->read(request.first, batch); })) break;
      for_each_column(batch, [&](const auto& column) { parent.put_list(column); });
    }
  } catch (const std::exception&) {
    ::_exit(1);
  }
  ::_exit(0);
}

class IsolatedFile : public SnapshotFile {
 public:
  IsolatedFile(pid_t process, int socket) : process_(process), child_(socket) {}
  ~IsolatedFile() override {
    ::kill(process_, SIGKILL);
    ::waitpid(process_, nullptr, 0);
  }

  void open(const std::filesystem::path& path) {
    child_.put(Request{});
    child_.put_list(path.string());
    await_success();
    header_ = child_.get<SnapshotHeader>();
  }

  // Starting a process takes far longer than reading a small file.
  bool move_on_to(const std::filesystem::path& path) override {
    if (!hdf5::is_file(path)) return false;
    open(path);
    return true;
  }

  void read(uint64_t first, Batch& batch) override {
    DW_CHECK(batch.size() > 0);
    child_.put(Request{first, batch.size(), batch.type});
    await_success();
    for_each_column(batch, [&](auto& column) { child_.get_list(column); });
  }

 private:
  void await_success() const {
    std::string failure;
    child_.get_list(failure);
    if (!failure.empty()) throw DataError("{}", failure);
  }

  pid_t process_;
  Channel child_;
};

// Returns the error's number, or 0.
int start_child(int socket, pid_t& process) {
  std::vector<std::string> variables{fmt::format("{}=1", kChildVariable)};
  for (const char* name : {"LD_LIBRARY_PATH", "HDF5_PLUGIN_PATH"}) {
    if (const char* value = std::getenv(name)) variables.push_back(fmt::format("{}={}", name, value));
  }
  std::vector<char*> environment(variables.size() + 1);
  std::ranges::transform(variables, environment.begin(), [](std::string& variable) { return variable.data(); });
  std::string name = "driftwell-reader";
  const std::array<char*, 2> arguments{name.data(), nullptr};
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, socket, kChildSocket);
  const int error = ::posix_spawn(&process, own_program(), &actions, nullptr, arguments.data(), environment.data());
  ::posix_spawn_file_actions_destroy(&actions);
  return error;
}

}  // namespace

std::unique_ptr<SnapshotFile> open_isolated(const std::filesystem::path& path) {
  const auto cannot_start = [](int error) {
    return Error("cannot start a process: {}", std::generic_category().message(error));
  };
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) throw cannot_start(errno);
  pid_t process = 0;
  const int error = start_child(sockets[1], process);
  ::close(sockets[1]);
  if (error != 0) {
    ::close(sockets[0]);
    throw cannot_start(error);
  }
  auto file = std::make_unique<IsolatedFile>(process, sockets[0]);
  file->open(path);
  return file;
}

void serve_if_isolated(const FileOpener& open) {
  if (std::getenv(kChildVariable) != nullptr) serve(Channel(kChildSocket), open);
}

}  // namespace driftwell
