// Usage: network_bench SERVERS MEGABYTES tls|plain
// Starts that many processes on loopback. In each round every one sends that much, split among all the others, and
// waits for theirs. Prints what this costs the first of them.
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "platform/event_loop.h"
#include "platform/machine.h"
#include "platform/network/tcp_network.h"

namespace driftwell {
namespace {

constexpr uint16_t kPort = 17400;
constexpr size_t kRounds = 20;
constexpr size_t kSmallRounds = 200;

double cpu_ms() {
  timespec used{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return static_cast<double>(used.tv_sec) * 1e3 + static_cast<double>(used.tv_nsec) / 1e6;
}

std::string status_line(const std::string& key) {
  std::ifstream status("/proc/self/status");
  std::string line;
  while (std::getline(status, line) && !line.starts_with(key)) continue;
  return line.substr(line.find_first_of("0123456789"));
}

std::string name_of(size_t server) { return fmt::format("s{}", server); }
Address address_of(size_t server) { return {fmt::format("127.74.{}.{}", server / 200, server % 200 + 1), kPort}; }

class Exchanger {
 public:
  Exchanger(const Credentials& credentials, size_t self, size_t servers, bool tls)
      : self_(self), servers_(servers), network_(loop_, credentials, {.listen = address_of(self), .tls = tls}) {
    for (size_t peer = 0; peer < servers; ++peer)
      network_.set_address(server_id(name_of(peer)), address_of(peer).text());
    network_.on_packet(Lane::step, [this](ServerId, const Packet&) {
      if (++received_ >= expected_) loop_.stop();
    });
  }

  // Returns the CPU time.
  double exchange(size_t rounds, size_t packet_bytes) {
    const SharedBytes body = share(Bytes(packet_bytes, 'x'));
    const double before = cpu_ms();
    for (size_t round = 0; round < rounds; ++round) {
      for (size_t offset = 1; offset < servers_; ++offset) {
        network_.send(server_id(name_of((self_ + offset) % servers_)), Lane::step, {"head", body});
      }
      expected_ += servers_ - 1;
      while (received_ < expected_) loop_.run();
    }
    return cpu_ms() - before;
  }

 private:
  size_t self_;
  size_t servers_;
  EventLoop loop_;
  TcpNetwork network_;
  size_t received_ = 0;
  size_t expected_ = 0;
};

[[noreturn]] void run_server(const std::filesystem::path& folder, size_t self, size_t servers, double megabytes,
                             bool tls) {
  tune_process(1);
  spdlog::set_level(spdlog::level::warn);
  const Credentials credentials(folder / name_of(self), read_invitation(folder / "invitation"), name_of(self), {});
  Exchanger exchanger(credentials, self, servers, tls);
  ::sleep(2);  // Until all listen.
  const auto peers = static_cast<double>(servers - 1);
  const double first_ms = exchanger.exchange(1, 0);
  const std::string idle = status_line("VmRSS");
  const double small_ms = exchanger.exchange(kSmallRounds, 100);
  const double bulk_ms = exchanger.exchange(kRounds, static_cast<size_t>(megabytes * 1e6 / peers));
  if (self == 0) {
    fmt::print(
        "CPU: {:.1f} ms for first contact with a peer; {:.0f} us a small packet and {:.2f} ms a MB, out and in\n",
        first_ms / peers, small_ms * 1e3 / peers / kSmallRounds, bulk_ms / megabytes / kRounds);
    fmt::print("memory: {} once connected, {} at most; {} threads\n", idle, status_line("VmHWM"),
               status_line("Threads"));
    std::fflush(stdout);
  }
  ::sleep(1);  // Until the last packets have left.
  std::_Exit(0);
}

}  // namespace
}  // namespace driftwell

int main(int argc, char** argv) {
  using namespace driftwell;
  if (argc != 4) return 2;
  const size_t servers = std::stoul(argv[1]);
  const auto folder = std::filesystem::temp_directory_path() / fmt::format("network-bench-{}", ::getpid());
  write_invitation(folder / "invitation", Authority(folder).invite("lab", std::chrono::hours(1), {}));
  for (size_t server = 0; server < servers; ++server) {
    if (::fork() == 0) run_server(folder, server, servers, std::stod(argv[2]), std::string(argv[3]) == "tls");
  }
  while (::wait(nullptr) > 0) continue;
  std::filesystem::remove_all(folder);
}
