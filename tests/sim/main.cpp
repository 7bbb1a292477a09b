// The deterministic simulator. docs/internals/testing.md explains it.
#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>
#include <tbb/global_control.h>

#include <CLI/CLI.hpp>
#include <cinttypes>
#include <thread>

#include "tests/sim/campaign.h"
#include "tests/sim/staging.h"

int main(int argc, char** argv) {
  using namespace driftwell::sim;
  constexpr size_t kServersInADrill = 15, kParticlesInADrill = 100;
  constexpr size_t kServersWhenStaged = 9, kParticlesWhenStaged = 40;
  CLI::App app("Runs Driftwell's protocol and storage through simulated faults, and checks its promises.");
  Options options;
  Campaign campaign{.jobs = std::thread::hardware_concurrency()};
  std::optional<uint64_t> seed;
  std::string seeds = "1..2000";
  app.add_option("--seed", seed, "Run one seed, in this process");
  app.add_option("--seeds", seeds, "Run the seeds FIRST..LAST")->capture_default_str();
  app.add_option("--jobs", campaign.jobs, "How many seeds to run at once, or the threads of one calm seed")
      ->check(CLI::PositiveNumber);
  app.add_option("--most-failures", campaign.most_failures, "Stop after so many");
  app.add_option("--cpu-factor", campaign.cpu_factor, "Multiply the limit on a seed's CPU time, for a slow machine")
      ->check(CLI::PositiveNumber);
  app.add_flag("--twice", campaign.twice, "Check that each seed repeats itself exactly");
  app.add_flag("--trace", options.trace, "Print all that happens");
  app.add_flag("--log", options.log, "Print all that happens, but for the packets");
  app.add_option("--servers", options.servers, "The size of the pool")->check(CLI::Range(2, 10000));
  app.add_option("--particles", options.particles, "The size of the run")->check(CLI::PositiveNumber);
  app.add_flag("--calm", options.calm, "No faults: count peers and messages");
  app.add_flag("--drill", options.drill, "One fault after another: time the recoveries, and count peers");
  app.add_option("--only", options.only, "Use only the drill's faults, or the attacks, that have this in their names");
  app.add_flag("--garbled", options.garbled, "Alter packets, and check only that nothing crashes");
  app.add_flag("--hostile", options.hostile, "A member attacks the pool, and is then revoked");
  app.add_option("--staged", options.staged, "Set up this rare situation in place of the storm")
      ->check(CLI::IsMember(names_of_situations()))
      ->excludes("--calm", "--drill", "--garbled", "--hostile");
  const auto add_to_storms = [&](const char* name, bool& is_on, const char* help) {
    app.add_flag(name, is_on, help)->excludes("--calm", "--drill", "--garbled", "--hostile", "--staged");
  };
  add_to_storms("--saved-seeds", options.saved_seeds, "Servers save their seeds as real ones do, and guests visit");
  add_to_storms("--retries", options.retries, "The operator misses replies, and repeats its orders");
  add_to_storms("--files", options.files, "The servers keep snapshots, digests and series");
  add_to_storms("--file-faults", options.file_faults, "Those files rot, lack room and lose writes in a power cut");
  add_to_storms("--small-caps", options.small_caps, "Lower the limits on counts, so that a storm reaches them");
  CLI11_PARSE(app, argc, argv);
  options.log |= options.trace;
  options.files |= options.small_caps;  // Only those have the digests of commits that were thinned out.
  options.files |= options.file_faults;
  options.calm |= options.drill;
  options.report = seed.has_value();
  if (options.drill) {
    options.servers = options.servers.value_or(kServersInADrill);
    options.particles = options.particles.value_or(kParticlesInADrill);
  }
  if (!options.staged.empty()) {
    options.servers = options.servers.value_or(kServersWhenStaged);
    options.particles = options.particles.value_or(kParticlesWhenStaged);
  }

  // A campaign forks, so it can have no threads. They change no result.
  const tbb::global_control threads(tbb::global_control::max_allowed_parallelism,
                                    seed && options.calm ? campaign.jobs : 1);
  const google::protobuf::LogSilencer no_failure_reports_of_bad_text;
  spdlog::set_pattern("           %v");
  spdlog::set_level(options.log ? spdlog::level::debug : spdlog::level::off);

  if (seed) {
    std::setvbuf(stdout, nullptr, _IOLBF, 0);
    const Outcome outcome = simulate(*seed, options);
    fmt::print("seed {}, fingerprint {:016x}: {}\n", *seed, outcome.fingerprint,
               outcome.violation.empty() ? "passed" : outcome.violation);
    return outcome.violation.empty() ? 0 : 1;
  }
  if (std::sscanf(seeds.c_str(), "%" SCNu64 "..%" SCNu64, &campaign.first_seed, &campaign.last_seed) != 2) {
    fmt::print(stderr, "--seeds takes FIRST..LAST\n");
    return 2;
  }
  return run_campaign(campaign, options) == 0 ? 0 : 1;
}
