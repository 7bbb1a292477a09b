// Measures the layer between a server and real etcd, with TLS, on one machine.
//
//   etcd_bench changes ROUNDS ROUND_TRIP_MS    How long founding, adding a voter and losing the leader take.
//   etcd_bench swaps COUNT RATE LARGE_EVERY    The size of etcd's folder and memory over COUNT swaps of 2 kB, at most
//                                              RATE a second, of which every LARGE_EVERY-th has 8 MB.
#include <sys/stat.h>

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <list>

#include "platform/etcd/params.h"
#include "platform/network/listen.h"
#include "tests/contract/real_etcd.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
namespace asio = boost::asio;
namespace fs = std::filesystem;
using asio::ip::tcp;
using boost::system::error_code;

// Stands before each server's port for etcd, and makes the servers seem far apart.
class DelayingProxy {
 public:
  static constexpr int kPortShift = 10;

  DelayingProxy(const RealEtcd& rig, Duration round_trip) : one_way_(round_trip / 2) {
    for (const RealEtcd::Server& server : rig.servers) {
      listen_for_servers(acceptors_.emplace_back(context_), server.address.plus(kEtcdPortOffset));
      accept(acceptors_.back());
    }
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~DelayingProxy() { context_.stop(); }

 private:
  using Socket = std::shared_ptr<tcp::socket>;

  void after(Duration delay, Task task) {
    const auto timer = std::make_shared<asio::steady_timer>(context_, delay);
    timer->async_wait([timer, task = std::move(task)](const error_code&) { task(); });
  }

  void accept(tcp::acceptor& acceptor) {
    acceptor.async_accept([this, &acceptor](const error_code&, tcp::socket accepted) {
      const Socket near = std::make_shared<tcp::socket>(std::move(accepted));
      tcp::endpoint target = acceptor.local_endpoint();
      target.port(target.port() + kPortShift);
      after(2 * one_way_, [this, near, target] {  // TCP's own handshake.
        const Socket far = std::make_shared<tcp::socket>(context_);
        if (error_code error; far->connect(target, error)) return;
        for (const Socket& socket : {near, far}) socket->set_option(tcp::no_delay(true));
        pump(near, far);
        pump(far, near);
      });
      accept(acceptor);
    });
  }

  void pump(const Socket& from, const Socket& to) {
    const auto bytes = std::make_shared<Bytes>(1 << 16, 0);
    from->async_read_some(asio::buffer(*bytes), [this, from, to, bytes](const error_code& error, size_t size) {
      after(one_way_, [to, bytes, size, error] {
        error_code ignored;
        asio::write(*to, asio::buffer(*bytes, size), ignored);
        if (error) to->close(ignored);
      });
      if (!error) pump(from, to);
    });
  }

  Duration one_way_;
  asio::io_context context_;
  std::list<tcp::acceptor> acceptors_;
  std::jthread thread_;
};

void measure_changes(int rounds, Duration round_trip) {
  RealEtcd rig(/*uses_tls=*/true, DelayingProxy::kPortShift);
  const DelayingProxy proxy(rig, round_trip);
  std::map<std::string, std::vector<double>> times_s;
  const auto time = [&](const std::string& what, const auto& action) {
    const Instant start = rig.now();
    action();
    times_s[what].push_back(seconds(rig.now() - start));
  };
  for (int generation = 1; generation <= rounds; ++generation) {
    const auto add = [&](size_t through, size_t learner) {
      rig.consensus(learner).join(generation, rig.address(learner), rig.insist_on_learner(through, learner));
      rig.insist_on_promotion(through, learner);
    };
    time("1 found and swap", [&] { rig.start(generation, 1); });
    for (size_t server = 1; server < 5; ++server) {
      time("2 add and promote", [&] { add(0, server); });
      time("2 then the new voter's first read", [&] { rig.insist([&] { return rig.read_all(server); }); });
    }
    rig.wait(300ms);
    time("3 swap on etcd's leader", [&] { rig.insist([&] { return rig.swap(0, "first", "a"); }); });
    time("4 swap on a follower", [&] { rig.insist([&] { return rig.swap(1, "a", "b"); }); });
    rig.silence(0);
    time("5 read and swap after etcd's leader hangs", [&] {
      rig.insist([&] { return rig.read_all(1); });
      rig.insist([&] { return rig.swap(1, "b", "c"); });
    });
    time("6 add and promote beside the silent member", [&] { add(1, 5); });
    time("7 remove the silent member", [&] { rig.insist_on_removal(1, 0); });
    // After this many writes etcd sends a learner a snapshot in place of its log.
    for (int i = 0; i < 2 * etcd_params::kWritesPerSnapshot; ++i) rig.consensus(1).swap("c", "c", {}, [](auto) {});
    rig.wait(1s);
    time("8 add and promote from a snapshot", [&] { add(1, 0); });
    time("8 then the new voter's first read", [&] { rig.insist([&] { return rig.read_all(0); }); });
    for (size_t server = 0; server < EtcdRig::kServers; ++server) time("9 stop", [&] { rig.consensus(server).stop(); });
  }
  for (auto& [what, times] : times_s) {
    std::ranges::sort(times);
    fmt::print("{:<45} least {:.3f} s, median {:.3f}, most {:.3f} ({} tries)\n", what, times.front(),
               times[times.size() / 2], times.back(), times.size());
  }
}

double folder_mb(const fs::path& folder) {
  constexpr double kBlockBytes = 512;
  double bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator file(folder, error); file != end(file); file.increment(error)) {
    struct stat status {};
    if (::lstat(file->path().c_str(), &status) == 0) bytes += static_cast<double>(status.st_blocks) * kBlockBytes;
  }
  return bytes / 1e6;
}

double resident_mb(pid_t pid) {
  double total_pages = 0, resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> total_pages >> resident_pages;
  return resident_pages * ::getpagesize() / 1e6;
}

// The swaps leave the head as it is, so that several can be in flight and weeks fit into minutes.
void measure_swaps(uint64_t count, double rate, uint64_t large_every) {
  constexpr size_t kVoters = 3, kRing = 8, kInFlight = 16, kReports = 20;
  RealEtcd rig(/*uses_tls=*/true);
  rig.start(1, kVoters);
  const Bytes small = random_bytes(2000), large = random_bytes(8 << 20);
  const Instant start = rig.now();
  uint64_t sent = 0, answered = 0, written = 0;
  Task send = [&] {
    while (written < count && sent - answered < kInFlight &&
           static_cast<double>(sent) < rate * seconds(rig.now() - start)) {
      ++sent;
      const Consensus::Keys entry{{std::to_string(sent % kRing), sent % large_every == 0 ? large : small}};
      rig.consensus(0).swap("first", "first", entry, [&](const std::optional<Bytes>& head) {
        ++answered;
        if (head) ++written;
        if (head) send();
      });
    }
  };
  for (size_t report = 1; report <= kReports; ++report) {
    double most_folder_mb = 0, most_resident_mb = 0;
    while (written < count * report / kReports) {
      send();
      rig.wait(100ms);
      for (size_t server = 0; server < kVoters; ++server) {
        most_folder_mb = std::max(most_folder_mb, folder_mb(rig.servers[server].folder));
        most_resident_mb = std::max(most_resident_mb, resident_mb(rig.etcd_pid(server)));
      }
    }
    fmt::print(
        "{:5.0f} s, {:7} swaps, {} failed. Most since the last line: folder {:.0f} MB, etcd's memory {:.0f} MB, "
        "this program's {:.0f} MB\n",
        seconds(rig.now() - start), written, answered - written, most_folder_mb, most_resident_mb,
        resident_mb(::getpid()));
    std::fflush(stdout);
  }
  rig.run_until([&] { return answered == sent; });
  const Instant joining = rig.now();
  rig.add_voter(0, 1, kVoters);
  fmt::print("A new voter then joined and answered a read in {:.2f} s.\n", seconds(rig.now() - joining));
}

}  // namespace
}  // namespace driftwell

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() == 3 && words[0] == "changes") {
    driftwell::measure_changes(std::stoi(words[1]), std::chrono::milliseconds(std::stoi(words[2])));
  } else if (words.size() == 4 && words[0] == "swaps") {
    driftwell::measure_swaps(std::stoull(words[1]), std::stod(words[2]), std::stoull(words[3]));
  } else {
    throw driftwell::InputError(
        "usage: etcd_bench changes ROUNDS ROUND_TRIP_MS | etcd_bench swaps COUNT RATE LARGE_EVERY");
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return EXIT_FAILURE;
}
