#include "cli/evolve_box.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <nlohmann/json.hpp>

#include "cluster/catalog/accuracy_marks.h"
#include "cosmology/box_run.h"
#include "formats/box_snapshot.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

// A redshift that is given with fewer digits than a file has still means that file's.
constexpr double kSameScaleFactor = 1e-6;

// A place at which the run writes a snapshot. Going forward, a redshift's step is not known beforehand.
struct Stop {
  double scale_factor = 0;
  std::optional<uint64_t> step;
  fs::path path;  // Empty if nothing is written.

  bool is_reached_by(const BoxState& state) const {
    return step ? state.step == *step : state.scale_factor() == scale_factor;
  }
};

bool is_same(double a, double b) { return std::abs(a / b - 1) < kSameScaleFactor; }

// For "dir/name.hdf5" and redshift 0.5, this is "dir/name_z0p5.hdf5". A dot would mislead yt.
fs::path at_redshift(fs::path path, double redshift) {
  std::string label = fmt::format("{}", redshift);
  std::ranges::replace(label, '.', 'p');
  return path.replace_filename(fmt::format("{}_z{}{}", path.stem().string(), label, path.extension().string()));
}

Stop stop_ahead(const BoxState& state, const char* flag, double redshift) {
  const double now = state.scale_factor(), a = scale_factor_at(redshift);
  if (is_same(a, now)) return {now};
  if (a > now) return {a};
  throw InputError("{} {:g} is before the input's redshift of {:.7g}; only --backward goes there", flag, redshift,
                   redshift_at(now));
}

Stop stop_behind(const BoxState& state, const char* flag, double redshift) {
  const Schedule& schedule = state.physics.schedule;
  const double a = scale_factor_at(redshift);
  uint64_t step = state.step;
  while (step > schedule.first_step() && schedule.scale_factor(step) > a && !is_same(schedule.scale_factor(step), a))
    --step;
  if (is_same(schedule.scale_factor(step), a)) return {schedule.scale_factor(step), step};
  throw InputError(
      "--backward can only stop at a step that led to the input, and {} {:g} is none: the nearest is {:.8g}", flag,
      redshift, redshift_at(schedule.scale_factor(step)));
}

Stop stop_after_steps(const BoxState& state, uint64_t steps, bool is_backward) {
  if (!is_backward) return {std::max(kLatestScaleFactor, state.scale_factor()), state.step + steps};
  const uint64_t recorded = state.step - state.physics.schedule.first_step();
  if (steps > recorded) throw InputError("--backward can undo only the {} steps that the input records", recorded);
  return {state.physics.schedule.scale_factor(state.step - steps), state.step - steps};
}

// In the order in which the run reaches them.
std::vector<Stop> plan_stops(const EvolveOptions& options, const BoxState& state, bool is_backward) {
  const auto stop_at = [&](const char* flag, double redshift) {
    return is_backward ? stop_behind(state, flag, redshift) : stop_ahead(state, flag, redshift);
  };
  Stop last = options.steps ? stop_after_steps(state, *options.steps, is_backward)
                            : stop_at("--until-redshift", *options.box.until_redshift);
  if (options.writes()) last.path = options.out;
  std::vector<double> redshifts = options.box.keep_redshifts;
  std::ranges::sort(redshifts);
  redshifts.erase(std::unique(redshifts.begin(), redshifts.end()), redshifts.end());
  if (!is_backward) std::ranges::reverse(redshifts);
  std::vector<Stop> stops;
  for (const double redshift : redshifts) {
    Stop& stop = stops.emplace_back(stop_at("--keep-redshifts", redshift));
    stop.path = at_redshift(options.out, redshift);
    if (is_backward ? stop.scale_factor < last.scale_factor : stop.scale_factor > last.scale_factor)
      throw InputError("--keep-redshifts {:g} is beyond --until-redshift", redshift);
    // The user has named only --out. Such a file is usually one of the run that this one continues.
    const fs::path first = options.particles_per_file > 0 ? part_of_snapshot(stop.path, 0) : stop.path;
    if (std::error_code unreadable; fs::exists(first, unreadable))
      throw InputError("--keep-redshifts would replace {}: choose another --out, or remove it", first.string());
  }
  stops.push_back(last);
  return stops;
}

void check_options(const EvolveOptions& options) {
  if (options.end_time) throw InputError("a box takes --until-redshift, and not --until");
  if (options.snapshot_every > 0) throw InputError("a box takes --keep-redshifts, and not --snapshot-every");
  if (options.steps.has_value() == options.box.until_redshift.has_value())
    throw InputError("a box needs either --until-redshift or --steps");
  if (options.box.keep_redshifts.empty()) return;
  if (options.steps) throw InputError("--keep-redshifts needs --until-redshift, and not --steps");
  if (!options.writes()) throw InputError("--keep-redshifts needs a file's name for --out");
}

// A user who names the convention vouches for the velocities, and gets only a warning.
void check_velocities(const EvolveOptions& options, const BoxInput& input, const BoxRun& run) {
  const std::optional<double> speed = run.speed_over_growing_mode();
  const std::optional<std::string> misfit = speed ? misfit_of_velocities(input, *speed) : std::nullopt;
  if (!misfit) return;
  if (options.box.choices.convention) return spdlog::warn("{}: {}", options.physics.ic, *misfit);
  throw InputError("{}: {}: correct them, or pass --convention {} if they are meant", options.physics.ic, *misfit,
                   input.convention == BoxConvention::swift ? "swift" : "gadget");
}

class Reporter {
 public:
  explicit Reporter(bool json) : json_(json) {}

  void print(const BoxRun& run, const std::optional<BoxRun::Report>& report) {
    json_ ? print_json(run, report) : print_text(run, report);
    if (!report) return;
    const double redshift = redshift_at(run.state().scale_factor());
    if (report->over_advised > kCoarseOverAdvised && !std::exchange(warned_of_step_, true)) {
      spdlog::warn("at redshift {:.4g} the forces grew so fast that a step was {:.1f} times too long: try --step-scale",
                   redshift, report->over_advised);
    }
    if (std::abs(report->imbalance) > kMostChangeOfEnergy && !std::exchange(warned_of_energy_, true)) {
      spdlog::warn("at redshift {:.4g} the Layzer-Irvine balance of energy is off by {:.1f}%: try a lower --step-scale",
                   redshift, 100 * std::abs(report->imbalance));
    }
  }

 private:
  static void print_text(const BoxRun& run, const std::optional<BoxRun::Report>& report) {
    const std::string rest = report ? fmt::format("kinetic {:.6e}  potential {:.6e}  imbalance {:+.1e}",
                                                  report->kinetic, report->potential, report->imbalance)
                                    : fmt::format("{} particles", run.particles().size());
    fmt::print(stderr, "step {}  redshift {:.6g}  {}\n", run.state().step, redshift_at(run.state().scale_factor()),
               rest);
  }

  void print_json(const BoxRun& run, const std::optional<BoxRun::Report>& report) const {
    const double a = run.state().scale_factor();
    nlohmann::ordered_json line{{"step", run.state().step},
                                {"scale_factor", a},
                                {"redshift", redshift_at(a)},
                                {"count", run.particles().size()},
                                {"digest", tally(run.particles()).state.hex()}};
    if (report) {
      line["kinetic"] = report->kinetic;
      line["potential"] = report->potential;
      line["imbalance"] = report->imbalance;
    }
    line["wall_s"] = std::round(std::chrono::duration<double>(Clock::now() - started_).count() * 1e6) / 1e6;
    fmt::print("{}\n", line.dump());
    std::fflush(stdout);
  }

  bool json_;
  Clock::time_point started_ = Clock::now();
  bool warned_of_step_ = false;
  bool warned_of_energy_ = false;
};

}  // namespace

void evolve_box(const EvolveOptions& options) {
  Reporter reporter(options.json);
  check_options(options);
  const std::string& ic = options.physics.ic;
  BoxInput input = open_box(ic, options.physics.choices, options.box.choices);
  const bool is_backward = options.physics.choices.backward.value_or(false);
  if (is_backward && !input.is_continued)
    throw InputError("--backward needs an unedited snapshot that Driftwell wrote, and the physics that it has");
  const std::vector<Stop> stops = plan_stops(options, input.state, is_backward);
  const Universe universe = input.state.physics.universe;
  if (!is_backward && !options.steps)
    require_expansion(universe, input.state.scale_factor(), stops.back().scale_factor);
  if (options.writes()) {
    require_writable_snapshot(options.out, {.particles_per_file = options.particles_per_file}, input.particles.size());
  }

  BoxRun run(input.state, std::move(input.particles));
  check_velocities(options, input, run);
  for (const std::string& note : input.notes) spdlog::info("{}", note);
  reporter.print(run, std::nullopt);
  for (const Stop& stop : stops) {
    while (!stop.is_reached_by(run.state())) {
      const double a = run.state().scale_factor();
      if (options.steps && !is_backward) require_expansion(universe, a, a * Schedule::kLongestLeg);
      reporter.print(run, is_backward ? run.retreat() : run.advance(stop.scale_factor));
    }
    if (stop.path.empty()) continue;
    const std::span<const Force> forces = options.forces ? run.forces() : std::span<const Force>();
    write_box_snapshot(stop.path, run.state(), input.units, run.particles(), forces, options.particles_per_file);
  }
}

}  // namespace driftwell
