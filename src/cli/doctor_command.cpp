// `driftwell doctor`: takes the flags of `server`, and says what would keep that server from working well.
#include <sys/timex.h>
#include <unistd.h>

#include "api/admin_routes.h"
#include "app/server_folder.h"
#include "cli/admin/remote_pool.h"
#include "cli/commands.h"
#include "cli/scratch_folder.h"
#include "cli/server_options.h"
#include "gravity/simd.h"
#include "platform/machine.h"
#include "platform/network/dial.h"
#include "platform/posix_disk.h"
#include "platform/proto_json.h"
#include "platform/trust/peer_authorizer.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;
using Stopwatch = std::chrono::steady_clock;

constexpr auto kTimeToDialBack = std::chrono::seconds(6);
constexpr size_t kTrialBytes = 32 << 20;
constexpr double kSlowDiskMBps = 30;  // A core's share of a step writes about this much.
constexpr double kSlowSyncMs = 100;
constexpr uint64_t kLowDiskBytes = uint64_t{2} << 30;

// A check returns what it found, or throws: this if the server would work all the same, and any other error if not.
struct Concern : Error {
  using Error::Error;
};

double milliseconds_since(Stopwatch::time_point start) {
  return std::chrono::duration<double, std::milli>(Stopwatch::now() - start).count();
}

std::string check_reachable(const Address& address) {
  const TrialSocket socket(address);
  const auto start = Stopwatch::now();
  try {
    socket.connect();
  } catch (const Error& error) {
    throw Concern("{}", error.what());
  }
  return fmt::format("{} answers in {:.1f} ms", address.text(), milliseconds_since(start));
}

std::string check_way_in(const ServerConfig& config, const std::vector<Seed>& seeds) {
  if (folder_is_locked(config.dir)) return "not tried while the server runs";
  const TrialSocket listener(config.bind);
  listener.listen();
  std::string trouble;
  for (const Seed& seed : seeds) {
    try {
      const RemotePool pool(config.invitation_in_force(), PoolFolder::url_of(seed));
      expect_success(pool.client().with_timeout(kTimeToDialBack).request("POST", kDialBackPath, config.address.text()));
    } catch (const Error& error) {
      trouble = error.what();
      continue;
    }
    if (listener.has_caller()) return fmt::format("{} reaches this machine at {}", seed.name(), config.address.text());
    throw Concern(
        "{} cannot reach this machine at {}; check --address and the firewall. With outgoing connections alone, its "
        "traffic takes detours",
        seed.name(), config.address.text());
  }
  throw Concern("no seed could be asked to dial back: {}", trouble);
}

std::string check_ports(const ServerConfig& config) {
  const TrialSocket advertised(config.address);
  if (folder_is_locked(config.dir)) return "the server is running, and " + check_reachable(config.address);
  TrialSocket(config.bind).listen();
  for (const Address& address : config.http) TrialSocket(address).listen();
  return fmt::format("free; let other labs reach {}, and users {}", config.address.text(), config.url);
}

std::string check_clock() {
  timex state{};
  if (::adjtimex(&state) == TIME_ERROR) {
    throw Concern(
        "not synchronised; a server whose clock is five minutes off takes no commands, and one that is days off may "
        "drop out");
  }
  return "synchronised";
}

std::string check_cpu(const ServerConfig& config) {
  if (lacks_fast_arithmetic()) {
    throw Concern(
        "it lacks AVX2 or FMA, so it computes about {} times slower and gets little or no work; in a virtual machine, "
        "pass the host's CPU through",
        kSlowdownWithoutFastArithmetic);
  }
  const uint64_t memory_bytes = config.memory_bytes > 0 ? config.memory_bytes : memory_bytes_for_this_process();
  return fmt::format("{} threads and {:.1f} GB of memory", config.threads, static_cast<double>(memory_bytes) / 1e9);
}

std::string check_disk(const ServerConfig& config) {
  if (config.invitation || Credentials::exist(config.credentials_dir)) refuse_foreign_folder(config.dir, config.pool());
  check_fitness_as_guest(config);
  fs::create_directories(config.dir);
  const ScratchFolder scratch(config.dir);
  const fs::path& folder = scratch.path();
  PosixDisk disk(folder);
  const auto file = disk.create("trial");
  const auto time_write = [&](ByteView bytes) {
    const auto start = Stopwatch::now();
    file->append({&bytes, 1});
    file->sync();
    return milliseconds_since(start);
  };
  const Bytes bytes = random_bytes(kTrialBytes);
  const double rate_mbps = kTrialBytes / time_write(bytes) / 1e3;
  const double sync_ms = time_write("one block");
  if (disk.read("trial", 0, kTrialBytes) != bytes) throw Error("it does not give back what was written");

  const uint64_t free = fs::space(folder).available;
  std::string found = fmt::format("{:.1f} GB free, writes {:.0f} MB/s, syncs in {:.1f} ms",
                                  static_cast<double>(free) / 1e9, rate_mbps, sync_ms);
  if (free < kLowDiskBytes || rate_mbps < kSlowDiskMBps || sync_ms > kSlowSyncMs) throw Concern("{}", found);
  return found;
}

bool must_enrol(const ServerConfig& config) { return config.is_guest || !Credentials::exist(config.credentials_dir); }

std::string check_invitation(const ServerConfig& config) {
  const pb::Invitation invitation = config.invitation_in_force();
  const Identity identity = config.invited_identity();
  if (std::chrono::system_clock::now() > identity.join_by && must_enrol(config)) throw Error("it has expired");
  std::vector<std::string> uncertified = config.hosts();
  for (const std::string& valid : valid_among(config.hosts(), invitation)) std::erase(uncertified, valid);
  const std::string trouble = describe_uncertified(config, uncertified);
  if (!trouble.empty() && !awaits_host_certificate(invitation)) throw Concern("{}", trouble);
  return fmt::format("for {} of the lab {}{}{}", identity.name, identity.lab, trouble.empty() ? "" : "; ", trouble);
}

// Only the pool knows of revocations, and how many servers the lab has.
std::string check_admission(const ServerConfig& config, const std::vector<Seed>& seeds) {
  const Identity identity = config.invited_identity();
  std::string trouble;
  for (const Seed& seed : seeds) {
    pb::ClusterConfig known;
    try {
      const RemotePool pool(config.invitation_in_force(), PoolFolder::url_of(seed));
      const HttpClient client = pool.client().with_timeout(kTimeToDialBack);
      known = from_json<pb::ClusterConfig>(expect_success(client.get(std::string(kConfigPath) + "?current=1")).body);
    } catch (const Error& error) {
      trouble = error.what();
      if (trouble.find("this invitation") == std::string::npos) continue;
      throw Error("{} says that {}", seed.name(), trouble);
    }
    if (!exceeds_quota(identity, known)) return fmt::format("{} accepts the invitation", seed.name());
    throw Error("the lab {} already has the {} servers that its invitation allows", identity.lab,
                identity.max_servers_of_lab);
  }
  throw Concern("no seed could be asked whether the invitation still holds: {}", trouble);
}

bool report(const char* subject, const std::function<std::string()>& check) {
  const auto print = [&](const char* verdict, const std::string& text) {
    fmt::print("{:<8} {:<11} {}\n", verdict, subject, text);
  };
  try {
    print("ok", check());
  } catch (const Concern& concern) {
    print("warning", concern.what());
  } catch (const std::exception& error) {
    print("FAILED", error.what());
    return false;
  }
  return true;
}

void examine(const ServerConfig& config) {
  bool fit = report("ports", [&] { return check_ports(config); });
  fit &= report("clock", check_clock);
  fit &= report("cpu", [&] { return check_cpu(config); });
  fit &= report("disk", [&] { return check_disk(config); });
  if (!report("invitation", [&] { return check_invitation(config); })) throw CLI::RuntimeError(EXIT_FAILURE);
  const pb::Invitation invitation = config.invitation_in_force();
  std::vector<Seed> seeds = config.seeds;
  seeds.insert(seeds.end(), invitation.seeds().begin(), invitation.seeds().end());
  std::vector<Seed> answering;
  for (const Seed& seed : seeds) {
    if (seed.name() == config.name) continue;
    report("seed", [&] {
      std::string found = check_reachable(Address::parse(seed.address()));
      answering.push_back(seed);
      return found;
    });
  }
  if (must_enrol(config) && !answering.empty())
    fit &= report("admission", [&] { return check_admission(config, answering); });
  if (fit && !answering.empty()) report("way in", [&] { return check_way_in(config, answering); });
  if (!fit) throw CLI::RuntimeError(EXIT_FAILURE);
}

}  // namespace

void add_doctor_command(CLI::App& app) {
  const auto options = std::make_shared<ServerOptions>();
  CLI::App& command =
      *app.add_subcommand("doctor", "Check this machine's ports, clock, CPU and disk, given a server's flags");
  options->add_to(command);
  command.callback([options] { examine(options->resolve()); });
}

}  // namespace driftwell
