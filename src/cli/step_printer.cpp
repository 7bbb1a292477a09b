#include "cli/step_printer.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "store/wire.h"

namespace driftwell {
namespace {

constexpr size_t kStepsInRate = 20;
// The advice suits the very worst particle. Energy suffers only once the step is a few times longer than that.
constexpr double kCoarseOverAdvised = 4;
constexpr const char* kEraseLine = "\r\033[K";

bool has_diagnostics(const pb::Commit& commit) { return commit.step() > 0 && commit.momentum_size() == 3; }

template <class Values>
double length(const Values& vector) {
  return vector.size() == 3 ? std::hypot(vector[0], vector[1], vector[2]) : 0;
}

template <class Value>
nlohmann::ordered_json sorted(const google::protobuf::Map<std::string, Value>& values) {
  std::map<std::string, Value> by_name;
  for (const auto& entry : values) by_name[entry.first] = entry.second;
  return by_name;
}

std::string json_line(const pb::Commit& commit, double time, double wall_s) {
  nlohmann::ordered_json line{{"step", commit.step()},
                              {"time", time},
                              {"n", commit.tally().count()},
                              {"digest", from_wire(commit.tally()).state.hex()},
                              {"wall_s", std::round(wall_s * 1e6) / 1e6}};
  if (has_diagnostics(commit)) {
    line["energy"] = commit.kinetic() + commit.potential();
    line["kinetic"] = commit.kinetic();
    line["potential"] = commit.potential();
    line["momentum"] = std::vector(commit.momentum().begin(), commit.momentum().end());
    line["angular_momentum"] = std::vector(commit.angular_momentum().begin(), commit.angular_momentum().end());
    line["advised_dt"] = commit.advised_dt();
    line["interval_s"] = commit.interval_s();
  }
  if (commit.epoch() > 0) line["epoch"] = commit.epoch();
  if (commit.has_costs()) {
    const pb::Costs& costs = commit.costs();
    line["costs"] = {{"seconds", sorted(costs.seconds())},        {"bytes", sorted(costs.bytes())},
                     {"slowest_busy_s", costs.slowest_busy_s()},  {"busiest_bytes", costs.busiest_bytes()},
                     {"most_peers", costs.most_peers()},          {"migrants", costs.migrants()},
                     {"leader_messages", costs.leader_messages()}};
  }
  return line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string clock_time(double seconds) {
  const auto whole = static_cast<uint64_t>(std::min(seconds, 1e12));
  return fmt::format("{}:{:02}:{:02}", whole / 3600, whole / 60 % 60, whole % 60);
}

}  // namespace

void StepPrinter::print(const pb::Commit& commit) {
  const double wall_s = std::chrono::duration<double>(Clock::now() - options_.started).count();
  recent_wall_s_.push_back(wall_s);
  if (recent_wall_s_.size() > kStepsInRate + 1) recent_wall_s_.pop_front();

  clear_progress();
  if (options_.json) {
    fmt::print("{}\n", json_line(commit, time_of(commit), wall_s));
    std::fflush(stdout);
  } else {
    print_text(commit);
  }
  warn_if_coarse(commit);
  if (::isatty(STDERR_FILENO) != 0) draw_progress(commit);
}

void StepPrinter::clear_progress() {
  if (std::exchange(progress_shown_, false)) std::fputs(kEraseLine, stderr);
}

void StepPrinter::print_text(const pb::Commit& commit) {
  std::string line = fmt::format("step {}  time {:.6g}", commit.step(), time_of(commit));
  if (has_diagnostics(commit)) {
    const double energy = commit.kinetic() + commit.potential();
    if (!first_energy_) first_energy_ = energy;
    const double drift = *first_energy_ == 0 ? 0 : (energy - *first_energy_) / std::abs(*first_energy_);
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
  const bool coarse = advised > 0 && std::abs(options_.dt) > kCoarseOverAdvised * advised;
  if (!coarse || (warned_at_dt_ && advised > *warned_at_dt_ / 2)) return;
  warned_at_dt_ = advised;
  spdlog::warn("--dt {:g} is too coarse for the accelerations at step {}: {:.2g} would suit them", options_.dt,
               commit.step(), advised);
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
  return options_.start_time + static_cast<double>(commit.step()) * options_.dt;
}

}  // namespace driftwell
