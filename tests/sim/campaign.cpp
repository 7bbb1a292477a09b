#include "tests/sim/campaign.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <ctime>

namespace driftwell::sim {
namespace {

// A seed that loops is ended by a count of its events, which is the same on every machine. Only a loop within an event
// needs a limit on CPU time, and that is far beyond what a slow machine takes.
constexpr uint64_t kEventsForASeed = 10'000'000;
constexpr uint64_t kEventsInARound = 1000;
constexpr rlim_t kCpuSecondsForARound = 60;
constexpr size_t kServersForOneLimit = 20;  // A larger pool has more to simulate, and gets more in proportion.
constexpr size_t kMaxReportBytes = 1 << 16;
constexpr uint64_t kSeedsBetweenReports = 5000;

Bytes encode(const Outcome& outcome) {
  ByteWriter out;
  out.put_bytes(outcome.violation);
  for (const auto& [event, count] : outcome.counts) {
    out.put_bytes(event);
    out.put(count);
  }
  return out.take();
}

Outcome decode(ByteView bytes) {
  ByteReader in(bytes);
  Outcome outcome{Bytes(in.get_bytes())};
  while (!in.done()) {
    const Bytes event(in.get_bytes());
    outcome.counts[event] = in.get<uint64_t>();
  }
  return outcome;
}

struct Child {
  uint64_t seed;
  int report;  // A file in memory.
};

Outcome simulate_within_limits(uint64_t seed, Options options) {
  const size_t scale = std::max<size_t>(1, options.servers.value_or(0) / kServersForOneLimit);
  uint64_t events = 0;
  options.before_each_event = [&] {
    if (events++ % kEventsInARound != 0) return;
    require(events <= scale * kEventsForASeed, "the seed takes over {} events", scale * kEventsForASeed);
    rlimit limit{};
    getrlimit(RLIMIT_CPU, &limit);
    limit.rlim_cur = std::min<rlim_t>(std::clock() / CLOCKS_PER_SEC + scale * kCpuSecondsForARound, limit.rlim_max);
    setrlimit(RLIMIT_CPU, &limit);
  };
  options.before_each_event();
  return simulate(seed, options);
}

[[noreturn]] void run_child(const Child& child, const Campaign& campaign, const Options& options) {
  const rlimit no_core{0, 0};
  setrlimit(RLIMIT_CORE, &no_core);
  Outcome outcome = simulate_within_limits(child.seed, options);
  if (campaign.twice && simulate_within_limits(child.seed, options).fingerprint != outcome.fingerprint)
    outcome.violation = "it does not repeat";
  const Bytes report = encode(outcome);
  _exit(write(child.report, report.data(), report.size()) == static_cast<ssize_t>(report.size()) ? 0 : 1);
}

Outcome collect(const Child& child, int status) {
  Bytes report(kMaxReportBytes, 0);
  report.resize(std::max<ssize_t>(0, pread(child.report, report.data(), report.size(), 0)));
  close(child.report);
  if (WIFSIGNALED(status)) return {fmt::format("the process ended: {}", strsignal(WTERMSIG(status)))};
  return WEXITSTATUS(status) == 0 ? decode(report) : Outcome{"the process failed"};
}

}  // namespace

size_t run_campaign(const Campaign& campaign, const Options& options) {
  std::map<pid_t, Child> running;
  Counts times, seeds;
  size_t failures = 0;
  std::pair<int64_t, uint64_t> costliest;  // Seconds of CPU, and the seed.
  uint64_t next = campaign.first_seed;
  const auto more = [&] { return next <= campaign.last_seed && failures < campaign.most_failures; };
  while (more() || !running.empty()) {
    while (more() && running.size() < campaign.jobs) {
      std::fflush(stdout);
      const Child child{next++, memfd_create("report", 0)};
      const pid_t pid = fork();
      DW_CHECK(child.report >= 0 && pid >= 0);
      if (pid == 0) run_child(child, campaign, options);
      running[pid] = child;
    }
    int status = 0;
    rusage usage{};
    const Child child = running.extract(wait3(&status, 0, &usage)).mapped();
    costliest = std::max(costliest, {usage.ru_utime.tv_sec + usage.ru_stime.tv_sec, child.seed});
    const Outcome outcome = collect(child, status);
    if (!outcome.violation.empty()) fmt::print("seed {} FAILED: {}\n", child.seed, outcome.violation);
    if (child.seed % kSeedsBetweenReports == 0) fmt::print("at seed {}, {} have failed\n", child.seed, failures);
    failures += !outcome.violation.empty();
    for (const auto& [event, count] : outcome.counts) {
      times[event] += count;
      ++seeds[event];
    }
  }
  fmt::print("{:>10} {:>8}  path\n", "times", "seeds");
  for (const auto& [event, count] : times) fmt::print("{:10} {:8}  {}\n", count, seeds[event], event);
  fmt::print("Seed {} took the most CPU time: {} s\n", costliest.second, costliest.first);
  fmt::print("{} seeds, {} failed\n", next - campaign.first_seed, failures);
  return failures;
}

}  // namespace driftwell::sim
