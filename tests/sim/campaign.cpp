#include "tests/sim/campaign.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

namespace driftwell::sim {
namespace {

// Ends a seed that loops. The address sanitizer makes the same work take about five times as long.
#ifdef __SANITIZE_ADDRESS__
constexpr rlim_t kCpuSecondsForASeed = 300;
#else
constexpr rlim_t kCpuSecondsForASeed = 60;
#endif
constexpr size_t kServersForOneLimit = 20;  // A larger pool takes more CPU to simulate, and gets more in proportion.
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

[[noreturn]] void run_child(const Child& child, const Campaign& campaign, const Options& options) {
  const rlim_t cpu_s = campaign.cpu_factor * kCpuSecondsForASeed *
                       std::max<size_t>(1, options.servers.value_or(0) / kServersForOneLimit);
  const rlimit limit{cpu_s, cpu_s}, no_core{0, 0};
  setrlimit(RLIMIT_CPU, &limit);
  setrlimit(RLIMIT_CORE, &no_core);
  Outcome outcome = simulate(child.seed, options);
  if (campaign.twice && simulate(child.seed, options).fingerprint != outcome.fingerprint)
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
