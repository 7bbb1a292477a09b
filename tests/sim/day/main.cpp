// Plays the working day on a simulated pool. tests/sim/README.md explains it.
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <tbb/global_control.h>

#include <CLI/CLI.hpp>

#include "tests/sim/day/day.h"

namespace driftwell::sim {
namespace {

// Prints the servers' logs with the simulated time: all of them, or only the lines about epochs and leaders.
class LogSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  LogSink(const Day& day, bool prints_all) : day_(day), prints_all_(prints_all) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::string_view text(message.payload.data(), message.payload.size());
    const bool is_warning = message.level >= spdlog::level::warn && text.find("stood still") == std::string_view::npos;
    if (prints_all_ || is_warning || text.starts_with("Epoch ") || text.starts_with("This server leads")) {
      fmt::print("{:8.1f}   {}\n", seconds(day_.now()), text);
    }
  }
  void flush_() override {}

  const Day& day_;
  bool prints_all_;
};

}  // namespace
}  // namespace driftwell::sim

int main(int argc, char** argv) {
  using namespace driftwell::sim;
  CLI::App app("Plays the working day on a simulated pool, with a model of what each step costs.");
  DayOptions options;
  std::optional<size_t> most_false_epochs;
  std::optional<double> longest_gap_s, longest_delay_s;
  bool log = false;
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed);
  app.add_option("--servers", options.servers)->check(CLI::Range(8, 4000));
  app.add_option("--particles-per-server", options.particles_per_server)->check(CLI::Range(100'000, 100'000'000));
  app.add_option("--healthy", options.healthy_s, "Seconds from the submission until half the servers slow down");
  app.add_option("--calm", options.calm_s, "More such seconds, whose figures are printed apart");
  app.add_option("--slowdown", options.slowdown_s, "Seconds from then until the researchers and the faults come");
  app.add_option("--day", options.day_s, "Seconds with researchers and faults");
  app.add_flag("--slow-from-start", options.slow_from_start, "The servers are slow before the run is submitted");
  app.add_flag("--old-scheduler", options.old_scheduler, "Slow servers stand still for as long as before Linux 6.12");
  app.add_flag("--wander", options.wander, "Speeds wander as those of virtual machines on shared hosts do");
  app.add_flag("--long-logs", options.long_logs,
               "Charge a young run the measured cost of loading a slice, not an estimate");
  app.add_flag("--no-queries", options.no_queries, "No researchers come");
  app.add_flag("--even-speeds", options.even_speeds, "No server slows down for good");
  app.add_option("--force-cost", options.force_cost, "Walks cost this many times the usual, which makes steps long")
      ->check(CLI::PositiveNumber);
  app.add_option("--fault-every", options.fault_every_s,
                 "Mean seconds between faults, each of which then pauses, kills or unplugs a server. 0 is for none")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--guests", options.guests, "Guests beside the servers");
  app.add_option("--guest-every", options.guest_every_s, "Seconds after which a guest leaves and another joins");
  app.add_option("--guests-at-once", options.guests_at_once, "How many do so each time");
  app.add_flag("--steps", options.print_steps, "Print a line for each step");
  app.add_flag("--log", log, "Print the servers' logs");
  app.add_option("--most-false-epochs", most_false_epochs, "Fail if more epochs than this had no fault as their cause");
  app.add_option("--pause", options.pause_s, "Pause one server for so many seconds, which excuses no epoch");
  app.add_option("--pause-at", options.pause_at_s, "Seconds from the submission until that pause");
  app.add_flag("--worst-case", options.worst_case, "Pause the server, or fade the lab, that costs most");
  app.add_option("--dead-links-at", options.dead_links_at_s, "Seconds from the submission until some links die");
  const std::map<std::string, DeadLinks> kinds{{"backups", DeadLinks::backups},
                                               {"scattered", DeadLinks::scattered},
                                               {"two-labs", DeadLinks::two_labs},
                                               {"fading-lab", DeadLinks::fading_lab}};
  app.add_option("--dead-links", options.dead_links, "Which links those are")
      ->transform(CLI::CheckedTransformer(kinds));
  app.add_option("--longest-delay", longest_delay_s, "Fail if a gap after a fault passes two steps by more seconds");
  app.add_option("--longest-gap", longest_gap_s, "Fail if no step is committed for more seconds than this");
  CLI11_PARSE(app, argc, argv);

  const tbb::global_control threads(tbb::global_control::max_allowed_parallelism, 1);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Day day(options);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<LogSink>(day, log)));
  spdlog::set_level(log ? spdlog::level::debug : spdlog::level::info);
  int status = 0;
  try {
    const size_t false_epochs = day.play();
    require(false_epochs <= most_false_epochs.value_or(false_epochs), "no fault caused {} epochs", false_epochs);
    const double gap_s = day.longest_gap_s();
    require(gap_s <= longest_gap_s.value_or(gap_s), "no step was committed for {:.1f} s", gap_s);
    if (longest_delay_s) {
      const double delay_s = day.delay_by_faults_s();
      require(delay_s <= *longest_delay_s, "no step was committed for two steps and {:.1f} s", delay_s);
    }
  } catch (const Violation& violation) {
    fmt::print("At {:.3f} s, {}\n", driftwell::seconds(day.now()), violation.what);
    status = 1;
  }
  spdlog::set_level(spdlog::level::off);
  return status;
}
