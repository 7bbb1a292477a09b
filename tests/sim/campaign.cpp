#include "tests/sim/campaign.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

namespace driftwell::sim {
namespace {

// Ends a seed that never comes to rest. It is a count, so that crowded cores fail no seed. See README.md for its size.
constexpr uint64_t kEventsForASeed = 10'000'000;
constexpr size_t kServersForOneLimit = 20;  // A larger pool has more events, and may have more in proportion.
// Events may be dear, so CPU time has a limit too. The address sanitizer makes the same work five times as long.
#ifdef __SANITIZE_ADDRESS__
constexpr rlim_t kCpuSecondsForASeed = 300;
#else
constexpr rlim_t kCpuSecondsForASeed = 60;
#endif
// Ends a seed that loops within one event. Those take milliseconds.
constexpr time_t kCpuSecondsForAnEvent = 30;
constexpr size_t kMaxReportBytes = 1 << 16;
constexpr uint64_t kSeedsBetweenReports = 5000;

Bytes encode(const Outcome& outcome) {
  ByteWriter out;
  out.put_bytes(outcome.violation);
  out.put(outcome.events);
  for (const auto& [event, count] : outcome.counts) {
    out.put_bytes(event);
    out.put(count);
  }
  return out.take();
}

Outcome decode(ByteView bytes) {
  ByteReader in(bytes);
  Outcome outcome{Bytes(in.get_bytes())};
  outcome.events = in.get<uint64_t>();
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

void watch_for_an_endless_event() {
  std::signal(SIGPROF, [](int) {
    static uint64_t events_before = UINT64_MAX;
    if (std::exchange(events_before, Timeline::events_run.load()) == Timeline::events_run) std::raise(SIGXCPU);
  });
  const itimerval period{{kCpuSecondsForAnEvent, 0}, {kCpuSecondsForAnEvent, 0}};
  setitimer(ITIMER_PROF, &period, nullptr);
}

[[noreturn]] void run_child(const Child& child, const Campaign& campaign, const Options& options) {
  const size_t size = std::max<size_t>(1, options.servers.value_or(0) / kServersForOneLimit);
  Timeline::most_events = kEventsForASeed * size;
  const rlim_t cpu_s = campaign.cpu_factor * kCpuSecondsForASeed * size;
  const rlimit limit{cpu_s, cpu_s}, no_core{0, 0};
  setrlimit(RLIMIT_CPU, &limit);
  setrlimit(RLIMIT_CORE, &no_core);
  watch_for_an_endless_event();
  Outcome outcome = simulate(child.seed, options);
  if (campaign.twice && simulate(child.seed, options).fingerprint != outcome.fingerprint)
    outcome.violation = "it does not repeat";
  outcome.events = Timeline::events_run;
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
  std::pair<uint64_t, uint64_t> longest;   // Events, and the seed.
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
    longest = std::max(longest, {outcome.events, child.seed});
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
  fmt::print("Seed {} had the most events: {}\n", longest.second, longest.first);
  fmt::print("{} seeds, {} failed\n", next - campaign.first_seed, failures);
  return failures;
}

}  // namespace driftwell::sim
