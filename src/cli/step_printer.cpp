#include "cli/step_printer.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cmath>

#include "cluster/catalog/standing.h"
#include "query/alerts.h"
#include "query/records.h"

namespace driftwell {
namespace {

constexpr size_t kStepsInRate = 20;
constexpr const char* kEraseLine = "\r\033[K";

template <class Values>
double length(const Values& vector) {
  return vector.size() == 3 ? std::hypot(vector[0], vector[1], vector[2]) : 0;
}

std::string json_line(const pb::Commit& commit, const pb::Standing& standing, double time, double wall_s) {
  Json line = marked(commit_json(commit, time), standing);
  line["wall_s"] = std::round(wall_s * 1e6) / 1e6;
  return line.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string clock_time(double seconds) {
  const auto whole = static_cast<uint64_t>(std::min(seconds, 1e12));
  return fmt::format("{}:{:02}:{:02}", whole / 3600, whole / 60 % 60, whole % 60);
}

}  // namespace

void warn_of_doubtful_forces(uint64_t doubtful, uint64_t step) {
  if (doubtful == 0) return;
  spdlog::warn(
      "{} of the accelerations written for step {} may miss --accuracy: their pulls cancel beyond what can be "
      "computed, or a physics version before 9 blurs a tiny clump",
      doubtful, step);
}

void StepPrinter::print(const pb::Commit& commit, const pb::Standing& standing) {
  const double wall_s = std::chrono::duration<double>(Clock::now() - options_.started).count();
  recent_wall_s_.push_back(wall_s);
  if (recent_wall_s_.size() > kStepsInRate + 1) recent_wall_s_.pop_front();

  if (has_diagnostics(commit) && !options_.first_energy) options_.first_energy.emplace(commit);

  clear_progress();
  if (options_.json) {
    fmt::print("{}\n", json_line(commit, standing, time_of(commit), wall_s));
    std::fflush(stdout);
  } else {
    print_text(commit);
  }
  if (standing.kind() != last_standing_ && !is_sound(standing)) spdlog::warn("{}", standing.why());
  last_standing_ = standing.kind();
  warn_if_coarse(commit);
  warn_if_energy_drifts(commit);
  if (has_inexact_forces(commit) && !std::exchange(warned_of_grid_, true)) {
    spdlog::warn("at step {}, {}", commit.step(), kInexactForcesWarning);
  }
  if (::isatty(STDERR_FILENO) != 0) draw_progress(commit);
}

void StepPrinter::clear_progress() {
  if (std::exchange(progress_shown_, false)) std::fputs(kEraseLine, stderr);
}

void StepPrinter::print_text(const pb::Commit& commit) {
  std::string line = fmt::format("step {}  time {:.6g}", commit.step(), time_of(commit));
  if (has_diagnostics(commit)) {
    const double energy = commit.kinetic() + commit.potential();
    const double drift = options_.first_energy->error_of(commit);
    line += fmt::format("  energy {:.6e} ({:+.1e})  momentum {:.2e}  angular momentum {:.5e}", energy, drift,
                        length(commit.momentum()), length(commit.angular_momentum()));
  } else {
    line += fmt::format("  {} particles", commit.tally().count());
  }
  fmt::print(stderr, "{}\n", line);
}

// Says so again only when the advice has halved.
void StepPrinter::warn_if_coarse(const pb::Commit& commit) {
  const double advised = commit.advised_dt();
  if (!is_too_coarse(options_.dt, commit) || (warned_at_dt_ && advised > *warned_at_dt_ / 2)) return;
  warned_at_dt_ = advised;
  spdlog::warn("--dt {:g} is too coarse for the accelerations at step {}: {:.2g} would suit them", options_.dt,
               commit.step(), advised);
}

// The advised step is a rule of thumb, which a run can keep and still be ruined. The energy tells.
void StepPrinter::warn_if_energy_drifts(const pb::Commit& commit) {
  if (!has_diagnostics(commit) || warned_of_energy_) return;
  worst_over_advised_ = std::max(worst_over_advised_, dt_over_advised(options_.dt, commit));
  if (!options_.first_energy->is_lost_by(commit)) return;
  warned_of_energy_ = true;
  spdlog::warn("the energy has changed by {:.1f}% at step {}, since --dt {:g} is too long: try {:.2g} or less",
               100 * std::abs(options_.first_energy->error_of(commit)), commit.step(), options_.dt,
               std::abs(options_.dt) / std::max(worst_over_advised_, 2.0));
}

void StepPrinter::draw_progress(const pb::Commit& commit) {
  std::string line = fmt::format("step {}", commit.step());
  if (options_.last_step) line += fmt::format(" of {}", *options_.last_step);
  line += fmt::format(" | simulated time {:.5g}", time_of(commit));
  if (const double span_s = recent_wall_s_.back() - recent_wall_s_.front(); span_s > 0) {
    const double step_s = span_s / static_cast<double>(recent_wall_s_.size() - 1);
    line += fmt::format(" | {:.0f} steps an hour", 3600 / step_s);
    if (options_.last_step >= commit.step()) {
      line += fmt::format(" | {} left", clock_time(step_s * static_cast<double>(*options_.last_step - commit.step())));
    }
  }
  std::fputs(line.c_str(), stderr);
  progress_shown_ = true;
}

double StepPrinter::time_of(const pb::Commit& commit) const {
  return options_.start_time +
         static_cast<double>(commit.step() - options_.start_step) * options_.substeps * options_.dt;
}

}  // namespace driftwell
