#include "api/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "cluster/catalog/guests.h"
#include "cluster/catalog/submitters.h"
#include "env/memory_account.h"
#include "platform/files.h"
#include "query/alerts.h"
#include "query/shortage.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

// The values of one scrape.
class Sheet {
 public:
  template <class Number>
  void gauge(const char* name, const char* help, Number value, const prometheus::Labels& labels = {}) {
    prometheus::BuildGauge().Name(name).Help(help).Register(registry_).Add(labels).Set(static_cast<double>(value));
  }
  template <class Number>
  void counter(const char* name, const char* help, Number value, const prometheus::Labels& labels = {}) {
    prometheus::BuildCounter().Name(name).Help(help).Register(registry_).Add(labels).Increment(
        static_cast<double>(value));
  }
  std::string text() const { return prometheus::TextSerializer().Serialize(registry_.Collect()); }

 private:
  prometheus::Registry registry_;
};

// The other series are about the default run, which may be waiting for its turn.
void describe_all_runs(Sheet& sheet, const PoolView& view) {
  uint64_t with_work = 0, failed = 0, steps = 0;
  for (const pb::Run& run : view.config->runs()) {
    if (run.hidden() || !run.submitter().empty()) continue;
    const History& history = history_of(view.histories, run.id());
    with_work += wants_steps(run, history) ? 1 : 0;
    failed += run.state() == pb::Run::FAILED ? 1 : 0;
    steps += history.end().value;
  }
  sheet.gauge("driftwell_runs_running", "The operator's runs that are meant to advance.", with_work);
  sheet.gauge("driftwell_runs_failed", "The operator's runs that have failed.", failed);
  sheet.gauge("driftwell_runs_steps", "The committed steps of all of the operator's runs together.", steps);
}

void describe_shortage(Sheet& sheet, const Shortage& shortage) {
  sheet.gauge("driftwell_steps_short_of_copies", "Held steps that have too few copies.", shortage.steps);
  sheet.gauge("driftwell_snapshots_short_of_copies", "Snapshots with a file that has too few copies.",
              shortage.snapshots);
  sheet.gauge("driftwell_series_short_of_copies", "Series whose rows have too few copies.", shortage.series);
  sheet.gauge("driftwell_bytes_short_of_copies", "About how much repair has left to copy.", shortage.bytes);
  sheet.gauge("driftwell_unreadable_steps", "Held steps with a slice that no server here has.",
              shortage.unreadable_steps);
  sheet.gauge("driftwell_unreadable_snapshots", "Snapshots with a file that no server here has.",
              shortage.unreadable_snapshots);
  sheet.gauge("driftwell_unchecked_steps", "Held steps whose copies have not been counted since the servers changed.",
              shortage.unchecked_steps);
  sheet.gauge("driftwell_unchecked_servers",
              "Servers whose snapshots and series have not been counted since the servers changed.",
              shortage.unchecked_servers);
}

void describe_usage(Sheet& sheet, const PoolView& view) {
  for (const auto& lab : view.config->usage().given_by_labs()) {
    sheet.counter("driftwell_lab_core_seconds_total", "CPU time that a lab has given.", lab.second,
                  {{"lab", lab.first}});
  }
  for (const auto& used : view.config->usage().used_by_submitters()) {
    sheet.counter("driftwell_submitter_core_seconds_total", "CPU time that a submitter's runs have used.", used.second,
                  {{"submitter", used.first}});
  }
  for (const auto& [name, runs] : runs_by_submitter(*view.config, view.histories)) {
    const prometheus::Labels labels{{"submitter", name}};
    sheet.gauge("driftwell_submitter_disk_bytes", "What counts against a submitter's limit.", runs.disk_bytes, labels);
    sheet.gauge("driftwell_submitter_runs_running", "Its runs that are meant to advance.", runs.unfinished, labels);
  }
}

void describe_pool(Sheet& sheet, const PoolView& view, Instant now, uint64_t signed_alerts) {
  const pb::ClusterConfig& config = *view.config;
  sheet.gauge("driftwell_caught_up", "Whether this server has heard from a live majority.", view.caught_up);
  sheet.gauge("driftwell_is_leader", "Whether this server leads.", view.leader == view.self);
  sheet.gauge("driftwell_has_leader", "Whether this server hears a leader that has a majority.",
              view.leader != 0 && view.is_in_touch(now));
  sheet.gauge("driftwell_members", "Enrolled servers, without the guests.", count_voting(config));
  sheet.gauge("driftwell_guests", "Enrolled guests.", config.members().size() - count_voting(config));
  sheet.gauge("driftwell_alerts", "Things that the operator must read in the status.",
              pool_alerts(view).size() + signed_alerts);
  sheet.gauge("driftwell_running", "Whether the run is meant to advance.", wants_steps(view.run(), view.history()));
  sheet.gauge("driftwell_failed", "Whether the run has failed.", view.run().state() == pb::Run::FAILED);
  sheet.gauge("driftwell_waiting", "Whether the run cannot advance.", !view.waiting.empty());
  if (!view.caught_up) return;
  sheet.gauge("driftwell_leader_silence_seconds", "Since a leader was last heard.", seconds(now - view.last_heard));
  if (!view.is_in_touch(now)) return;
  sheet.gauge("driftwell_members_present", "Servers that take part in the pool, without the guests.",
              count_votes(config, ids_of(view.plan->parents)));
  describe_all_runs(sheet, view);
  describe_usage(sheet, view);
  describe_shortage(sheet, shortage_of(view));
  if (view.history().empty()) return;
  const pb::Commit& commit = view.history().newest();
  sheet.gauge("driftwell_step", "The newest committed step.", commit.step());
  sheet.gauge("driftwell_particles", "Particles in the run.", commit.tally().count());
  sheet.gauge("driftwell_step_seconds", "How long the newest step took.", commit.interval_s());
  for (const auto& phase : commit.costs().seconds()) {
    sheet.gauge("driftwell_phase_seconds", "Its phases, as means over the servers.", phase.second,
                {{"phase", phase.first}});
  }
}

void describe_server(Sheet& sheet, const Readings& readings) {
  sheet.counter("driftwell_sent_bytes_total", "Sent to other servers.", readings.bytes_sent);
  sheet.counter("driftwell_dropped_packets_total", "Packets that were given up on.", readings.packets_dropped);
  sheet.gauge("driftwell_links", "Open links to other servers.", readings.open_links);
  sheet.gauge("driftwell_stripes", "Further connections that carry the bursts of those links.", readings.open_stripes);
  sheet.counter("driftwell_written_bytes_total", "Written to the disk.", readings.bytes_written);
  sheet.gauge("driftwell_stored_bytes", "Slices on the disk.", readings.bytes_stored);
  sheet.counter("driftwell_lost_copies_total", "Copies found damaged or missing.", readings.copies_lost);

  std::error_code error;
  const uint64_t free = std::min<uint64_t>(fs::space(readings.server_dir, error).available + readings.bytes_cached,
                                           readings.room_under_limit);
  sheet.gauge("driftwell_disk_free_bytes", "Room left, on the disk and under the owner's limit.", error ? 0 : free);
}

void describe_process(Sheet& sheet) {
  constexpr double kMicro = 1e-6;
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  sheet.counter("process_cpu_seconds_total", "CPU time.",
                static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
                    static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) * kMicro);
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  sheet.gauge("process_resident_memory_bytes", "Memory in use.", resident_pages * ::getpagesize());
  sheet.gauge("process_peak_resident_memory_bytes", "The most that was ever in use.", usage.ru_maxrss << 10);
  const MemoryAccount& account = MemoryAccount::of_process();
  sheet.gauge("driftwell_particle_memory_bytes", "What the runs' particles should take.",
              account.claimed(MemoryUse::particles));
  sheet.gauge("driftwell_hot_slice_memory_bytes", "Backups that are kept in memory.",
              account.claimed(MemoryUse::hot_slices));
  sheet.gauge("driftwell_query_memory_bytes", "Slices that are open for queries.", account.claimed(MemoryUse::queries));
  std::error_code error;
  sheet.gauge("process_open_fds", "Open files and sockets.",
              std::distance(fs::directory_iterator("/proc/self/fd", error), {}));
}

}  // namespace

struct Metrics::Counters {
  prometheus::Registry registry;
  prometheus::Family<prometheus::Counter>& events =
      prometheus::BuildCounter().Name("driftwell_events_total").Help("Rare events of the protocol.").Register(registry);
  prometheus::Family<prometheus::Counter>& answers =
      prometheus::BuildCounter().Name("driftwell_http_answers_total").Help("HTTP answers.").Register(registry);
  prometheus::Family<prometheus::Histogram>& latency =
      prometheus::BuildHistogram().Name("driftwell_http_seconds").Help("Time to answer.").Register(registry);
};

Metrics::Metrics() : counters_(std::make_unique<Counters>()) {}
Metrics::~Metrics() = default;

void Metrics::count_event(const char* event) { counters_->events.Add({{"event", event}}).Increment(); }

void Metrics::count_answer(const std::string& pattern, int status, double seconds) {
  static const prometheus::Histogram::BucketBoundaries kBounds = {0.01, 0.05, 0.15, 0.5, 1, 2, 10};
  const std::string route = pattern.empty() ? "none" : pattern;
  counters_->answers.Add({{"route", route}, {"status", std::to_string(status)}}).Increment();
  counters_->latency.Add({{"route", route}}, kBounds).Observe(seconds);
}

std::string Metrics::render(const PoolView& view, const Readings& readings) const {
  Sheet sheet;
  describe_pool(sheet, view, readings.now, readings.signed_alerts);
  describe_server(sheet, readings);
  describe_process(sheet);
  return sheet.text() + prometheus::TextSerializer().Serialize(counters_->registry.Collect());
}

}  // namespace driftwell
